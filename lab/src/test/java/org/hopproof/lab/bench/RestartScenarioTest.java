package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.junit.jupiter.api.Test;

class RestartScenarioTest {
    @Test
    void restartedHostsFetchASmallShareOfTheirAnswersAgain() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 2;
        options.replicaCount = 1;
        BenchParameters parameters = new BenchParameters(Scenario.RESTART);
        parameters.rates = List.of(500);
        parameters.durationSeconds = 2;
        parameters.loadThreadCount = 1;
        parameters.routerCount = 10;

        try (Lab lab = Lab.createTemporary(TopologyGenerator.generate(300, 5), options)) {
            BenchReport report = Bench.runScenarios(BenchTarget.ofLab(lab), List.of(parameters), null, partial -> {});

            assertThat(report.sumWrongCounts()).isZero();
            assertThat(report.phases().get(1).sums()).containsEntry("new_epochs", 3L);
            assertThat(report.phases().get(1).usage().questionCount())
                    .isLessThan(report.phases().get(0).usage().questionCount() / 3);
        }
    }
}
