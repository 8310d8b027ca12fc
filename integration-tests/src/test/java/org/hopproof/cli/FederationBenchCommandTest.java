package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.api.Test;

class FederationBenchCommandTest {
    private static final int HOST_COUNT = 24;
    private static final int COMPLETE_COUNT = 2;

    /** The exit status depends on the machine's speed, so only the counts are checked. */
    @Test
    void separateHostsJoinRestartAndServeCorrectVerdicts() throws IOException {
        CommandOutput output = CommandOutput.runCommand(Stream.concat(
                        Stream.of(
                                "bench",
                                "federation",
                                "--hosts=" + HOST_COUNT,
                                "--nodes=" + COMPLETE_COUNT,
                                "--relays=3",
                                "--changes=10",
                                "--rate=100",
                                "--duration=2",
                                "--seed=1",
                                "--json"),
                        JvmOptions.QUICK_START.stream().map(option -> "--jvm-option=" + option))
                .toArray());
        assertThat(output.out()).as(output.err()).isNotBlank();
        JsonNode phases = CommandOutput.parseLines(output.out()).get(0).get("phases");
        assertThat(phases.fieldNames())
                .toIterable()
                .containsExactly("first_start", "restart", "idle", "changes", "tables", "failures");
        for (String start : new String[] {"first_start", "restart"}) {
            assertThat(phases.get(start).at("/samples/ready")).hasSize(HOST_COUNT - COMPLETE_COUNT);
            assertThat(phases.get(start).at("/samples/node_ready")).hasSize(COMPLETE_COUNT);
        }
        for (String load : new String[] {"changes", "tables", "failures"}) {
            assertThat(phases.get(load).at("/sums/updates").asLong()).isPositive();
            assertThat(phases.get(load).at("/sums/wrong_results").asLong(-1)).isZero();
        }
    }

    @Test
    void refusesMoreCompleteNodesThanHalfOfTheHosts() {
        CommandOutput output = CommandOutput.runCommand("bench", "federation", "--hosts=20", "--nodes=11");
        assertThat(output.status()).isNotZero();
        assertThat(output.err()).contains("the count of complete nodes 11 is outside the range 2 to 10");
    }
}
