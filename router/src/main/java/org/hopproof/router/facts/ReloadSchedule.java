package org.hopproof.router.facts;

import java.time.Duration;

/**
 * Decides when a router whose routes differ from its filter gets that filter again. A reload makes a router check all its
 * routes, so one that is still applying the filter gets none, and a mismatch that no reload repairs gets ever fewer. Not
 * thread-safe.
 */
public final class ReloadSchedule {
    private static final Duration MIN_DELAY = Duration.ofSeconds(10);
    private static final Duration MAX_DELAY = Duration.ofMinutes(15);

    /** The mismatches at {@link #startNanos}; 0 if no delay is running. */
    private int startCount;

    private long startNanos;

    /** The mismatches that the last reloads have not repaired; 0 once the router has matched. */
    private int reloadedCount;

    private long backoffNanos = MIN_DELAY.toNanos();

    /** The delay for more mismatches than {@link #reloadedCount}. It has its own back-off, since a leak can grow for hours. */
    private long growthBackoffNanos = MIN_DELAY.toNanos();

    /** Takes each observation of the router. The caller must reload if it returns true. */
    public boolean isReloadDue(int mismatchCount, long nowNanos) {
        if (mismatchCount == 0) {
            startCount = 0;
            reloadedCount = 0;
            growthBackoffNanos = MIN_DELAY.toNanos();
            return false;
        }
        // A smaller decline may only be that of withdrawn routes.
        if (startCount == 0 || mismatchCount <= 0.9 * startCount) {
            startCount = mismatchCount;
            startNanos = nowNanos;
        }
        long delayNanos = getDelayNanos(mismatchCount);
        if (nowNanos - startNanos < delayNanos) {
            return false;
        }
        backoffNanos = Math.min(2 * delayNanos, MAX_DELAY.toNanos());
        if (mismatchCount > reloadedCount) {
            growthBackoffNanos = Math.min(2 * growthBackoffNanos, MAX_DELAY.toNanos());
        }
        // A count that only fluctuates must not end the back-off again and again.
        reloadedCount = mismatchCount >= reloadedCount / 2 ? Math.max(mismatchCount, reloadedCount) : mismatchCount;
        startCount = 0;
        return true;
    }

    /** A mismatch that no reload repairs must not delay the repair of further ones. A count can double only a few times. */
    private long getDelayNanos(int mismatchCount) {
        if (mismatchCount / 2 >= reloadedCount) {
            return MIN_DELAY.toNanos();
        }
        return mismatchCount > reloadedCount ? growthBackoffNanos : backoffNanos;
    }

    /** The time that a load takes is no part of a delay. */
    public void postponeReload(long durationNanos) {
        startNanos += durationNanos;
    }
}
