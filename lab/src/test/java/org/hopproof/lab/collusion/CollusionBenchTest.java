package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One run against the smallest lab of real processes. */
class CollusionBenchTest {
    private static CollusionReport report;

    @BeforeAll
    static void runBench() throws IOException {
        report = CollusionBench.run(CollusionBench.MIN_NETWORK_COUNT, 1, LabOptions.createLightweight());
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
