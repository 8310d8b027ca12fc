package org.hopproof.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.cli.Main;
import org.hopproof.lab.cluster.JvmOptions;

/** Runs this build's processes on the files that an earlier release wrote; the script beside the fixture describes them. */
final class ReleasedFederation {
    private final Path directory;
    private final Map<String, Process> daemons = new LinkedHashMap<>();

    /** The signed directory fixes the addresses, so only one copy can run on a machine at a time. */
    private final FileChannel addressLock;

    ReleasedFederation(String release, Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        addressLock = FileChannel.open(
                Path.of(System.getProperty("java.io.tmpdir"), "hopproof-release-" + release + ".lock"), CREATE, WRITE);
        addressLock.lock();
        String fixture = "src/test/resources/release-" + release + "/federation.tar.gz";
        Process tar = new ProcessBuilder("tar", "--no-same-owner", "-xzf", fixture, "-C", directory.toString()).start();
        assertThat(tar.waitFor()).isZero();
    }

    private ProcessBuilder prepareCommand(String arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.QUICK_START);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of(arguments.split(" ")));
        return new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    }

    /** Starts {@code log} or {@code node} with the configuration in the subdirectory {@code name}. */
    void startDaemon(String kind, String name) throws IOException {
        daemons.put(
                name,
                prepareCommand(kind + " --config " + name + "/" + kind + ".toml")
                        .redirectOutput(directory.resolve(name + ".out").toFile())
                        .start());
    }

    /** Fails with the output of any daemon that has exited. */
    void checkDaemons() throws IOException {
        for (Map.Entry<String, Process> daemon : daemons.entrySet()) {
            assertThat(daemon.getValue().isAlive())
                    .as(Files.readString(directory.resolve(daemon.getKey() + ".out")))
                    .isTrue();
        }
    }

    /** Runs a command that must succeed, and returns its output. */
    String runCommand(String arguments) throws IOException, InterruptedException {
        Process process = prepareCommand(arguments).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    void stopDaemon(String name) throws InterruptedException {
        daemons.remove(name).destroyForcibly().waitFor();
    }

    /** Returns the output of a command, whatever its exit status. */
    String tryCommand(String arguments) throws IOException {
        return new String(prepareCommand(arguments).start().getInputStream().readAllBytes(), UTF_8);
    }

    void stopDaemons() throws IOException, InterruptedException {
        for (Process daemon : daemons.values()) {
            daemon.destroyForcibly().waitFor();
        }
        addressLock.close();
    }
}
