package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.api.Test;

class InterfaceBenchCommandTest {
    @Test
    void sendsATableThroughEachInterfaceWithNoWrongVerdict() throws IOException {
        CommandOutput output = CommandOutput.runCommand(Stream.concat(
                        Stream.of(
                                "bench",
                                "interfaces",
                                "--networks=200",
                                "--seed=1",
                                "--hosts=2",
                                "--json",
                                "--interface=bgp,bmp,http,mrt"),
                        JvmOptions.QUICK_START.stream().map(option -> "--jvm-option=" + option))
                .toArray());
        assertThat(output.status()).as(output.err()).isZero();
        List<JsonNode> rows = CommandOutput.parseLines(output.out())
                .get(0)
                .path("interfaces")
                .valueStream()
                .toList();
        assertThat(rows).map(row -> row.path("name").asText()).containsExactly("bgp", "bmp", "http", "mrt");
        assertThat(rows).allSatisfy(row -> {
            assertThat(row.path("route_count").asInt()).isGreaterThan(4000);
            assertThat(row.path("question_count").asInt()).isPositive();
            assertThat(row.path("wrong_count").asInt(-1)).isZero();
        });
    }
}
