package org.hopproof.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs packaging/bin/hopproof with a stub in place of the product's jar. */
class LauncherTest {
    private static final Path LAUNCHER = Path.of(System.getProperty("hopproof.root"), "packaging/bin/hopproof");
    private static final int SIGTERM_STATUS = 128 + 15;

    @TempDir
    private Path directory;

    /** Runs until a signal ends it. */
    static final class Stub {
        private Stub() {}

        public static void main(String[] arguments) throws IOException {
            System.out.println("started");
            System.in.read();
        }
    }

    private Path writeStubJar() throws IOException {
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(Attributes.Name.MAIN_CLASS, Stub.class.getName());
        attributes.put(
                Attributes.Name.CLASS_PATH,
                Stub.class.getProtectionDomain().getCodeSource().getLocation().toString());
        Path jar = directory.resolve("stub.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return jar;
    }

    private static void sendSignal(Process process, String name) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Returns the arguments that a node's JVM gets. The stub of {@code java} creates the cache that it is asked for. */
    private String runNode(String javaVersion, String javaOptions) throws IOException {
        Path java =
                Files.createDirectories(directory.resolve(javaVersion + "/bin")).resolve("java");
        if (!Files.exists(java)) {
            Files.writeString(java, """
                    #!/bin/sh
                    echo 'openjdk full version "%s"' "$@"
                    for option; do case $option in *.new) : >"${option#*=}" ;; esac; done
                    """.formatted(javaVersion));
            assertThat(java.toFile().setExecutable(true)).isTrue();
        }
        ProcessBuilder launcher = new ProcessBuilder(LAUNCHER.toString(), "node");
        launcher.environment().put("JAVA_HOME", directory.resolve(javaVersion).toString());
        launcher.environment().put("HOPPROOF_JAVA_OPTIONS", javaOptions);
        launcher.environment().put("CACHE_DIRECTORY", directory.toString());
        return new String(launcher.start().getInputStream().readAllBytes(), UTF_8);
    }

    private long countCaches() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".cache")).count();
        }
    }

    @ParameterizedTest
    @CsvSource({"17.0.9, -XX:SharedArchiveFile=", "25.0.1, -XX:AOTCache="})
    void nodeUsesTheCacheOfAnEarlierStartWithTheSameOptions(String javaVersion, String readOption) throws Exception {
        assertThat(runNode(javaVersion, "")).contains("node").doesNotContain(".cache", "--warm-up-only");
        waitUntil(() -> countCaches() == 1);

        assertThat(runNode(javaVersion, "")).contains(readOption + directory);

        assertThat(runNode(javaVersion, "-Xmx1g")).contains("-Xmx1g").doesNotContain(".cache");
        waitUntil(() -> countCaches() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node", "relay", "log"})
    void daemonIgnoresSighupAndEndsOnSigterm(String command) throws Exception {
        // The test's own parent may ignore the signal, which a child inherits.
        ProcessBuilder launcher = new ProcessBuilder("env", "--default-signal=HUP", LAUNCHER.toString(), command);
        launcher.environment().put("HOPPROOF_JAR", writeStubJar().toString());
        Process process =
                launcher.redirectError(ProcessBuilder.Redirect.DISCARD).start();
        try {
            assertThat(process.inputReader(UTF_8).lines().anyMatch("started"::equals))
                    .isTrue();

            sendSignal(process, "HUP");
            sendSignal(process, "TERM");

            assertThat(process.waitFor()).isEqualTo(SIGTERM_STATUS);
        } finally {
            process.destroyForcibly();
        }
    }
}
