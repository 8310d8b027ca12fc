package org.hopproof.lab.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.cluster.StallLog.Interval;

/** The stalls of some processes, in the order of their starts. Time in which several were stalled counts once. */
public record Stalls(List<Interval> intervals) {
    public Stalls {
        intervals = intervals.stream()
                .sorted(Comparator.comparingLong(Interval::startNanos))
                .toList();
    }

    /** Returns the stalled time within {@code interval}. */
    public long sumMillis(Interval interval) {
        long sumNanos = 0;
        long countedUntilNanos = interval.startNanos();
        for (Interval stall : intervals) {
            long endNanos = Math.min(stall.endNanos(), interval.endNanos());
            sumNanos += Math.max(0, endNanos - Math.max(stall.startNanos(), countedUntilNanos));
            countedUntilNanos = Math.max(countedUntilNanos, endNanos);
        }
        return TimeUnit.NANOSECONDS.toMillis(sumNanos);
    }

    /**
     * Returns whether the stalls can have caused a timeout of {@code timeoutMillis} that expired within {@code expiry}. That
     * takes half of the timeout within {@code windowMillis}, so short delays throughout a long interval do not add up.
     */
    public boolean explainsTimeout(Interval expiry, long timeoutMillis, long windowMillis) {
        long windowNanos = TimeUnit.MILLISECONDS.toNanos(windowMillis);
        long earliestNanos = expiry.startNanos() - windowNanos;
        return intervals.stream()
                .filter(stall -> stall.endNanos() > earliestNanos && stall.startNanos() < expiry.endNanos())
                .mapToLong(stall -> Math.max(stall.startNanos(), earliestNanos))
                .mapToObj(startNanos -> new Interval(startNanos, Math.min(startNanos + windowNanos, expiry.endNanos())))
                .anyMatch(window -> sumMillis(window) >= timeoutMillis / 2);
    }
}
