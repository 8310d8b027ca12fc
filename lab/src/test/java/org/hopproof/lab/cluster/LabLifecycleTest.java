package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No way of ending a lab leaves a process behind. */
class LabLifecycleTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private Process owner;

    /** A lab's main class whose host fails at once. */
    static final class FailingHost {
        public static void main(String[] arguments) throws Exception {
            if (ProcessKind.ofName(arguments[1]) == ProcessKind.HOST) {
                throw new IllegalStateException("planted start failure");
            }
            LabProcess.main(arguments);
        }
    }

    /** Stands for a benchmark: it creates a lab and keeps running. */
    static final class Owner {
        public static void main(String[] arguments) throws Exception {
            Lab.create(Path.of(arguments[0]), ExampleTopology.create(), createOptions());
            Thread.sleep(TIMEOUT.toMillis());
        }
    }

    @AfterEach
    void stopOwner() {
        if (owner != null) {
            owner.destroy();
        }
    }

    @Test
    void failedStartReportsTheCauseAndStopsTheOtherProcesses() throws IOException {
        LabOptions options = createOptions();
        options.mainClass = FailingHost.class.getName();
        options.isDetached = true;
        Path unrelatedFile = Files.writeString(directory.resolve("notes.txt"), "kept");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> Lab.create(directory, ExampleTopology.create(), options))
                    .hasMessageContainingAll("host-0 exited", "planted start failure");
            assertThat(countLiveProcesses()).isZero();
        }
        assertThat(unrelatedFile).hasContent("kept");
    }

    @Test
    void temporaryLabKeepsTheOutputOfItsProcesses() throws IOException {
        Path labDirectory;
        String output;
        try (Lab lab = Lab.createTemporary(ExampleTopology.create(), createOptions())) {
            labDirectory = lab.getDirectory();
            output = Files.readString(lab.getOutputFile("host-0"));
        }

        Path keptDirectory = Path.of("target", "lab-output").resolve(labDirectory.getFileName());
        assertThat(labDirectory).doesNotExist();
        assertThat(keptDirectory.resolve("host-0.log")).content().isNotEmpty().startsWith(output);
        assertThat(keptDirectory.resolve("log-0.log")).exists();
    }

    @Test
    void terminatedOwnerStopsItsProcessesBeforeItExits() throws Exception {
        startOwner();
        owner.destroy();
        owner.waitFor();
        assertThat(countLiveProcesses()).isZero();
    }

    @Test
    void killedOwnerLeavesNoProcessEvenIfOneIsPaused() throws IOException {
        startOwner();
        Lab.open(directory).pause("host-0");
        owner.destroyForcibly();
        Polling.waitUntil("the processes to exit", TIMEOUT, () -> countLiveProcesses() == 0);

        Lab lab = Lab.open(directory);
        try {
            assertThat(lab.restart("log-0"))
                    .as("a restart outlives the killed owner")
                    .isTrue();
        } finally {
            lab.stop();
        }
    }

    @Test
    void foreignEntryWithALabsNameIsNeverDeleted() throws IOException {
        Path foreign = Files.createDirectory(directory.resolve("host-0"));
        assertThatThrownBy(() -> Lab.create(directory, ExampleTopology.create(), createOptions()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("is not part of a lab");
        assertThat(foreign).exists();
    }

    private static LabOptions createOptions() {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 1;
        options.replicaCount = 1;
        return options;
    }

    private void startOwner() throws IOException {
        LabOptions options = createOptions();
        options.mainClass = Owner.class.getName();
        List<String> command = new ArrayList<>(JvmOptions.createCommand(ProcessKind.LOG, 0, 0, 1, true, options));
        command.add(directory.toString());
        owner = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("owner.log").toFile())
                .start();
        Polling.waitUntil(
                "the processes to start",
                TIMEOUT,
                () -> Files.exists(LabFiles.of(directory).getManifestFile()) && countLiveProcesses() == 4);
    }

    private long countLiveProcesses() throws IOException {
        return LabFiles.of(directory).readProcessIds().stream()
                .filter(ProcessId::checkAlive)
                .count();
    }
}
