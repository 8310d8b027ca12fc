package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.BadInputException;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore that fails or is killed at any step changes all files or none, and can be repeated. */
class RestoreFaultTest extends RestoreTestBase {
    enum Target {
        EMPTY_DISK,
        OLD_DISK,
        OTHER_HOST_KEY,
        SHARED_HOST
    }

    /** Skips the command's handling of exceptions, as SIGKILL does. */
    private static final class SimulatedCrash extends Error {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @EnumSource
    void repetitionAfterAFaultAtAnyStepEqualsAnUndisturbedRestore(Target target) throws IOException {
        Path directory = prepareTarget(target);
        boolean isReplacing = target == Target.OLD_DISK || target == Target.OTHER_HOST_KEY;
        String passphrase =
                Files.readString(nodeDirectory.resolve("backup.passphrase")).strip();
        Backup backup = Backup.load(backupFile, () -> passphrase);
        Path expected = copyDirectory(directory, "expected");
        AtomicInteger stepCount = new AtomicInteger();
        restoreFiles(expected, backup, isReplacing, stepCount::incrementAndGet);
        assertThat(readTables(expected).get("secrets_requests")).hasSize(1);
        assertThat(stepCount).hasValueGreaterThan(5);

        for (int step = 0; step < stepCount.get(); step++) {
            Path failed = copyDirectory(directory, "failed-" + step);
            Restoration.Step failure = injectFault(step, () -> {
                throw new IOException("No space left on device");
            });
            assertThatThrownBy(() -> restoreFiles(failed, backup, isReplacing, failure))
                    .hasMessageContaining("No space");
            assertThat(readFiles(failed)).as("after a failure of step %d", step).isEqualTo(readFiles(directory));
            if (target != Target.EMPTY_DISK) {
                assertThat(readTables(failed)).isEqualTo(readTables(directory));
            }

            Path killed = copyDirectory(directory, "killed-" + step);
            Restoration.Step crash = injectFault(step, () -> {
                throw new SimulatedCrash();
            });
            assertThatThrownBy(() -> restoreFiles(killed, backup, isReplacing, crash))
                    .isInstanceOf(SimulatedCrash.class);
            assertThatThrownBy(() -> NodeStore.open(killed.resolve("data")).close())
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("has not finished");

            for (Path repeated : List.of(failed, killed)) {
                restoreFiles(repeated, backup, isReplacing, () -> {});
                assertThat(readFiles(repeated)).as("%s", repeated).isEqualTo(readFiles(expected));
                assertThat(readTables(repeated)).as("%s", repeated).isEqualTo(readTables(expected));
            }
        }
    }

    /** Saves a backup with a ledger and a queued rotation, and returns the directory that gets it. */
    private Path prepareTarget(Target target) throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        Path directory = root.resolve("target");
        if (target == Target.EMPTY_DISK || target == Target.OLD_DISK) {
            FileTrees.copySecret(nodeDirectory, directory);
            FileTrees.delete(directory.resolve(target == Target.EMPTY_DISK ? "data" : "data/ledger/ledger.snapshot"));
        } else {
            runInit("--as", "64501", "--directory", directory);
        }
        runCommand(new RotateCommand(), "credential", "router", "--config", getConfig(nodeDirectory));
        if (target == Target.SHARED_HOST) {
            saveNetworkBackup();
        } else {
            saveBackup();
        }
        return directory;
    }

    private Path copyDirectory(Path source, String name) throws IOException {
        FileTrees.copySecret(source, root.resolve(name));
        return root.resolve(name);
    }

    private static Restoration.Step injectFault(int stepIndex, Restoration.Step fault) {
        AtomicInteger nextIndex = new AtomicInteger();
        return () -> {
            if (nextIndex.getAndIncrement() == stepIndex) {
                fault.run();
            }
        };
    }

    private static void restoreFiles(Path directory, Backup backup, boolean isReplacing, Restoration.Step listener)
            throws IOException {
        new Restoration(getConfig(directory), NodeFiles.load(getConfig(directory)), backup)
                .restoreFiles(isReplacing, () -> {}, listener);
    }
}
