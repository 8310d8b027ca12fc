package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.api.Test;

class RelayBenchCommandTest {
    /** More than the probes that a host keeps in flight. */
    private static final int HOST_COUNT = 300;

    /** Two event loops with two relays each, the log and the listeners, with a margin for the benchmark's own clients. */
    private static final int MAX_SOCKET_COUNT = 16;

    @Test
    void hostReachesManyHostsOverAFewSockets() throws IOException {
        CommandOutput output = CommandOutput.runCommand(Stream.concat(
                        Stream.of(
                                "bench",
                                "relays",
                                "--hosts=" + HOST_COUNT,
                                "--relays=3",
                                "--rate=200",
                                "--duration=2",
                                "--seed=1",
                                "--json"),
                        JvmOptions.QUICK_START.stream().map(option -> "--jvm-option=" + option))
                .toArray());
        assertThat(output.status()).as(output.err()).isZero();
        JsonNode report = CommandOutput.parseLines(output.out()).get(0);
        assertThat(report.at("/connected_host_count").asInt()).isEqualTo(HOST_COUNT);
        assertThat(report.at("/host/socket_count").asInt()).isBetween(4, MAX_SOCKET_COUNT);
        assertThat(report.at("/host/heap_bytes").asLong()).isPositive();
        assertThat(report.at("/asked_host_count").asInt()).isPositive();
        assertThat(report.at("/table/total_count").asInt()).isEqualTo(HOST_COUNT);
        assertThat(report.at("/table/wrong_count").asInt(-1)).isZero();
        assertThat(report.at("/loads").size()).isEqualTo(1);
        assertThat(report.at("/loads/0/answers/total_count").asInt()).isBetween(390, 400);
        assertThat(report.at("/loads/0/answers/p50_millis").asDouble()).isPositive();
        assertThat(report.at("/loads/0/answers/wrong_count").asInt(-1)).isZero();
    }

    @Test
    void refusesASingleRelay() {
        CommandOutput output = CommandOutput.runCommand("bench", "relays", "--relays=1");
        assertThat(output.status()).isNotZero();
        assertThat(output.err()).contains("the relay count 1 is outside the range 2 to");
    }
}
