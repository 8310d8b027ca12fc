package org.hopproof.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One measured interval.
 *
 * @param lostProcesses the processes that the user stops during the phase, with their machines
 * @param wrongExamples descriptions of the first wrong verdicts
 * @param sums figures of the scenario that add up over workers
 * @param maxima figures of the scenario for which the largest value of any worker counts
 * @param limits the highest passing values of some of those figures
 * @param decisionMicros a compressed histogram of the time from the schedule to the first decided verdict of each watched route
 * @param offeredMillis the time over which the updates were scheduled
 * @param hostLoads by the name of the host
 */
public record PhaseReport(
        String name,
        List<String> lostProcesses,
        List<TrafficReport> traffic,
        ResourceUsage usage,
        long wrongCount,
        List<String> wrongExamples,
        Map<String, Long> sums,
        Map<String, Long> maxima,
        Map<String, Long> limits,
        Map<String, Share> shares,
        byte[] decisionMicros,
        long offeredMillis,
        Map<String, HostLoad> hostLoads,
        List<MachineUsage> machines) {
    public static final String PROVER_SHARE = "questions_at_provers";

    public static final String START_DELAY = "start_delay_ms";
    static final String WARM_VERIFIERS = "warm_verifiers";
    private static final long MAX_START_DELAY_MILLIS = 50;

    /** Returns why the phase fails its run: a wrong verdict, or a measurement that does not count. */
    public List<String> findFailures() {
        List<String> failures = new ArrayList<>();
        if (wrongCount > 0) {
            failures.add(wrongCount + " results were wrong");
        }
        if (maxima.getOrDefault(START_DELAY, 0L) > MAX_START_DELAY_MILLIS) {
            failures.add("a load generator started " + maxima.get(START_DELAY) + " ms late; the limit is "
                    + MAX_START_DELAY_MILLIS + " ms");
        }
        if (sums.getOrDefault(WARM_VERIFIERS, 0L) > 0) {
            failures.add(sums.get(WARM_VERIFIERS) + " measured verifiers were not cold");
        }
        return failures;
    }

    /** Returns whether the phase did not fail, each traffic reached its passing share, and no limit was exceeded. */
    public boolean hasPassed() {
        return findFailures().isEmpty()
                && traffic.stream().allMatch(report -> report.computeDecidedShare() >= report.passingShare())
                && shares.values().stream().allMatch(Share::hasPassed)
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

    /** Returns the updates that had to be decided in time and were not. */
    public long countMisses() {
        return traffic.stream()
                .filter(part -> part.passingShare() > 0)
                .mapToLong(part -> part.offeredCount() - part.decidedInTimeCount())
                .sum();
    }

    public PhaseReport merge(PhaseReport other) {
        return new PhaseReport(
                name,
                lostProcesses,
                Merges.mergeLists(traffic, other.traffic, TrafficReport::name, TrafficReport::merge),
                usage.merge(other.usage),
                wrongCount + other.wrongCount,
                Stream.concat(wrongExamples.stream(), other.wrongExamples.stream())
                        .limit(VerdictChecker.MAX_EXAMPLE_COUNT)
                        .toList(),
                Merges.mergeMaps(sums, other.sums, Long::sum),
                Merges.mergeMaps(maxima, other.maxima, Long::max),
                limits,
                Merges.mergeMaps(shares, other.shares, Share::merge),
                TrafficReport.mergeHistograms(decisionMicros, other.decisionMicros),
                Math.max(offeredMillis, other.offeredMillis),
                Merges.mergeMaps(hostLoads, other.hostLoads, HostLoad::merge),
                Stream.concat(machines.stream(), other.machines.stream()).toList());
    }
}
