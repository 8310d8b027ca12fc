package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.collusion.CollusionReport.Trial;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One run against the smallest lab of real processes. */
class CollusionBenchTest {
    private static CollusionReport report;

    @BeforeAll
    static void runBench() throws IOException {
        report = CollusionBench.run(CollusionBench.MIN_NETWORK_COUNT, 1, LabOptions.createLightweight());
    }

    private static Stream<Trial> selectTrials(String setting, String strategy) {
        return report.trials().stream()
                .filter(trial ->
                        trial.setting().equals(setting) && trial.strategy().equals(strategy));
    }

    private static boolean hasLearnedEverything(Trial trial) {
        return trial.providers().count() == trial.providers().total()
                && trial.peers().count() == trial.peers().total();
    }

    @Test
    void noGuaranteeIsBroken() {
        assertThat(report.violations()).isEmpty();
        assertThat(CollusionText.toLines(report)).last().asString().endsWith(" 0 violations");
    }

    @Test
    void restartAndNewEpochRefillNothing() {
        assertThat(Stream.concat(selectTrials("default", "restart"), selectTrials("default", "new_epoch")))
                .isNotEmpty()
                .allSatisfy(trial -> assertThat(trial.wrongGuessCount()).isBetween(16, 32));
    }

    @Test
    void perQuerierLimitsAloneLose() {
        assertThat(selectTrials("per_querier_only", "blind").filter(trial -> trial.colluderCount() > 10))
                .hasSize(3)
                .allMatch(CollusionBenchTest::hasLearnedEverything);
    }

    @Test
    void exactListIsConfirmedUnlessTokensAreRequired() {
        assertThat(selectTrials("default", "exact_list"))
                .isNotEmpty()
                .allMatch(CollusionBenchTest::hasLearnedEverything);
        assertThat(selectTrials("tokens_only", "exact_list"))
                .isNotEmpty()
                .allMatch(trial -> trial.disclosedCount() == 0);
    }

    @Test
    void honestRoutesAreRefusedOnlyDuringAnAttackAndWithoutTokens() {
        assertThat(report.service())
                .filteredOn(row -> row.setting().equals("default"))
                .hasSize(6)
                .allSatisfy(row -> {
                    assertThat(row.withTokens().refusedCount()).isZero();
                    assertThat(row.withoutTokens().refusedCount() > 0).isEqualTo(row.isAttacked());
                });
        assertThat(report.lockOut().hubStatus()).isEqualTo("exhausted");
        assertThat(report.lockOut().withTokens().refusedCount()).isZero();
    }
}
