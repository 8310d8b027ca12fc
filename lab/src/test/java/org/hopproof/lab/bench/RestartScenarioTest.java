package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.junit.jupiter.api.Test;

class RestartScenarioTest {
    private static BenchReport runVariant(String variant, int rate) throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 2;
        options.replicaCount = 1;
        BenchParameters parameters = new BenchParameters(Scenario.RESTART);
        parameters.rates = List.of(rate);
        parameters.durationSeconds = 2;
        parameters.loadThreadCount = 1;
        parameters.routerCount = 10;
        parameters.variants = List.of(variant);

        try (Lab lab = Lab.createTemporary(
                RestartScenario.adaptTopology(TopologyGenerator.generate(300, 5), parameters), options)) {
            BenchReport report = Bench.runScenarios(BenchTarget.ofLab(lab), List.of(parameters), null, partial -> {});

            assertThat(report.sumWrongCounts()).isZero();
            return report;
        }
    }

    @Test
    void oneNodeFetchesLessThanAfterAColdStart() throws IOException {
        Map<String, Long> sums = runVariant("one-node", 4_000).phases().get(1).sums();

        assertThat(sums).containsEntry("new_epochs", 3L);
        assertThat(sums.get("bytes_fetched_after_restart"))
                .isPositive()
                .isLessThan(sums.get("bytes_fetched_before_restart"));
    }

    @Test
    void hostsSaveTheirLinksOnRequest() throws IOException {
        BenchReport report = runVariant("save", 500);

        // A saved link has at least its ASNs, an epoch and the start of a root.
        assertThat(report.phases().get(1).sums().get("saved_bytes")).isGreaterThan(100 * 28);
    }

    @Test
    void restartedHostsFetchASmallShareOfTheirAnswersAgain() throws IOException {
        BenchReport report = runVariant("hour", 500);

        assertThat(report.phases().get(1).sums()).containsEntry("new_epochs", 3L);
        assertThat(report.phases().get(1).usage().questionCount())
                .isLessThan(report.phases().get(0).usage().questionCount() / 3);
        Map<String, Long> restart = report.phases().get(1).sums();
        long coldQuestionCount = report.phases().get(0).usage().questionCount();
        assertThat(restart.get("bytes_fetched_before_restart")).isGreaterThan(100 * coldQuestionCount);
        assertThat(restart.get("bytes_fetched_after_restart"))
                .isPositive()
                .isLessThan(restart.get("bytes_fetched_before_restart"));
    }
}
