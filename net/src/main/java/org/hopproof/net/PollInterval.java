package org.hopproof.net;

/**
 * The least time between the starts of two polls of an event loop. It rises with the share of the time for which the loop has
 * lately been busy. A longer interval makes larger batches, which lower that share, so the interval settles by itself: an idle
 * loop responds at once, and a busy one spends little on system calls and wake-ups. See journal/pacing.md. Not thread-safe.
 */
final class PollInterval {
    /** The interval of a loop that is always busy. */
    static final long MAX_NANOS = 8_000_000;

    /** Below this share, a pause joins too few events to pay for its own wake-up. */
    private static final double MIN_BUSY_SHARE = 0.15;

    /** The time constant of {@link #busyShare}. One pass of the longest interval moves it by a fifth. */
    private static final long AVERAGING_NANOS = 32_000_000;

    private double busyShare;

    /** Records that the loop was busy for {@code busyNanos} of the {@code elapsedNanos} since the last call. */
    void recordPass(long busyNanos, long elapsedNanos) {
        busyShare = (busyShare * AVERAGING_NANOS + busyNanos) / (AVERAGING_NANOS + elapsedNanos);
    }

    long getNanos() {
        return (long) (MAX_NANOS * Math.max(0, busyShare - MIN_BUSY_SHARE) / (1 - MIN_BUSY_SHARE));
    }
}
