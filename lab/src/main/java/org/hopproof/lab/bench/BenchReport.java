package org.hopproof.lab.bench;

import java.util.List;
import org.hopproof.core.BadInputException;

/**
 * The raw outcome of a scenario, from one load generator or merged from several. {@code Json.MAPPER} writes and reads
 * it; {@link ReportFormat} derives rates and percentiles from it.
 *
 * @param usedVerifierCount the verifiers that are no longer cold, which a later run on the same hosts must skip
 * @param coreCount the cores of the machines whose reports were merged
 */
public record BenchReport(
        int formatVersion,
        String scenario,
        int networkCount,
        long seed,
        int hostCount,
        boolean linkTokens,
        int usedVerifierCount,
        int workerCount,
        int coreCount,
        List<PhaseReport> phases) {

    public static final int FORMAT_VERSION = 4;

    public BenchReport {
        if (formatVersion != FORMAT_VERSION) {
            throw new BadInputException("report format_version " + formatVersion + " is not " + FORMAT_VERSION);
        }
    }

    public long sumWrongCounts() {
        return phases.stream().mapToLong(PhaseReport::wrongCount).sum();
    }

    /** Returns why the run has failed. Missed deadlines alone do not fail it. */
    public List<String> findFailures() {
        return phases.stream()
                .flatMap(phase -> phase.findFailures().stream().map(failure -> phase.name() + ": " + failure))
                .toList();
    }

    /** Combines this report with that of another worker of the same run. Either may lack the last phases. */
    public BenchReport merge(BenchReport other) {
        if (!describeRun().equals(other.describeRun())) {
            throw new BadInputException(
                    "the reports are of different runs: " + describeRun() + "; and " + other.describeRun());
        }
        return new BenchReport(
                formatVersion,
                scenario,
                networkCount,
                seed,
                hostCount,
                linkTokens,
                usedVerifierCount,
                workerCount + other.workerCount,
                coreCount + other.coreCount,
                Merges.mergeLists(phases, other.phases, PhaseReport::name, PhaseReport::merge));
    }

    String describeRun() {
        return scenario + ", " + networkCount + " networks on " + hostCount + " hosts, seed " + seed
                + (linkTokens ? ", with link tokens" : ", no link tokens");
    }
}
