package org.hopproof.net;

/**
 * The time that a client adds to its timeouts while its servers may be busy: after its own start, which may be that of all clients,
 * and after a late reply. A client that left a busy server would add the cost of new connections to the load. The margin decreases
 * linearly. It has no clock, and is not thread-safe.
 */
public final class TimeoutMargin {
    /** A margin of 1 s lasts this many seconds. */
    private static final int DECAY_DIVISOR = 10;

    /** A shorter delay is no sign of load. */
    private static final long USUAL_DELAY_MILLIS = 500;

    private static final int DELAY_FACTOR = 4;

    private long maxMillis;
    private long endMillis;

    /** Begins at {@code maxMillis}. */
    public TimeoutMargin(long nowMillis, long maxMillis) {
        this.maxMillis = maxMillis;
        endMillis = nowMillis + DECAY_DIVISOR * maxMillis;
    }

    public void setMaxMillis(long newMaxMillis) {
        maxMillis = newMaxMillis;
    }

    /** Follows a reply, or a timeout, after {@code delayMillis}. */
    public void recordDelay(long nowMillis, long delayMillis) {
        long marginMillis = Math.min(maxMillis, DELAY_FACTOR * (delayMillis - USUAL_DELAY_MILLIS));
        endMillis = Math.max(endMillis, nowMillis + DECAY_DIVISOR * marginMillis);
    }

    public long getMillis(long nowMillis) {
        return Math.max(0, Math.min(maxMillis, (endMillis - nowMillis) / DECAY_DIVISOR));
    }
}
