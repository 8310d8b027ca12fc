package org.hopproof.lab.workload;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The results of a run and the misses among them, in intervals of 50 ms of their scheduled time. Not thread-safe. */
public final class MissTimeline {
    private static final int INTERVAL_MILLIS = 50;
    private static final int INTERVALS_PER_SECOND = 1000 / INTERVAL_MILLIS;

    /** An interval belongs to an outage if more than one in this many of its updates missed. */
    private static final int OUTAGE_DIVISOR = 10;

    private int[] resultCounts = new int[256];
    private int[] missCounts = new int[256];

    void recordResult(long dueNanos, boolean isMiss) {
        int interval = (int) (dueNanos / (INTERVAL_MILLIS * 1_000_000L));
        if (interval >= resultCounts.length) {
            resize(2 * interval);
        }
        resultCounts[interval]++;
        missCounts[interval] += isMiss ? 1 : 0;
    }

    private void resize(int intervalCount) {
        resultCounts = Arrays.copyOf(resultCounts, intervalCount);
        missCounts = Arrays.copyOf(missCounts, intervalCount);
    }

    void addTimeline(MissTimeline other) {
        resize(Math.max(resultCounts.length, other.resultCounts.length));
        for (int interval = 0; interval < other.resultCounts.length; interval++) {
            resultCounts[interval] += other.resultCounts[interval];
            missCounts[interval] += other.missCounts[interval];
        }
    }

    /** Returns the longest span in which over 10% of each interval's updates missed. An empty interval ends none. */
    public long computeLongestOutageMillis() {
        int longestCount = 0;
        int firstInterval = -1;
        for (int interval = 0; interval < resultCounts.length; interval++) {
            if ((long) OUTAGE_DIVISOR * missCounts[interval] > resultCounts[interval]) {
                firstInterval = firstInterval < 0 ? interval : firstInterval;
                longestCount = Math.max(longestCount, interval + 1 - firstInterval);
            } else if (resultCounts[interval] > 0) {
                firstInterval = -1;
            }
        }
        return (long) longestCount * INTERVAL_MILLIS;
    }

    /** Returns the misses of each second that has any, by the decimal number of the second. */
    public Map<String, Long> countMissesBySecond() {
        Map<String, Long> counts = new LinkedHashMap<>();
        for (int interval = 0; interval < missCounts.length; interval++) {
            if (missCounts[interval] > 0) {
                counts.merge(String.valueOf(interval / INTERVALS_PER_SECOND), (long) missCounts[interval], Long::sum);
            }
        }
        return counts;
    }
}
