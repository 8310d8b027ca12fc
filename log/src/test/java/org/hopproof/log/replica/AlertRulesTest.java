package org.hopproof.log.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Prometheus's own rule tests on the shipped alerts. */
class AlertRulesTest {
    /** Returns the first group of each match of {@code pattern} in a shipped rule file. */
    static List<String> findInRules(String fileName, String pattern) throws IOException {
        Path file = Path.of(System.getProperty("hopproof.root"), "packaging/prometheus", fileName);
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"alerts.yml", "federation-alerts.yml"})
    void eachAlertFiresForItsFaultOnly(String fileName) throws IOException, InterruptedException {
        Path cases = Path.of("src/test/resources/prometheus", fileName);
        assertThat(Files.readString(cases)).contains(findInRules(fileName, "alert: (\\w+)"));
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0, "needs promtool");

        Process promtool = new ProcessBuilder("promtool", "test", "rules", cases.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }
}
