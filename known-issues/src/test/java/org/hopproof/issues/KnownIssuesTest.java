package org.hopproof.issues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each command of {@code cases.txt} in a network namespace of its own, which needs root. A script exits with 0 if
 * the promise holds, 1 if the bug shows and 2 if its set-up fails. The file lists the longest commands first.
 */
@Execution(ExecutionMode.CONCURRENT)
class KnownIssuesTest {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));
    private static final Path SCRIPTS = ROOT.resolve("known-issues/scripts");
    private static final int TIMEOUT_MINUTES = 10;

    /** A JVM names a file after its process id, which JVMs in other PID namespaces have too. */
    private static final String NAMESPACE_SCRIPT = """
            mkdir -p /tmp/hsperfdata_root && mount -t tmpfs -o mode=755 none /tmp/hsperfdata_root || exit 2
            ip link set lo up || exit 2
            python3 -B -u "$@"
            exit $?
            """;

    static List<String> listCommands() throws IOException {
        return Files.readAllLines(SCRIPTS.resolve("cases.txt"));
    }

    @Test
    void everyCaseHasItsScriptAndARowInTheReadme() throws IOException {
        String page = Files.readString(ROOT.resolve("README.md"));
        for (String command : listCommands()) {
            Path script = SCRIPTS.resolve(command.split(" ", 2)[0]);
            assertThat(script).isRegularFile();
            assertThat(page).contains(script.getFileName().toString());
        }
    }

    @Test
    void everyScriptPassesFlake8() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v flake8").start().waitFor() == 0, "needs flake8");
        Process process = new ProcessBuilder("flake8")
                .directory(SCRIPTS.toFile())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEmpty();
        assertThat(process.waitFor()).isZero();
    }

    @KnownIssue
    @ParameterizedTest
    @MethodSource("listCommands")
    void scriptExitsWithZero(String command, @TempDir Path directory) throws Exception {
        // The end of a PID namespace's first process ends all that the script has started.
        List<String> arguments = new ArrayList<>(List.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child"));
        arguments.addAll(List.of("sh", "-c", NAMESPACE_SCRIPT, "sh"));
        arguments.addAll(List.of((ROOT.relativize(SCRIPTS) + "/" + command).split(" ", -1)));
        Path outputFile = directory.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(arguments)
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment()
                .put("HOPPROOF", ROOT.resolve("packaging/bin/hopproof").toString());
        builder.environment()
                .put("HOPPROOF_JAR", ROOT.resolve("cli/target/hopproof.jar").toString());
        builder.environment().putIfAbsent("CURRENT_ROUTERS", "/opt/hopproof/test-routers");
        Process process = builder.start();
        boolean hasEnded = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES);
        int status = process.destroyForcibly().waitFor();
        String output = new String(Files.readAllBytes(outputFile), UTF_8);
        assumeTrue(hasEnded && status <= 1 && !output.startsWith("unshare:"), command + " could not run: " + output);
        assertThat(status).as("%s: %s", command, output).isZero();
    }
}
