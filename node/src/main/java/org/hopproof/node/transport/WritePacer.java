package org.hopproof.node.transport;

import java.util.concurrent.TimeUnit;

/**
 * When a connection writes its next batch of questions. The answers come in the same batches. Not thread-safe.
 *
 * <p>TCP's congestion window counts packets, however small, and starts at 10. A long link that wrote on every poll
 * would fill it and then stall for most of a round trip, so it writes at most {@link #WRITES_PER_ROUND_TRIP} times in
 * one. On a large mesh each question is a packet of its own, so a busy event loop writes all its links together, once
 * in a batch period. A link that is quiet, on a loop that is not busy, never waits. See journal/questioning.md and
 * journal/scale.md.
 */
final class WritePacer {
    static final int WRITES_PER_ROUND_TRIP = 8;
    static final int MAX_DELAY_MILLIS = 16;
    static final int BUSY_QUESTIONS_PER_SECOND = 2_500;

    /** A busy loop then makes at most 4,000 writes a second on up to 64 links. */
    private static final int HOSTS_PER_PERIOD_MILLI = 4;

    /** With fewer hosts, the event loop's poll interval already forms batches. */
    private static final int MIN_BATCHING_HOST_COUNT = 16;

    private long lastWriteNanos;

    WritePacer(long nowNanos) {
        lastWriteNanos = nowNanos;
    }

    /** Returns the period in which an event loop should write each link once, or 0 for none. */
    static int computeBatchPeriodMillis(int questionsPerSecond, int hostCount) {
        return questionsPerSecond < BUSY_QUESTIONS_PER_SECOND || hostCount < MIN_BATCHING_HOST_COUNT
                ? 0
                : Math.min(MAX_DELAY_MILLIS, hostCount / HOSTS_PER_PERIOD_MILLI);
    }

    /** Reserves the next write, and returns the time until it. */
    long reserveDelayNanos(long nowNanos, int roundTripMillis, int batchPeriodMillis) {
        int spacingMillis = Math.min(MAX_DELAY_MILLIS, roundTripMillis / WRITES_PER_ROUND_TRIP);
        long delayNanos;
        if (batchPeriodMillis > spacingMillis) {
            long periodNanos = TimeUnit.MILLISECONDS.toNanos(batchPeriodMillis);
            delayNanos = periodNanos - Math.floorMod(nowNanos, periodNanos);
        } else {
            delayNanos = Math.max(0, lastWriteNanos + TimeUnit.MILLISECONDS.toNanos(spacingMillis) - nowNanos);
        }
        lastWriteNanos = nowNanos + delayNanos;
        return delayNanos;
    }
}
