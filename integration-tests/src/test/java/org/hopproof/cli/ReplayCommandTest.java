package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.parseLines;
import static org.hopproof.cli.CommandOutput.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.Topology;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lab of real processes in which AS1, AS2 and AS3 are customers of AS4. */
@Timeout(300)
class ReplayCommandTest {
    private static final String UPDATE = "{\"time_ms\": %d, \"verifier\": %d, \"as_path\": [4, 1]}\n";
    private static Lab lab;

    @TempDir
    static Path directory;

    @BeforeAll
    static void startLab() throws IOException {
        int[] none = {};
        Topology topology = new Topology(IntStream.rangeClosed(1, 4)
                .mapToObj(asn -> asn == 4
                        ? new Policy(asn, none, none, new int[] {1, 2, 3})
                        : new Policy(asn, new int[] {4}, none, none))
                .toList());
        LabOptions options = new LabOptions();
        options.hostCount = 1;
        options.hostThreadCount = 1;
        options.hasWarmUp = false;
        lab = Lab.createTemporary(topology, options);
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.close();
    }

    private static CommandOutput runReplay(String updates, String events, Object... arguments) throws IOException {
        Stream<Object> fixed = Stream.of(
                "replay",
                "--lab",
                lab.getDirectory(),
                "--updates",
                Files.writeString(directory.resolve("updates.jsonl"), updates),
                "--events",
                Files.writeString(directory.resolve("events.jsonl"), events),
                "--output",
                directory.resolve("output.jsonl"));
        return runCommand(Stream.concat(fixed, Stream.of(arguments)).toArray());
    }

    private static List<JsonNode> readOutput() throws IOException {
        return parseLines(Files.readString(directory.resolve("output.jsonl")));
    }

    @Test
    void writesOneResultForEachLineWithLatencyFromTheScaledTime() throws IOException {
        String updates = UPDATE.formatted(800, 2) + "\n{broken\n" + UPDATE.formatted(0, 99) + UPDATE.formatted(400, 3);
        assertThat(runReplay(updates, "", "--speed", 4, "--link-tokens").status())
                .isZero();
        List<JsonNode> results = readOutput();
        assertThat(results).extracting(result -> result.path("index").asInt()).containsExactly(0, 2, 3, 4);
        assertThat(results.get(1).path("detail").asText()).contains("line 3");
        assertThat(results.get(2).path("detail").asText()).contains("AS99");
        assertThat(results)
                .extracting(result -> Math.round(result.path("received_ms").asDouble()
                        - result.path("latency_ms").asDouble()))
                .containsExactly(200L, 200L, 0L, 100L);
    }

    @Test
    void refusesUpdatesWhileTheirNodeIsDownAndRetriesAChangeUntilItIsBack() throws IOException {
        String events = """
                {"time_ms": 0, "type": "kill", "target": "host_of_asn", "asn": 1, "duration_ms": 2000}
                {"time_ms": 1500, "type": "policy_change", "asn": 3, "add_providers": [2], "remove_peers": []}
                """;
        String updates = IntStream.range(0, 30)
                .mapToObj(index -> UPDATE.formatted(100 * index, 2))
                .collect(Collectors.joining());
        CommandOutput output = runReplay(updates, events);
        assertThat(output.status()).as(output.err()).isZero();
        List<JsonNode> lines = readOutput();
        assertThat(lines)
                .hasSize(31)
                .anyMatch(line -> line.path("verdict").asText().equals("refused"));
        JsonNode change = lines.get(30);
        assertThat(List.of("event_index", "asn", "epoch"))
                .extracting(field -> change.path(field).asInt())
                .containsExactly(1, 3, 2);
        assertThat(new ApiClient(lab.getProfile(3)).getPolicy().providers()).containsExactly(2, 4);
        assertThat(new ApiClient(lab.getProfile(2)).getPolicy().customers()).containsExactly(3);
    }

    @Test
    void killsAndRestartsTheNamedRelay() throws IOException {
        List<ProcessStatus> before = lab.getProcesses();
        CommandOutput output = runReplay(UPDATE.formatted(0, 2), """
                {"time_ms": 0, "type": "kill", "target": "relay", "relay": 1, "duration_ms": 100}
                """);
        assertThat(output.status()).as(output.err()).isZero();
        assertThat(lab.getProcesses())
                .filteredOn(process ->
                        before.stream().noneMatch(earlier -> earlier.pid().equals(process.pid())))
                .singleElement()
                .matches(process -> process.name().equals("relay-1") && process.pid() != null);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"time_ms\": 0, \"type\": \"reboot\"} | line 1: type 'reboot'",
                "{\"time_ms\": 0, \"type\": \"kill\", \"target\": \"log_leader\"} | duration_ms is missing",
                "{\"time_ms\": -1, \"type\": \"policy_change\", \"asn\": 1} | time_ms -1",
                "{\"time_ms\": 0, \"type\": \"policy_change\", \"asn\": 1, \"add_provider\": [2]} | add_provider",
                "{\"time_ms\": 0, \"type\": \"policy_change\", \"asn\": 9} | AS9 has no node",
                "{\"time_ms\": 0, \"type\": \"kill\", \"target\": \"relay\"} | relay is missing",
                "{\"time_ms\": 0, \"type\": \"kill\", \"target\": \"relay\", \"relay\": 2, \"duration_ms\": 1} | no relay-2",
                "[1] | expected a JSON object, but found '1'"
            })
    void rejectsABadEventBeforeItSendsAnything(String event, String expectedMessage) throws IOException {
        CommandOutput output = runReplay(UPDATE.formatted(0, 2), event);
        assertThat(output.status()).isEqualTo(2);
        assertThat(output.err()).contains(expectedMessage);
    }
}
