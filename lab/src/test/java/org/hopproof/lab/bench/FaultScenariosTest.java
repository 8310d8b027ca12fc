package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Three hosts with one standby for each network. Deadlines depend on the machine and are not asserted. */
@Timeout(400)
class FaultScenariosTest {
    private static Lab lab;

    @BeforeAll
    static void startLab() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 3;
        options.standbyCount = 1;
        options.replicaCount = 1;
        lab = Lab.createTemporary(TopologyGenerator.generate(600, 5), options);
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.close();
    }

    private static BenchParameters createParameters(Scenario scenario, double durationSeconds) {
        BenchParameters parameters = new BenchParameters(scenario);
        parameters.rates = List.of(1000);
        parameters.durationSeconds = durationSeconds;
        parameters.warmUpSeconds = 0.2;
        parameters.loadThreadCount = 1;
        parameters.routerCount = 30;
        return parameters;
    }

    @Test
    void routersOfALostHostGetVerdictsFromTheirStandbys() throws IOException {
        BenchParameters failover = createParameters(Scenario.FAILOVER, 3);
        failover.variants = List.of("kill-host", "pause-host", "isolate-host", "throttle-host");
        BenchReport report = Bench.runScenarios(
                BenchTarget.ofLab(lab),
                List.of(failover, createParameters(Scenario.ROLLING_RESTART, 300)),
                null,
                partial -> {});

        assertThat(report.sumWrongCounts()).isZero();
        assertThat(report.phases().subList(0, 4)).allSatisfy(phase -> {
            assertThat(phase.sums()).containsEntry("injected_faults", 1L);
            assertThat(phase.maxima()).containsKey(Phase.OUTAGE_FIGURE);
            TrafficReport displaced = phase.traffic().get(1);
            assertThat(displaced.name()).isEqualTo("resets of routers of lost hosts");
            // Without the standby, at most the fifth before the fault and a few cached paths would be decided.
            assertThat(displaced.decidedInTimeCount() + displaced.misses().getOrDefault("late", 0L))
                    .as("%s", phase)
                    .isGreaterThan(displaced.offeredCount() / 2);
        });
        PhaseReport rolling = report.phases().get(report.phases().size() - 1);
        assertThat(rolling.sums()).containsEntry("processes", 6L).containsEntry("pending_restarts", 0L);
        assertThat(rolling.traffic().get(0).misses()).doesNotContainKey("no_result");
        assertThat(rolling.sumOfferedCounts()).isBetween(12_000L, 299_000L);
    }
}
