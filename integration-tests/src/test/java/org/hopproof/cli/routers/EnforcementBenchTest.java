package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.hopproof.lab.cluster.JvmOptions;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class EnforcementBenchTest {
    @Test
    void timesLeaksOnBirdAndCountsTheUpdatesOfARestart(@TempDir Path directory) throws Exception {
        assumeTrue(Namespace.isSupported("ip", "bird", "setpriv"), "needs root, iproute2 and bird2");
        try (Namespace machine = new Namespace(directory)) {
            String output = RouterLab.runCommand(
                    machine,
                    "bench interfaces --interface bird --networks 200 --seed 1 --hosts 2 --json --jvm-option="
                            + String.join(" --jvm-option=", JvmOptions.QUICK_START));
            JsonNode report = Json.MAPPER.readTree(output).path("enforcement");
            assertThat(report.at("/steady/sample_count").asInt()).isPositive();
            assertThat(report.at("/steady/median_ms").asDouble()).isPositive();
            assertThat(report.path("restart_leak_update_count").asInt()).isPositive();
            assertThat(report.path("restart_other_update_count").asInt(-1)).isZero();
        }
    }
}
