package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InterfaceBenchCommandTest {
    @ParameterizedTest
    @CsvSource({"0, bgp bmp http mrt", "1, stream bmp"})
    void sendsATableThroughEachInterfaceWithNoWrongVerdict(int nodeCoreCount, String interfaces) throws IOException {
        CommandOutput output = CommandOutput.runCommand(Stream.concat(
                        Stream.of(
                                "bench",
                                "interfaces",
                                "--networks=200",
                                "--seed=1",
                                "--hosts=2",
                                "--json",
                                "--node-cores=" + nodeCoreCount,
                                "--interface=" + interfaces.replace(' ', ',')),
                        JvmOptions.QUICK_START.stream().map(option -> "--jvm-option=" + option))
                .toArray());
        assertThat(output.status()).as(output.err()).isZero();
        List<JsonNode> rows = CommandOutput.parseLines(output.out())
                .get(0)
                .path("interfaces")
                .valueStream()
                .toList();
        assertThat(rows).map(row -> row.path("name").asText()).containsExactly(interfaces.split(" ", -1));
        assertThat(rows).allSatisfy(row -> {
            assertThat(row.path("route_count").asInt()).isGreaterThan(4000);
            assertThat(row.path("question_count").asInt()).isPositive();
            assertThat(row.path("ready_seconds").asDouble() > 0).isEqualTo(nodeCoreCount > 0);
            assertThat(row.path("wrong_count").asInt(-1)).isZero();
        });
    }
}
