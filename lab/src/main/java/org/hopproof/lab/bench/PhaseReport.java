package org.hopproof.lab.bench;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One measured interval.
 *
 * @param wrongExamples descriptions of the first wrong verdicts
 * @param sums figures of the scenario that add up over workers
 * @param maxima figures of the scenario for which the largest value of any worker counts
 */
public record PhaseReport(
        String name,
        List<TrafficReport> traffic,
        ResourceUsage usage,
        long wrongCount,
        List<String> wrongExamples,
        Map<String, Long> sums,
        Map<String, Long> maxima) {

    /** Returns whether no verdict was wrong and each scored traffic had 99.9% of its updates decided in time. */
    public boolean hasPassed() {
        return wrongCount == 0
                && traffic.stream()
                        .filter(TrafficReport::scored)
                        .allMatch(report -> report.computeDecidedShare() >= TrafficReport.PASSING_SHARE);
    }

    public long sumOfferedCounts() {
        return traffic.stream().mapToLong(TrafficReport::offeredCount).sum();
    }

    PhaseReport merge(PhaseReport other) {
        return new PhaseReport(
                name,
                Merges.mergeLists(traffic, other.traffic, TrafficReport::name, TrafficReport::merge),
                usage.merge(other.usage),
                wrongCount + other.wrongCount,
                Stream.concat(wrongExamples.stream(), other.wrongExamples.stream())
                        .limit(VerdictChecker.MAX_EXAMPLE_COUNT)
                        .toList(),
                Merges.mergeMaps(sums, other.sums, Long::sum),
                Merges.mergeMaps(maxima, other.maxima, Long::max));
    }
}
