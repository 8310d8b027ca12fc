package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.lab.cluster.JvmOptions;
import org.junit.jupiter.api.Test;

class HostOverloadCommandTest {
    /** The command changes the affinity of its own process, so it cannot run in that of the tests. */
    @Test
    void floodsAPinnedHostAndGetsARightVerdictForEveryRoute() throws IOException {
        assumeTrue(Runtime.getRuntime().availableProcessors() > 2, "needs a core besides the host's two");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of("bench", "host-overload", "--networks=200", "--seed=1", "--hosts=2", "--json"));
        command.addAll(List.of("--rate=2000,100000", "--duration=0.5"));
        JvmOptions.QUICK_START.forEach(option -> command.add("--jvm-option=" + option));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.onExit().join().exitValue()).as(output).isZero();
        JsonNode report = CommandOutput.parseLines(output).get(0);
        assertThat(report.path("wrong_count").asInt(-1)).isZero();
        assertThat(report.path("rates")).hasSize(2).allSatisfy(row -> {
            assertThat(row.path("offered_rate").asInt()).isGreaterThan(1_000);
            assertThat(row.path("lost_count").asInt(-1)).isZero();
        });
    }
}
