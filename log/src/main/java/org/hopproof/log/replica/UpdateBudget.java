package org.hopproof.log.replica;

import org.hopproof.net.Clock;
import org.hopproof.net.RateLimiter;

/**
 * Bounds the blocks and snapshots that a replica sends to all hosts together that could get them from a relay. In a general start
 * every host writes, and its sync after that would bring it all others' writes. Thread-safe.
 */
final class UpdateBudget {
    /** A read through a relay would cost the replica about as much. */
    private static final int FREE_LENGTH = 4 << 10;

    private static final int KIB_PER_SECOND = 8 << 10;

    /** The first start of a few hosts needs no relay. */
    private static final int BURST_KIB = 64 << 10;

    private final RateLimiter limiter;

    UpdateBudget(Clock clock) {
        limiter = new RateLimiter(clock::getMonotonicNanos, KIB_PER_SECOND, BURST_KIB);
    }

    /** Returns whether an update of {@code length} bytes may be sent, and charges it. */
    synchronized boolean admitUpdate(int length) {
        if (length <= FREE_LENGTH) {
            return true;
        }
        if (limiter.isExhausted(0)) {
            return false;
        }
        limiter.takeTokens(0, length >> 10);
        return true;
    }
}
