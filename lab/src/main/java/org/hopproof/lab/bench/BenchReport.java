package org.hopproof.lab.bench;

import java.util.List;
import org.hopproof.core.BadInputException;

/**
 * The raw outcome of a scenario, from one load generator or merged from several. {@code Json.MAPPER} writes and reads
 * it; {@link ReportFormat} derives rates and percentiles from it.
 *
 * @param coreCount the cores of the machines whose reports were merged
 */
public record BenchReport(
        int formatVersion,
        String scenario,
        int networkCount,
        long seed,
        int hostCount,
        boolean linkTokens,
        int workerCount,
        int coreCount,
        List<PhaseReport> phases) {

    public static final int FORMAT_VERSION = 1;

    public BenchReport {
        if (formatVersion != FORMAT_VERSION) {
            throw new BadInputException("report format_version " + formatVersion + " is not " + FORMAT_VERSION);
        }
    }

    public long sumWrongCounts() {
        return phases.stream().mapToLong(PhaseReport::wrongCount).sum();
    }

    public boolean hasWrongVerdict() {
        return sumWrongCounts() > 0;
    }

    /** Combines this report with that of another worker of the same run. */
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
                workerCount + other.workerCount,
                coreCount + other.coreCount,
                Merges.mergeLists(phases, other.phases, PhaseReport::name, PhaseReport::merge));
    }

    String describeRun() {
        return scenario + ", " + networkCount + " networks on " + hostCount + " hosts, seed " + seed
                + (linkTokens ? ", with link tokens" : ", no link tokens");
    }
}
