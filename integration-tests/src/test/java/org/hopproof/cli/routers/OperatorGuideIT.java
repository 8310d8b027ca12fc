package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the operator guide from the release archive, without privileges and in namespaces of its own. It runs the
 * guide's {@code sh} blocks as one script, and expects its {@code output} blocks in order; "..." stands for any text
 * within a line.
 */
class OperatorGuideIT {
    static final Path ARCHIVE = Path.of(System.getProperty("hopproof.archive"));
    private static final Path GUIDE = Path.of(System.getProperty("hopproof.root"), "docs/operator/operations.md");

    @TempDir
    private Path directory;

    @Test
    void theTutorialGetsFromTheArchiveToADroppedLeak() throws Exception {
        assumeTrue(Namespace.isSupported("ip", "bird", "setpriv"), "needs root, iproute2 and bird2");
        Files.copy(ARCHIVE, directory.resolve(ARCHIVE.getFileName()));
        try (Namespace machine = new Namespace(directory)) {
            followGuide(machine, directory, readScript(), System.getProperty("java.home"));
        }
    }

    static String readScript() throws IOException {
        return String.join("", findBlocks(Files.readString(GUIDE), "sh"));
    }

    /** Runs {@code script} in {@code directory}, and checks its output. {@code javaHome} may be empty. */
    static void followGuide(Namespace machine, Path directory, String script, String javaHome) throws Exception {
        machine.writeFile("guide.sh", script);
        String output = machine.runScript("""
                    cd '%s'
                    env -i PATH=/usr/bin:/bin JAVA_HOME='%s' HOPPROOF_JAVA_OPTIONS='%s' \\
                      setpriv --bounding-set=-all timeout 600 bash -e guide.sh >guide.log 2>&1 \\
                      || { tail -n 40 ./*.log; exit 1; }
                    cat guide.log
                    """.formatted(directory, javaHome, String.join(" ", JvmOptions.QUICK_START)));
        assertThat(Files.readString(directory.resolve("as64510.log")))
                .as("the warm-up's sessions are not logged")
                .containsOnlyOnce("established;")
                .doesNotContain("VM warning");
        List<String> expectedBlocks = findBlocks(Files.readString(GUIDE), "output");
        assertThat(expectedBlocks).anyMatch(block -> block.contains("[peer_64501"));
        assertThat(output)
                .containsPattern(expectedBlocks.stream()
                        .map(block -> Pattern.quote(block).replace("...", "\\E.*\\Q"))
                        .collect(Collectors.joining("(?s:.*)")));
    }

    private static List<String> findBlocks(String markdown, String language) {
        return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
                .matcher(markdown)
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
