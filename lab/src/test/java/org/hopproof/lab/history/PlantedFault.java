package org.hopproof.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.lab.cluster.SourceMutation;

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
    EARLY_ACKNOWLEDGEMENT("prover", "prover/Prover", "return group.submitChange(asn, change)", """
            Change.Receipt early = new Change.Receipt(0, getStatus().epoch() + 1);
            return group.submitChange(asn, change).completeOnTimeout(early, 0, java.util.concurrent.TimeUnit.SECONDS)
            """),
    SKIPPED_USABILITY_CHECK("log", "log/client/LogView", "getAgeMillis(clock) < USABLE_MILLIS", "isSynced()"),
    MIXED_EPOCHS("verifier", "verifier/cache/LinkEnd", "currentEpochs[index] == epoch", "true"),
    BUDGET_RESET_ON_RESTART("prover", "prover/ProverGroup", "ready.complete(null);", """
            if (ready.complete(null)) {
                provers.forEach(prover -> prover.submitChange(org.hopproof.prover.state.Ledgers.resetBudget()));
            }
            """),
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

    @SuppressWarnings("ImmutableEnumChecker") // A record of strings.
    private final SourceMutation mutation;

    PlantedFault(String module, String className, String original, String replacement) {
        mutation = new SourceMutation(module, className, original, replacement);
    }

    /** Compiles the mutated classes into {@code directory}, which then goes before {@code classPath}. */
    static void compileFaults(List<PlantedFault> faults, Path directory, String classPath) throws IOException {
        SourceMutation.compileClasses(
                faults.stream().map(fault -> fault.mutation).toList(), directory, classPath);
    }
}
