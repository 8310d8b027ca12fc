package org.hopproof.gateway.client;

import java.util.Arrays;

/**
 * Tells a host that is paused or cut off from one that is overloaded. Both leave requests overdue, but an overloaded one still
 * decides a good part of what it is sent. Refusals count for neither. Not thread-safe.
 */
final class StallDetector {
    /** Less than a request needs to become overdue, so that no result from before the stall counts. */
    private static final int WINDOW_TICKS = Repeater.OVERDUE_TICKS - 1;

    /** A host that is cut off still decides a few requests from its cache. */
    private static final int MAX_OVERDUE_PER_RESULT = 8;

    /** Until the repetitions of a stall have had their results. */
    private static final int RECENT_TICKS = Repeater.DEADLINE_TICKS - Repeater.OVERDUE_TICKS;

    private final int[] resultCounts = new int[WINDOW_TICKS];
    private int index;
    private int resultCount;

    /** The overdue requests of the last tick, and the failures before it. */
    private int overdueCount;

    private int failureCount;
    private int remainingRecentTicks;

    void recordConclusiveResult() {
        resultCounts[index]++;
        resultCount++;
    }

    /** Records an inconclusive result that is no refusal, of a request that is not overdue yet. It counts like an overdue one. */
    void recordFailure() {
        failureCount++;
    }

    void recordOverdueRequest() {
        overdueCount++;
    }

    /** Precedes the overdue requests of a tick. */
    void beginTick() {
        overdueCount = failureCount;
        failureCount = 0;
    }

    /** Follows the overdue requests of a tick. */
    void endTick() {
        remainingRecentTicks = isStalled() ? RECENT_TICKS : Math.max(0, remainingRecentTicks - 1);
        index = (index + 1) % WINDOW_TICKS;
        resultCount -= resultCounts[index];
        resultCounts[index] = 0;
    }

    boolean isStalled() {
        return (long) overdueCount * WINDOW_TICKS > (long) MAX_OVERDUE_PER_RESULT * resultCount;
    }

    boolean hasRecentStall() {
        return remainingRecentTicks > 0;
    }

    void clear() {
        Arrays.fill(resultCounts, 0);
        resultCount = 0;
        failureCount = 0;
        overdueCount = 0;
        remainingRecentTicks = 0;
    }
}
