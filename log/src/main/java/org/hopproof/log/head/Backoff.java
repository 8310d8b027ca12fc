package org.hopproof.log.head;

import java.util.random.RandomGenerator;

/** A random delay that doubles with each failure in a row. It has no clock, and is not thread-safe. */
final class Backoff {
    private static final long MIN_DELAY_MILLIS = 1000;

    private long delayMillis;
    private long dueMillis;

    boolean hasFailed() {
        return delayMillis > 0;
    }

    boolean isDue(long nowMillis) {
        return !hasFailed() || nowMillis >= dueMillis;
    }

    void recordFailure(long nowMillis, long maxDelayMillis, RandomGenerator random) {
        delayMillis = Math.max(1, Math.min(maxDelayMillis, Math.max(MIN_DELAY_MILLIS, 2 * delayMillis)));
        dueMillis = nowMillis + random.nextLong(delayMillis / 2, delayMillis + 1);
    }

    void recordSuccess() {
        delayMillis = 0;
    }
}
