package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.StallLog;
import org.hopproof.lab.cluster.Stalls;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.hopproof.lab.workload.LoadReport;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One run against the smallest lab of real processes. */
class CollusionBenchTest {
    private record ProgressLine(long nanos, String text) {}

    private static final List<ProgressLine> PROGRESS_LINES = new CopyOnWriteArrayList<>();

    private static CollusionReport report;
    private static Stalls stalls;

    @BeforeAll
    static void runBench(@TempDir Path stallDirectory) throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.progress = text -> PROGRESS_LINES.add(new ProgressLine(System.nanoTime(), text));
        StallLog stallLog = StallLog.install(options, stallDirectory);
        report = CollusionBench.run(CollusionBench.MIN_NETWORK_COUNT, 1, options);
        stalls = stallLog.readAllStalls();
    }

    /** A discarded attempt is one that would have failed {@link #spentBudgetsRefuseOnlyRoutesWithoutTokens}. */
    @Test
    void routesAreSentAgainOnlyAfterAStall() {
        List<StallLog.Interval> discardedAttempts = IntStream.range(1, PROGRESS_LINES.size())
                .filter(index -> PROGRESS_LINES.get(index).text().endsWith(HonestTraffic.REPETITION_SUFFIX))
                .mapToObj(index -> new StallLog.Interval(
                        PROGRESS_LINES.get(index - 1).nanos(),
                        PROGRESS_LINES.get(index).nanos()))
                .toList();

        assertThat(discardedAttempts)
                .allSatisfy(attempt -> assertThat(stalls.sumMillis(attempt))
                        .as("the stalled milliseconds of a discarded attempt")
                        .isGreaterThanOrEqualTo(TimeUnit.NANOSECONDS.toMillis(LoadReport.DEADLINE_NANOS) / 2));
    }

    @Test
    void noGuaranteeIsBrokenAndTheControlFailsEveryCheck() {
        assertThat(report.violations()).isEmpty();
        assertThat(CollusionText.toLines(report)).last().asString().endsWith(" 0 violations");
    }

    @Test
    void queriesAboutRealLinksAreAnsweredAndOnlyTheControlDisclosesThem() {
        Inference product = report.product().mappings().get(0).peerings();
        Inference control = report.control().mappings().get(0).peerings();
        assertThat(product.answeredCount()).isEqualTo(product.linkCount()).isPositive();
        assertThat(product.maxOddsFactor()).isGreaterThan(1);
        assertThat(control.provenCount()).isEqualTo(product.linkCount());
        assertThat(control.inferredCount()).isEqualTo(product.linkCount());
        assertThat(report.product().policyChanges().answeredCount()).isPositive();
    }

    @Test
    void spentBudgetsRefuseOnlyRoutesWithoutTokens() {
        assertThat(report.strippedLeaks().provenLeakCount()).isPositive();
        assertThat(report.lockOut().withTokens().decidedCount()).isPositive();
        assertThat(report.lockOut().withoutTokens().refusedCount()).isPositive();
    }
}
