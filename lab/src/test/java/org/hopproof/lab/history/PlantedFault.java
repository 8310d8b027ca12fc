package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/** A defect to compile into a copy of a product class. If the class changes, the replaced text must follow it. */
enum PlantedFault {
    /** The published range starts after the proven up-ramp, which also ends at a missing answer. */
    ASRA_RANGE(
            "core",
            "core/verdict/VerdictRules",
            "applyProcedure(result, hopCount, isCommittedDownstream, missingCause);",
            """
            applyProcedure(result, hopCount, isCommittedDownstream, missingCause);
            for (int hop = countUpHops(result.hopCodes, hopCount, false) + 1; hop < hopCount; hop++) {
                if (isCommittedDownstream && result.getHopType(hop) == HopType.PEER) {
                    setVerdict(result, Verdict.INVALID, Reason.ROUTE_LEAK);
                }
            }
            """),
    UNCHECKED_APEX(
            "core",
            "core/verdict/VerdictRules",
            "type == HopType.DOWN || type == HopType.PEER",
            "type != HopType.UNPROVEN"),
    EARLY_ACKNOWLEDGEMENT(
            "prover",
            "prover/NetworkState",
            "requests.activate(change.request(), change.tree(), hasNewPending ? pending : null, round);",
            "change.request().result().complete(change.tree() == null ? prover.getStatus().epoch() : change.tree().getEpoch());"),
    SKIPPED_USABILITY_CHECK("log", "log/client/LogView", "getAgeMillis(clock) < USABLE_MILLIS", "isSynced()"),
    MIXED_EPOCHS("verifier", "verifier/cache/LinkEnd", "directory.getEpoch(index) ^ getEpoch(word)", "0"),
    BUDGET_RESET_ON_RESTART(
            "prover",
            "prover/budget/BudgetGroup",
            "accounts.computeIfAbsent(spec.asn(), Account::new)",
            "new Account(spec.asn())"),
    NO_RELAY_FAILOVER(
            "transport",
            "transport/RelayLinks",
            "return findReadyLink(0) != null || findReadyLink(1) != null;",
            "return findReadyLink(0) != null && findReadyLink(1) != null;"),
    /** A standby has a slot in the directory, but is never asked. */
    UNUSED_STANDBY(
            "transport",
            "transport/RelayedSender",
            "int hostIndex = directory.getHostIndex(proverIndex, slot);",
            "int hostIndex = slot == 0 ? directory.getHostIndex(proverIndex, slot) : -1;");

    private final Path sourceFile;
    private final String original;
    private final String replacement;

    PlantedFault(String module, String className, String original, String replacement) {
        sourceFile = Path.of("..", module, "src/main/java/org/hopproof", className + ".java");
        this.original = original;
        this.replacement = replacement;
    }

    /** Compiles the mutated classes into {@code directory}, which then goes before {@code classPath}. */
    static void compileFaults(List<PlantedFault> faults, Path directory, String classPath) throws IOException {
        Files.createDirectories(directory);
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
        for (PlantedFault fault : faults) {
            String source = Files.readString(fault.sourceFile);
            assertThat(source.contains(fault.original))
                    .as("%s contains '%s'", fault.sourceFile, fault.original)
                    .isTrue();
            Path copy = directory.resolve(fault.sourceFile.getFileName());
            arguments.add(Files.writeString(copy, source.replace(fault.original, fault.replacement))
                    .toString());
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, output, output, arguments.toArray(String[]::new));
        assertThat(exitCode).as("javac: %s", output).isZero();
    }
}
