package org.hopproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.relay.RelayConfig;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Loads the manual's configuration snippets and parses its command lines. A TOML snippet is a policy, or is appended to
 * the {@code node.toml} of {@code init}; one that starts with {@code # relay.toml} or {@code # log.toml} goes to that file.
 */
class ManualSnippetsTest {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));
    private static final Pattern SHELL_WORD = Pattern.compile("\"[^\"]*\"|'[^']*'|\\S+");
    private static final Pattern SHELL_COMMAND =
            Pattern.compile("(?m)(?:^ *|\\$ |until |\\./)hopproof ([^\\n#;|&<>]+)");

    @TempDir
    private static Path directory;

    @BeforeAll
    static void createConfigurationFiles() {
        for (String command : List.of(
                "log init --directory DIR/log --address 127.0.0.1:8471",
                "federation create --directory DIR/federation DIR/log/replica.json",
                "relay init --directory DIR/relay --address 127.0.0.1:8472",
                "init --as 64510 --federation DIR/federation/federation.toml --directory DIR/node")) {
            CommandOutput output = runCommand(
                    (Object[]) command.replace("DIR", directory.toString()).split(" "));
            assertThat(output.status()).as(output.err()).isZero();
        }
    }

    /** Returns one test for the first group of each match of {@code pattern} in the manual. */
    private static List<DynamicTest> createTests(String pattern, ThrowingConsumer<String> check) throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
            for (Path page : Stream.concat(Stream.of(ROOT.resolve("README.md")), files)
                    .filter(file -> file.toString().endsWith(".md"))
                    .toList()) {
                Pattern.compile(pattern)
                        .matcher(Files.readString(page))
                        .results()
                        .map(match -> match.group(1))
                        .forEach(snippet -> tests.add(dynamicTest(
                                page.getFileName().toString(),
                                () -> assertDoesNotThrow(() -> check.accept(snippet), page + ": " + snippet))));
            }
        }
        assertThat(tests).isNotEmpty();
        return tests;
    }

    @TestFactory
    List<DynamicTest> loadsEachTomlSnippet() throws IOException {
        return createTests("(?s)```toml\n(.*?)```", snippet -> {
            if (snippet.contains("providers =")) {
                PolicyFile.parse(snippet, 64510);
            } else if (snippet.startsWith("# relay.toml")) {
                RelayConfig.load(appendSnippet("relay/relay.toml", snippet));
            } else if (snippet.startsWith("# log.toml")) {
                ReplicaConfig.load(appendSnippet("log/log.toml", snippet));
            } else {
                NodeConfig.load(appendSnippet("node/node.toml", snippet));
            }
        });
    }

    private static Path appendSnippet(String fileName, String snippet) throws IOException {
        Path file = directory.resolve(fileName);
        return Files.writeString(file.resolveSibling("appended.toml"), Files.readString(file) + snippet);
    }

    @TestFactory
    List<DynamicTest> parsesEachJsonSnippet() throws IOException {
        return createTests("(?s)```json\n(.*?)```", snippet -> {
            for (JsonNode value : CommandOutput.parseLines(snippet)) {
                if (value.has("as_path")) {
                    UpdateJson.parseLine(value.toString());
                }
            }
        });
    }

    @TestFactory
    List<DynamicTest> loadsEachPrometheusSnippet() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0, "needs promtool");
        return createTests("(?s)```yaml\n(.*?)```", snippet -> {
            Path file = Files.writeString(directory.resolve("prometheus.yml"), snippet);
            Process promtool = new ProcessBuilder("promtool", "check", "config", "--syntax-only", file.toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
            assertThat(promtool.waitFor()).as(output).isZero();
        });
    }

    @TestFactory
    List<DynamicTest> parsesEachCommandOfAScript() throws IOException {
        return createTests(
                "(?s)```(?:sh|bash|console)\n(.*?)```",
                script -> SHELL_COMMAND
                        .matcher(script.replace("\\\n", " "))
                        .results()
                        .forEach(match -> parseCommand(match.group(1))));
    }

    /** Inline code that ends with a file name is a whole command; other spans only name a command or an option. */
    @TestFactory
    List<DynamicTest> parsesEachCompleteInlineCommand() throws IOException {
        return createTests("`hopproof ([^`]+\\.[a-z]+)`", command -> parseCommand(command.replaceFirst(">.*", "")));
    }

    /** Shell expansions and placeholders in capitals become a number, which is also a valid string. */
    private static void parseCommand(String command) {
        boolean isSynopsis = command.contains("[-") || command.contains("...");
        if (isSynopsis) {
            return;
        }
        CommandLine commandLine = Main.createCommandLine();
        commandLine.parseArgs(SHELL_WORD
                .matcher(command.replaceAll("\\$\\w+|\\$\\(.*\\)|\\b[A-Z]+\\b", "1"))
                .results()
                .map(word -> word.group().replaceAll("[\"']", ""))
                .toArray(String[]::new));
    }
}
