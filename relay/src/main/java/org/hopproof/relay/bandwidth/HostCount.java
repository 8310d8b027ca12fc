package org.hopproof.relay.bandwidth;

/**
 * The number of hosts that have lately been in some state, of which each of a host's links is an equal part. It rises at
 * once and falls over a few periods. Thread-safe.
 */
final class HostCount {
    private static final float DECAY_PER_PERIOD = 0.75f;
    private static final int PARTS_PER_HOST = 1 << 16;

    private long partCount;
    private volatile float recentCount = 1;

    /** Returns at least 1. */
    float getCount() {
        return recentCount;
    }

    /** Follows each time that one of a host's {@code linkCount} links enters or leaves the state. */
    synchronized void updateLink(boolean hasEntered, int linkCount) {
        partCount += (hasEntered ? PARTS_PER_HOST : -PARTS_PER_HOST) / linkCount;
        recentCount = Math.max(recentCount, (float) partCount / PARTS_PER_HOST);
    }

    synchronized void endPeriod() {
        recentCount = Math.max(1, Math.max((float) partCount / PARTS_PER_HOST, DECAY_PER_PERIOD * recentCount));
    }
}
