package org.hopproof.lab.workload;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;

/** The results of a run and the causes of its misses, in intervals of 50 ms of their scheduled time. Not thread-safe. */
public final class MissTimeline {
    private static final int INTERVAL_MILLIS = 50;
    private static final int REPORTED_INTERVAL_MILLIS = 100;
    private static final Reason[] REASONS = Reason.values();

    /** An interval belongs to an outage if more than one in this many of its updates missed. */
    private static final int OUTAGE_DIVISOR = 10;

    private int[] resultCounts = new int[256];

    /** By interval, then by the ordinal of the reason. */
    private int[] missCounts = new int[resultCounts.length * REASONS.length];

    /** Returns the name of a miss with {@code reason}. A decided verdict can only be late. */
    private static String formatCause(Reason reason) {
        return reason == Reason.NONE || reason == Reason.ROUTE_LEAK ? "late" : Labels.format(reason);
    }

    void recordResult(long dueNanos, boolean isMiss, Reason reason) {
        int interval = (int) (dueNanos / (INTERVAL_MILLIS * 1_000_000L));
        if (interval >= resultCounts.length) {
            resize(2 * interval);
        }
        resultCounts[interval]++;
        missCounts[interval * REASONS.length + reason.ordinal()] += isMiss ? 1 : 0;
    }

    private void resize(int intervalCount) {
        resultCounts = Arrays.copyOf(resultCounts, intervalCount);
        missCounts = Arrays.copyOf(missCounts, intervalCount * REASONS.length);
    }

    void addTimeline(MissTimeline other) {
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
            long missCount = Arrays.stream(missCounts, interval * REASONS.length, (interval + 1) * REASONS.length)
                    .sum();
            if (OUTAGE_DIVISOR * missCount > resultCounts[interval]) {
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
