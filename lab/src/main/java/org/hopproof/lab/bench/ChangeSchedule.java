package org.hopproof.lab.bench;

import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one network, one a second, that alternate between two policies and end with {@code changed}. Every
 * worker derives the epochs and times from it, without hearing from the worker that submits the changes. Ages count
 * from the scheduled submission, which precedes the acknowledgement.
 *
 * <p>Thread-safe.
 */
final class ChangeSchedule {
    static final int FIRST_CHANGE_SECONDS = 2;
    static final int MAX_STALE_SECONDS = 30;

    final Policy initial;
    final Policy changed;
    final int changeCount;
    private final int initialEpoch;
    private volatile boolean isStarted;
    private volatile long startNanos;

    /** {@code changeCount} must be odd. */
    ChangeSchedule(Policy initial, Policy changed, int initialEpoch, int changeCount) {
        this.initial = initial;
        this.changed = changed;
        this.initialEpoch = initialEpoch;
        this.changeCount = changeCount;
    }

    void start(long phaseStartNanos) {
        startNanos = phaseStartNanos;
        isStarted = true;
    }

    /** Returns the epoch that change number {@code changeIndex}, counted from 0, creates. */
    int getEpoch(int changeIndex) {
        return initialEpoch + 1 + changeIndex;
    }

    long getChangeNanos(int changeIndex) {
        return startNanos + TimeUnit.SECONDS.toNanos((long) FIRST_CHANGE_SECONDS + changeIndex);
    }

    /** Returns the policy of {@code epoch}, or null if that epoch is before the run or not scheduled yet. */
    @Nullable
    Policy findPolicy(int epoch) {
        int appliedCount = epoch - initialEpoch;
        if (appliedCount == 0) {
            return initial;
        }
        if (appliedCount < 0 || appliedCount > changeCount || !isStarted) {
            return null;
        }
        return appliedCount % 2 == 0 ? initial : changed;
    }

    /** Returns whether {@code epoch} was superseded more than {@link #MAX_STALE_SECONDS} before {@code nowNanos}. */
    boolean isStale(int epoch, long nowNanos) {
        int supersedingIndex = epoch - initialEpoch;
        return isStarted
                && supersedingIndex < changeCount
                && nowNanos - getChangeNanos(supersedingIndex) > TimeUnit.SECONDS.toNanos(MAX_STALE_SECONDS);
    }
}
