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
 * @param limits the highest passing values of some of those figures
 */
public record PhaseReport(
        String name,
        List<TrafficReport> traffic,
        ResourceUsage usage,
        long wrongCount,
        List<String> wrongExamples,
        Map<String, Long> sums,
        Map<String, Long> maxima,
        Map<String, Long> limits) {

    /** Returns whether no verdict was wrong, each traffic reached its passing share, and no limit was exceeded. */
    public boolean hasPassed() {
        return wrongCount == 0
                && traffic.stream().allMatch(report -> report.computeDecidedShare() >= report.passingShare())
                && limits.entrySet().stream()
                        .allMatch(limit -> collectFigures().getOrDefault(limit.getKey(), 0L) <= limit.getValue());
    }

    /** Returns the sums and the maxima. */
    public Map<String, Long> collectFigures() {
        return Merges.mergeMaps(sums, maxima, Long::max);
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
                Merges.mergeMaps(maxima, other.maxima, Long::max),
                limits);
    }
}
