package org.hopproof.relay.bandwidth;

/** The number of hosts that have lately been in some state. It rises at once and falls over a few periods. One thread at a time changes it. */
final class HostCount {
    private static final float DECAY_PER_PERIOD = 0.75f;

    private float periodCount;
    private volatile float recentCount = 1;

    /** Returns at least 1. Thread-safe. */
    float getCount() {
        return recentCount;
    }

    /** Call it at most once in a period for each of a host's {@code linkCount} links. */
    void addLink(int linkCount) {
        periodCount += 1f / linkCount;
        recentCount = Math.max(recentCount, periodCount);
    }

    void endPeriod() {
        recentCount = Math.max(1, Math.max(periodCount, DECAY_PER_PERIOD * recentCount));
        periodCount = 0;
    }
}
