package org.hopproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScriptsTest {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));
    private static final Set<String> UNTRACKED_DIRECTORIES = Set.of(".git", "target", "vendor");

    @Test
    void everyShellScriptPassesShellcheck() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v shellcheck").start().waitFor() == 0, "needs shellcheck");
        List<String> command = new ArrayList<>(List.of("shellcheck"));
        command.addAll(findShellScripts());
        assertThat(command).contains("hopproof", ".ci/run", "packaging/bin/hopproof");

        Process process = new ProcessBuilder(command)
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEmpty();
        assertThat(process.waitFor()).isZero();
    }

    private static List<String> findShellScripts() throws IOException {
        List<String> scripts = new ArrayList<>();
        Files.walkFileTree(ROOT, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                boolean isSkipped = UNTRACKED_DIRECTORIES.contains(
                        ROOT.relativize(directory).getFileName().toString());
                return isSkipped ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isRegularFile()) {
                    try (InputStream input = Files.newInputStream(file)) {
                        if (new String(input.readNBytes(64), UTF_8).matches("(?s)#!.{0,30}\\b(ba)?sh\\b.*")) {
                            scripts.add(ROOT.relativize(file).toString());
                        }
                    }
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return scripts;
    }
}
