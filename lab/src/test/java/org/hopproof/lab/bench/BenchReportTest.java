package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class BenchReportTest {
    /** Returns a report of 1,000 updates in 2 s, of which {@code lateCount} took 300 ms and the rest 1 ms. */
    private static BenchReport createReport(long seed, long lateCount, long wrongCount) {
        Histogram latencies = new Histogram(3);
        latencies.recordValueWithCount(1_000, 1_000 - lateCount);
        latencies.recordValueWithCount(300_000, lateCount);
        TrafficReport traffic = new TrafficReport(
                "updates",
                0.999,
                2,
                1_000,
                1_000 - lateCount,
                1_000 - lateCount,
                1_500,
                new DistinctLinks(0, new byte[0]),
                0,
                Map.of("late", lateCount),
                Map.of(0, Map.of("late", lateCount)),
                TrafficReport.encodeHistogram(latencies));
        PhaseReport phase = new PhaseReport(
                "500/s",
                List.of(),
                List.of(traffic),
                new ResourceUsage(
                        2_000,
                        Map.of(Counter.SENT_QUESTIONS, 4_000L),
                        Map.of(),
                        Map.of("host", 25L, "relay", 5L, "log", 10L),
                        Map.of(),
                        1,
                        8_000,
                        600,
                        0,
                        500,
                        0,
                        0,
                        4),
                wrongCount,
                List.of(),
                Map.of("routers", 10L),
                Map.of("start_delay_ms", lateCount),
                Map.of("routers", 15L),
                Map.of(PhaseReport.PROVER_SHARE, new Share(0, 4_000, 0, 0.001)),
                TrafficReport.encodeHistogram(latencies),
                2_000,
                Map.of(),
                List.of());
        return new BenchReport(BenchReport.FORMAT_VERSION, "steady", 100, seed, 2, false, 10, 1, 4, List.of(phase));
    }

    @Test
    void storedReportsMergeIntoTotals() throws IOException {
        BenchReport stored =
                Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(createReport(1, 10, 0)), BenchReport.class);
        JsonNode phase =
                ReportFormat.toJson(createReport(1, 2, 0).merge(stored)).at("/phases/0");
        assertThat(phase.at("/traffic/0/offered_rate").asDouble()).isEqualTo(1_000);
        assertThat(phase.at("/traffic/0/decided_in_time_rate").asDouble()).isEqualTo(994);
        assertThat(phase.at("/traffic/0/answered_in_time_share").asDouble()).isEqualTo(0.994);
        assertThat(phase.at("/traffic/0/misses/late").asLong()).isEqualTo(12);
        assertThat(phase.at("/traffic/0/latency_ms/p99").asDouble()).isCloseTo(1, within(0.01));
        assertThat(phase.at("/traffic/0/latency_ms/p99.9").asDouble()).isCloseTo(300, within(1.0));
        assertThat(phase.at("/cpu_us_per_question").asDouble()).isEqualTo(10);
        assertThat(phase.at("/relay_cpu_millis").asLong()).isEqualTo(10);
        assertThat(phase.at("/load_cpu_share").asDouble()).isEqualTo(0.0625);
        assertThat(phase.at("/routers").asLong()).isEqualTo(20);
        assertThat(phase.at("/start_delay_ms").asLong()).isEqualTo(10);
    }

    @Test
    void phasePassesWithAtMostOneMissPerThousandAndNoWrongVerdict() {
        assertThat(ReportFormat.toLines(createReport(1, 1, 0)))
                .last()
                .asString()
                .contains("0 wrong", "passed", "99.900%");
        assertThat(ReportFormat.toLines(createReport(1, 2, 0)))
                .last()
                .asString()
                .contains("missed");
        assertThat(ReportFormat.toLines(createReport(1, 0, 1)))
                .last()
                .asString()
                .contains("1 wrong", "FAILED");
        assertThat(createReport(1, 0, 0).merge(createReport(1, 0, 1)).findFailures())
                .containsExactly("500/s: 1 results were wrong");
    }

    @Test
    void oneLateLoadGeneratorFailsTheRun() {
        assertThat(createReport(1, 50, 0).findFailures()).isEmpty();
        assertThat(createReport(1, 0, 0).merge(createReport(1, 51, 0)).findFailures())
                .singleElement()
                .asString()
                .contains("51 ms late");
    }

    @Test
    void limitAppliesToMergedFigure() {
        assertThat(createReport(1, 0, 0).phases()).allMatch(PhaseReport::hasPassed);
        assertThat(createReport(1, 0, 0).merge(createReport(1, 0, 0)).phases()).noneMatch(PhaseReport::hasPassed);
    }

    @Test
    void reportsOfDifferentRunsDoNotMerge() {
        assertThatThrownBy(() -> createReport(1, 0, 0).merge(createReport(2, 0, 0)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("seed 1", "seed 2");
    }
}
