package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.cli.CommandOutput;
import org.hopproof.cli.member.FaultyFileSystem.Fault;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.StateCache;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore that fails or is killed at any write reports that, destroys no file, and can be repeated. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreFaultTest extends MemberTestBase {
    enum Target {
        EMPTY_DISK,
        DAMAGED_FILES,
        OTHER_INIT
    }

    @ParameterizedTest
    @CsvSource({"EMPTY_DISK, CRASH", "DAMAGED_FILES, CRASH", "DAMAGED_FILES, WRITE_ERROR", "OTHER_INIT, CRASH"})
    void repetitionAfterAFaultAtAnyWriteEqualsAnUndisturbedRestore(Target target, Fault fault) throws IOException {
        configureLimits("first", new BudgetSettings(8, 16, null));
        startNode("first");
        saveBackup("");
        stopNodes();
        prepareTarget(target);
        Files.createDirectory(getPath("new"));
        List<String> previousContents = listContents("target");
        String command = formatRestore("new") + (target == Target.EMPTY_DISK ? "" : " --replace");

        FaultyFileSystem undisturbed = new FaultyFileSystem(Fault.WRITE_ERROR, -1);
        assertThat(restoreIntoCopy(command, undisturbed).status()).isZero();
        Map<Path, String> expected = readFiles("new");
        Set<Integer> cachedAsns =
                StateCache.readCiphertexts(getPath("new/data")).keySet();
        List<String> writes = undisturbed.getWrites();
        assertThat(writes).contains("rename access.json", "rename operator.toml");

        for (int index = 0; index < writes.size(); index++) {
            // The other writes only prepare a temporary file or remove it.
            if (writes.get(index).endsWith(".tmp")) {
                continue;
            }
            String description = "a fault at " + writes.get(index);
            CommandOutput output = restoreIntoCopy(command, new FaultyFileSystem(fault, index));
            if (output.status() == 0) {
                assertThat(readFiles("new")).as(description).isEqualTo(expected);
            }
            assertThat(listContents("new")).as(description).containsAll(previousContents);

            run(command);
            Map<Path, String> files = readFiles("new");
            files.keySet()
                    .removeIf(name -> fault == Fault.CRASH && name.toString().endsWith(".tmp"));
            assertThat(files).as(description).isEqualTo(expected);
            assertThat(StateCache.readCiphertexts(getPath("new/data"))).containsOnlyKeys(cachedAsns);
        }
        Prover restored = startNode("new");
        assertThat(restored.getPolicy()).isEqualTo(POLICY);
        assertProfilesWork("new", restored);
    }

    private void prepareTarget(Target target) throws IOException {
        switch (target) {
            case EMPTY_DISK -> Files.createDirectory(getPath("target"));
            case DAMAGED_FILES -> {
                run(formatRestore("target"));
                for (String name : List.of("host.pem", "access.json", "router.toml", "operator.toml")) {
                    Files.writeString(getPath("target/" + name), "damaged " + name);
                }
            }
            case OTHER_INIT -> runInit("target", "4200000000");
        }
    }

    private CommandOutput restoreIntoCopy(String command, FaultyFileSystem fileSystem) throws IOException {
        FileTrees.delete(getPath("new"));
        FileTrees.copySecret(getPath("target"), getPath("new"));
        return CommandOutput.runInFileSystem(fileSystem, resolveArguments(command));
    }

    /** Returns the content of each key, profile and configuration file under {@code host}, also of those set aside. */
    private List<String> listContents(String host) throws IOException {
        try (Stream<Path> files = Files.walk(getPath(host))) {
            List<String> contents = new ArrayList<>();
            for (Path file : files.filter(path -> path.toString().matches(".*\\.(pem|json|toml|key)"))
                    .toList()) {
                contents.add(Files.readString(file));
            }
            return contents;
        }
    }
}
