package org.hopproof.lab.workload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;

/** The results of a run and the causes of its misses, in intervals of 50 ms of their scheduled time. Not thread-safe. */
public final class MissTimeline {
    private static final int INTERVAL_MILLIS = 50;
    private static final int REPORTED_INTERVAL_MILLIS = 100;
    private static final Reason[] REASONS = Reason.values();

    /** Stands for every decided verdict, which can only be late. A refusal without a reason is that of a replaced route. */
    private static final Reason LATE = Reason.ROUTE_LEAK;

    /** An interval belongs to an outage if more than one in this many of its updates missed. */
    private static final int OUTAGE_DIVISOR = 10;

    /** An update's deadline lies within this many intervals from the start of its own. */
    private static final int DEADLINE_INTERVAL_COUNT = 5;

    /** Half of the deadline. */
    private static final int MIN_STALL_MILLIS = 100;

    /** The milliseconds, from the start of the run, in which the load generator itself did not run. */
    private final BitSet stalledMillis = new BitSet();

    private int[] resultCounts = new int[256];

    /** By interval, then by the ordinal of the reason. */
    private int[] missCounts = new int[resultCounts.length * REASONS.length];

    private static String formatCause(Reason reason) {
        return reason == LATE ? "late" : reason == Reason.NONE ? "replaced" : Labels.format(reason);
    }

    void recordResult(long dueNanos, boolean isMiss, Result result) {
        Reason reason = result.verdict.isDecided() ? LATE : result.reason;
        int interval = (int) (dueNanos / (INTERVAL_MILLIS * 1_000_000L));
        if (interval >= resultCounts.length) {
            resize(2 * interval);
        }
        resultCounts[interval]++;
        missCounts[interval * REASONS.length + reason.ordinal()] += isMiss ? 1 : 0;
    }

    void recordStall(long startNanos, long endNanos) {
        stalledMillis.set((int) (startNanos / 1_000_000), (int) (endNanos / 1_000_000));
    }

    /** Returns the misses of the intervals after whose start the load generator lost at least half of a deadline. */
    public long countMissesInStalls() {
        return IntStream.range(0, resultCounts.length)
                .filter(interval -> stalledMillis
                                .get(interval * INTERVAL_MILLIS, (interval + DEADLINE_INTERVAL_COUNT) * INTERVAL_MILLIS)
                                .cardinality()
                        >= MIN_STALL_MILLIS)
                .mapToLong(this::countMisses)
                .sum();
    }

    private long countMisses(int interval) {
        return Arrays.stream(missCounts, interval * REASONS.length, (interval + 1) * REASONS.length)
                .sum();
    }

    private void resize(int intervalCount) {
        resultCounts = Arrays.copyOf(resultCounts, intervalCount);
        missCounts = Arrays.copyOf(missCounts, intervalCount * REASONS.length);
    }

    void addTimeline(MissTimeline other) {
        stalledMillis.or(other.stalledMillis);
        resize(Math.max(resultCounts.length, other.resultCounts.length));
        for (int interval = 0; interval < other.resultCounts.length; interval++) {
            resultCounts[interval] += other.resultCounts[interval];
        }
        for (int index = 0; index < other.missCounts.length; index++) {
            missCounts[index] += other.missCounts[index];
        }
    }

    /** Returns the longest span in which over 10% of each interval's updates missed. An empty interval ends none. */
    public long computeLongestOutageMillis() {
        int longestCount = 0;
        int firstInterval = -1;
        for (int interval = 0; interval < resultCounts.length; interval++) {
            if (OUTAGE_DIVISOR * countMisses(interval) > resultCounts[interval]) {
                firstInterval = firstInterval < 0 ? interval : firstInterval;
                longestCount = Math.max(longestCount, interval + 1 - firstInterval);
            } else if (resultCounts[interval] > 0) {
                firstInterval = -1;
            }
        }
        return (long) longestCount * INTERVAL_MILLIS;
    }

    /** Returns the misses by cause for each 100 ms that has any, by the start of that interval in milliseconds. */
    public SortedMap<Integer, Map<String, Long>> countMissesByTime() {
        SortedMap<Integer, Map<String, Long>> counts = new TreeMap<>();
        for (int index = 0; index < missCounts.length; index++) {
            if (missCounts[index] > 0) {
                int millis = index / REASONS.length * INTERVAL_MILLIS;
                counts.computeIfAbsent(millis - millis % REPORTED_INTERVAL_MILLIS, unused -> new TreeMap<>())
                        .merge(formatCause(REASONS[index % REASONS.length]), (long) missCounts[index], Long::sum);
            }
        }
        return counts;
    }
}
