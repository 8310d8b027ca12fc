package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.history.run.FaultBench;
import org.hopproof.lab.history.run.FaultParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes under fixed seeds. The assertions cover safety and eventual progress, and never latency. */
@Execution(ExecutionMode.CONCURRENT)
class FaultBenchTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void threeReplicasKeepEveryPromise() throws IOException {
        HistoryReport report =
                runAndCheck(createParameters(1, FaultKind.OLD_DISK, FaultKind.LYING_PROVER, FaultKind.FLOOD));

        assertNoViolation(report);
        assertThat(report.faults()).containsKeys("host old_disk", "host lying_prover", "host flood");
    }

    @Test
    void memberThatChangesItsPolicyAndWithholdsItsAnswersKeepsNoOldVerdict() throws IOException {
        HistoryReport report = runAndCheck(createParameters(6, FaultKind.WITHHOLDING_PROVER));

        assertNoViolation(report);
        assertThat(report.faults()).containsKey("host withholding_prover");
        assertThat(report.results().get("unknown timeout")).isGreaterThan(1_000);
    }

    @Test
    void fiveReplicasKeepEveryPromise() throws IOException {
        FaultParameters parameters = createParameters(2, FaultKind.LOG_OUTAGE, FaultKind.ONE_WAY_PARTITION);
        parameters.lab.replicaCount = 5;

        HistoryReport report = runAndCheck(parameters);

        assertNoViolation(report);
        assertThat(report.faults()).containsKeys("log log_outage", "host one_way_partition");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbysAndASecondRelayKeepEveryUpdateDecided(boolean isSealing) throws IOException {
        FaultParameters parameters = createStandbyParameters();
        parameters.lab.isSealing = isSealing;

        HistoryReport report = runAndCheck(parameters);

        assertNoViolation(report);
        assertThat(report.faults()).containsKeys("relay_kill", "host empty_disk");
    }

    /** A loaded machine adds late verdicts, so the report must show the cause and the size of the planted loss. */
    @Test
    void checkerCatchesAnUnusedSecondRelayAndAnUnusedStandby() throws IOException {
        FaultParameters parameters = createStandbyParameters();
        parameters.checksDeadlines = true;

        HistoryReport report =
                runWithPlantedFaults(parameters, PlantedFault.NO_RELAY_FAILOVER, PlantedFault.UNUSED_STANDBY);

        assertThat(report.violations()).containsKey(Promise.PROGRESS);
        for (String spanName : List.of("during relay_kill", "during empty_disk")) {
            assertThat(report.spans())
                    .filteredOn(span -> span.name().startsWith(spanName))
                    .singleElement()
                    .satisfies(span -> assertThat(span.misses().getOrDefault("unreachable", 0L))
                            .as("%s", span)
                            .isGreaterThan(span.requiredCount() / 50));
        }
    }

    @Test
    void checkerCatchesTheAsraRangeAndASkippedUsabilityCheck() throws IOException {
        HistoryReport report = runWithPlantedFaults(
                createParameters(3, FaultKind.LOG_PARTITION),
                PlantedFault.ASRA_RANGE,
                PlantedFault.SKIPPED_USABILITY_CHECK);

        assertThat(report.examples())
                .anyMatch(line -> line.matches("P1 .*the verdict is invalid, but its citations support unknown"))
                .anyMatch(line -> line.matches("P4 .*whose successor was acknowledged.*"));
    }

    @Test
    void checkerCatchesMixedEpochsAnEarlyAcknowledgementAndABudgetReset() throws IOException {
        HistoryReport report = runWithPlantedFaults(
                createParameters(4, FaultKind.PARTITION, FaultKind.KILL),
                PlantedFault.MIXED_EPOCHS,
                PlantedFault.EARLY_ACKNOWLEDGEMENT,
                PlantedFault.BUDGET_RESET_ON_RESTART);

        assertThat(report.examples())
                .anyMatch(line -> line.matches("P2 .*is cited in epochs \\d+ and \\d+"))
                .anyMatch(line -> line.matches("P3 .*was acknowledged \\d+ ms before the read"))
                .anyMatch(line -> line.matches("P5 .*although its budget refused that querier.*"));
    }

    private static void assertNoViolation(HistoryReport report) {
        assertThat(report.violations()).as(String.join("\n", report.toLines())).isEmpty();
        assertThat(report.results()).containsKeys("valid", "invalid");
        assertThat(report.acknowledgedCommitCount()).isPositive();
        assertThat(report.answeredQuestionCount()).isPositive();
        assertThat(report.refusedQuestionCount()).isPositive();
    }

    private static FaultParameters createParameters(long seed, FaultKind... kinds) {
        FaultParameters parameters = new FaultParameters();
        parameters.seed = seed;
        parameters.kinds = List.of(kinds);
        parameters.networkCount = 120;
        parameters.rate = 2_000;
        parameters.checksDeadlines = false;
        parameters.lab = LabOptions.createLightweight();
        return parameters;
    }

    private static FaultParameters createStandbyParameters() {
        FaultParameters parameters = createParameters(5, FaultKind.RELAY_KILL, FaultKind.EMPTY_DISK);
        parameters.lab.standbyCount = 1;
        // Only live questions reach a standby.
        parameters.lab.isSealing = false;
        return parameters;
    }

    private HistoryReport runWithPlantedFaults(FaultParameters parameters, PlantedFault... faults) throws IOException {
        Path classes = directory.resolve("classes");
        PlantedFault.compileFaults(List.of(faults), classes, parameters.lab.classPath);
        parameters.lab.classPath = classes + File.pathSeparator + parameters.lab.classPath;
        parameters.hasReplicaFaults = false;
        return runAndCheck(parameters);
    }

    private HistoryReport runAndCheck(FaultParameters parameters) throws IOException {
        FaultBench.recordHistory(parameters, directory);
        HistoryReport report = HistoryChecker.checkHistory(directory, parameters.checksDeadlines);
        report.toLines().forEach(System.out::println);
        return report;
    }
}
