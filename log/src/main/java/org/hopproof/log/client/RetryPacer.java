package org.hopproof.log.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Spaces a client's attempts while no replica serves it, so that a large federation does not bury returning replicas in
 * handshakes. The pause grows with the length of the outage, up to a limit that grows with the number of hosts. It has no
 * clock, and is not thread-safe.
 */
final class RetryPacer {
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** All hosts together then make at most about 25,000 attempts a second. */
    private static final long PAUSE_NANOS_PER_HOST = 50_000;

    /** A client notices the end of an outage at most this part of its length late. */
    private static final int OUTAGE_DIVISOR = 8;

    private final RandomGenerator random;

    /** Before its first sync, a client must assume a large federation. */
    private long maxPauseNanos = MAX_PAUSE_NANOS;

    private boolean isFailing;
    private long firstFailureNanos;
    private long dueNanos;

    RetryPacer(RandomGenerator random) {
        this.random = random;
    }

    void setHostCount(int hostCount) {
        maxPauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_NANOS_PER_HOST * hostCount);
    }

    void recordSuccess() {
        isFailing = false;
    }

    /** Failures that are far apart, as of a host that connects only to write, are no outage. */
    void recordFailure(long nowNanos) {
        if (!isFailing || nowNanos - dueNanos > 2 * MAX_PAUSE_NANOS) {
            isFailing = true;
            firstFailureNanos = nowNanos;
        }
        long pauseNanos = Math.min(maxPauseNanos, (nowNanos - firstFailureNanos) / OUTAGE_DIVISOR);
        dueNanos = nowNanos + random.nextLong(pauseNanos / 2, pauseNanos + 1);
    }

    /** Returns 0 if an attempt may be sent now. */
    long getWaitNanos(long nowNanos) {
        return isFailing ? Math.max(0, dueNanos - nowNanos) : 0;
    }
}
