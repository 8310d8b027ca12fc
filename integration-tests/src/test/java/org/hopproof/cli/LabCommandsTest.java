package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabCommandsTest {
    @TempDir
    Path directory;

    @Test
    void demoShowsEachKindOfVerdict() throws IOException {
        CommandOutput demo = runCommand("demo", "--json");
        assertThat(demo.status()).as(demo.err()).isZero();
        List<String> verdicts = new ArrayList<>();
        for (String line : demo.out().lines().toList()) {
            JsonNode result = Json.MAPPER.readTree(line).get("result");
            verdicts.add(
                    result.get("verdict").asText() + " " + result.get("reason").asText());
        }
        assertThat(verdicts)
                .containsExactly(
                        "valid null",
                        "invalid route_leak",
                        "unknown no_commitment",
                        "valid null",
                        "unknown budget_exceeded");
    }

    @Test
    void labCommandsReportTheStateThatTheyCause() throws IOException {
        Path policies = Files.writeString(directory.resolve("policies.jsonl"), """
                {"asn": 64500, "providers": [64501]}
                {"asn": 64501, "providers": []}
                """);
        try {
            JsonNode processes = runLabCommand(
                    "up",
                    "--policies=" + policies,
                    "--hosts=2",
                    "--log-replicas=1",
                    "--guess-limit=3",
                    "--host-setting=warm_up_seconds=0",
                    "--host-setting=budget.querier_guess_limit=7",
                    "--jvm-option=-XX:TieredStopAtLevel=1",
                    "--jvm-option=-XX:ActiveProcessorCount=2");
            assertThat(processes.findValuesAsText("kind")).containsExactly("host", "host", "log", "relay", "relay");
            assertThat(processes.findValuesAsText("leader"))
                    .containsExactly("false", "false", "true", "false", "false");
            assertThat(processes.findValuesAsText("state")).containsOnly("running");
            assertThat(Path.of(processes.get(0).get("data_directory").asText())).isNotEmptyDirectory();
            assertThat(runLabCommand("status", "--as=AS64501").findValuesAsText("name"))
                    .containsExactly("host-1");
            assertThat(Files.readString(directory.resolve("host-1/node.toml")))
                    .contains("budget.guess_limit = 3", "budget.querier_guess_limit = 7");

            assertStateAfter("pause", "host-1", "paused");
            assertStateAfter("resume", "host-1", "running");
            assertStateAfter("isolate", "host-1", "isolated");
            assertStateAfter("heal", "host-1", "running");
            assertStateAfter("kill", "log-0", "stopped");
            assertStateAfter("restart", "host-1", "starting");
            assertStateAfter("restart", "*", "running");

            CommandOutput unknownName = runCommand("lab", "kill", "--lab=" + directory, "host-9");
            assertThat(unknownName.status()).isEqualTo(2);
            assertThat(unknownName.err()).contains("'host-9'", "host-0, host-1, log-0");
        } finally {
            assertThat(runLabCommand("down").findValuesAsText("state")).containsOnly("stopped");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--hosts=11, host count 11",
        "--log-replicas=4, replica count 4",
        "--guess-limit=-1, guess_limit -1",
        "--host-setting=treads=2, treads",
        "--host-setting=threads=-2, threads -2"
    })
    void badOptionOfLabUpIsNamedAndCreatesNothing(String option, String expectedMessage) {
        CommandOutput outcome = runCommand("lab", "up", "--lab=" + directory, "--networks=10", option);
        assertThat(outcome.status()).isEqualTo(2);
        assertThat(outcome.err()).contains(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    private void assertStateAfter(String command, String name, String expectedState) throws IOException {
        assertThat(runLabCommand(command, name).findValuesAsText("state")).containsOnly(expectedState);
    }

    private JsonNode runLabCommand(String command, String... arguments) throws IOException {
        CommandOutput outcome = runCommand(
                Stream.concat(Stream.of("lab", command, "--json", "--lab=" + directory), Stream.of(arguments))
                        .toArray());
        assertThat(outcome.status()).as(outcome.err()).isZero();
        return Json.MAPPER.readTree(outcome.out()).get("processes");
    }
}
