package org.hopproof.lab.bench.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.lab.bench.federation.FederationReport.Phase;
import org.hopproof.lab.bench.federation.Figures.Maximum;
import org.hopproof.lab.bench.federation.Figures.Sample;
import org.hopproof.lab.bench.federation.Figures.Sum;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class FederationReportTest {
    private static final FederationPlan.Size SIZE = new FederationPlan.Size(20, 2, 1);

    /** Returns the report of a machine with half of the hosts, which meets each limit exactly. */
    private static FederationReport createMachineReport(int killedCount) {
        Map<String, Figures> phases = new LinkedHashMap<>();
        for (Phase phase : Phase.values()) {
            Figures figures = new Figures();
            IntStream.range(0, SIZE.hostCount() / 2)
                    .forEach(index -> figures.addSample(index == 0 ? Sample.NODE_READY : Sample.READY, 120_000));
            figures.raiseMaximum(Maximum.PROPAGATION_MILLIS, 30_000);
            figures.addCount(Sum.UPDATES, 1000);
            figures.addCount(Sum.TIMELY_UPDATES, 999);
            figures.addCount(Sum.KILLED_PROCESSES, killedCount);
            phases.put(Labels.format(phase), figures);
        }
        return new FederationReport(SIZE, 2, 1, phases);
    }

    @Test
    void savedReportsOfAllMachinesPassTogether() throws IOException {
        FederationReport saved =
                Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(createMachineReport(1)), FederationReport.class);
        FederationReport merged = saved.merge(createMachineReport(2));

        assertThat(merged.machineCount()).isEqualTo(2);
        assertThat(merged.listFailures()).isEmpty();
        assertThat(merged.toText()).endsWith("All phases passed");
    }

    @Test
    void hostsThatNeverGotReadyCountAsTheSlowest() {
        FederationReport report = createMachineReport(1);
        Figures figures = new Figures();
        for (int index = 1; index <= 12; index++) {
            figures.addSample(Sample.READY, 1000L * index);
        }
        report.phases().put("first_start", figures);

        assertThat(report.toText()).containsPattern("ready +9.00/-/- ");
    }

    @Test
    void eachMissedConditionIsListed() {
        FederationReport faulty = createMachineReport(1);
        faulty.phases().put("first_start", new Figures());
        faulty.phases().remove("restart");
        faulty.phases().get("idle").addCount(Sum.STALE_HOSTS, 1);
        faulty.phases().get("changes").raiseMaximum(Maximum.PROPAGATION_MILLIS, 30_001);
        faulty.phases().get("tables").addCount(Sum.UPDATES, 1);
        faulty.phases().get("failures").addCount(Sum.WRONG_RESULTS, 1);

        assertThat(createMachineReport(1).merge(faulty).listFailures())
                .containsExactly(
                        "first_start: 10 hosts were not ready in 120 s",
                        "restart: it did not finish",
                        "idle: 1 hosts were stale or not ready",
                        "changes: a block took over 30 s to reach a host",
                        "tables: 1998 of 2001 updates were decided in 200 ms",
                        "failures: 1 results were wrong",
                        "failures: 2 processes were killed, not 3");
    }
}
