package org.hopproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

    @TempDir
    private Path directory;

    private String runProgram(int expectedStatus, String... command) throws Exception {
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
        return output;
    }

    @BeforeEach
    void unpackArchive() throws Exception {
        runProgram(0, "tar", "--strip-components=1", "-xzf", System.getProperty("hopproof.archive"));
    }

    @Test
    void everyRelativeLinkLeadsToAFileAndHeadingOfTheArchive() throws Exception {
        List<Path> pages;
        try (Stream<Path> files = Files.walk(directory)) {
            pages = files.filter(file -> file.toString().endsWith(".md")).toList();
        }
        List<String> brokenLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : pages) {
            for (String link : findGroups(RELATIVE_LINK, Files.readString(page))) {
                linkCount++;
                if (!isResolvable(page, link)) {
                    brokenLinks.add(directory.relativize(page) + ": " + link);
                }
            }
        }
        assertThat(linkCount).isGreaterThan(50);
        assertThat(brokenLinks).isEmpty();
    }

    private static boolean isResolvable(Path page, String link) throws Exception {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        return Files.exists(target)
                && (parts.length == 1
                        || findGroups(HEADING, Files.readString(target)).stream()
                                .map(heading -> heading.toLowerCase(Locale.ROOT)
                                        .replaceAll("[^\\w -]", "")
                                        .replace(' ', '-'))
                                .anyMatch(parts[1]::equals));
    }

    private static List<String> findGroups(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }

    @Test
    void productionCommandsRunWithoutTheLabDirectory() throws Exception {
        String launcher = directory.resolve("bin/hopproof").toString();
        assertThat(runProgram(0, launcher, "--help")).contains("  node ", "  demo ");
        FileTrees.delete(directory.resolve("lab"));
        assertThat(runProgram(0, launcher, "--help")).contains("  node ").doesNotContain("  demo ");
        assertThat(runProgram(2, launcher, "verify", "--lab", "lab", "--as", "1", "2"))
                .contains("not installed");
    }

    @Test
    void aTemporaryDirectoryMountedNoexecIsNamed() throws Exception {
        assumeTrue(new ProcessBuilder("unshare", "--mount", "true").start().waitFor() == 0, "needs a mount namespace");
        String script = "mkdir scratch && mount -t tmpfs -o noexec tmpfs scratch"
                + " && HOPPROOF_JAVA_OPTIONS=-Djava.io.tmpdir=scratch exec bin/hopproof node --config node.toml";
        assertThat(runProgram(1, "unshare", "--mount", "sh", "-c", script)).contains("scratch is mounted noexec");
    }
}
