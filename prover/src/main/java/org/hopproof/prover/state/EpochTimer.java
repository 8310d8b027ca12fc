package org.hopproof.prover.state;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.hopproof.net.Clock;
import org.hopproof.prover.state.proto.Keys;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * Times the epochs that no change asks for: the periodic one, and the one after a key rotation. Every host runs one with
 * its own random delays, so usually one host writes and the others find nothing to do. Not thread-safe.
 */
final class EpochTimer {
    /**
     * The time between a key rotation and the epoch that follows it: two of the longest mirror intervals. Peer claims
     * that were fetched while the two ends knew different keys do not open, and the new epoch replaces them.
     */
    static final long KEY_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    static final long MAX_ROTATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    static final long MAX_REFRESH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Clock clock;
    private final RandomGenerator random;
    private @Nullable NetworkState state;
    private long keysSeenNanos;
    private long epochSeenNanos;
    private @Nullable Long dueNanos;

    EpochTimer(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
    }

    /** {@code current} is the record that the directory agrees with, or null if there is none. */
    void observeRecord(@Nullable NetworkState current) {
        NetworkState previous = state;
        state = current;
        if (previous == null
                || current == null
                || previous.getCommitment().getEpoch()
                        != current.getCommitment().getEpoch()) {
            epochSeenNanos = clock.getMonotonicNanos();
            dueNanos = null;
        }
        Keys keys = current == null ? null : current.getKeys();
        if (previous == null || current == null || !previous.getKeys().equals(keys)) {
            keysSeenNanos = clock.getMonotonicNanos();
            dueNanos = null;
        }
    }

    boolean hasRotationPropagated() {
        return state != null && clock.getMonotonicNanos() - keysSeenNanos >= KEY_PROPAGATION_NANOS;
    }

    boolean isEpochDue() {
        if (state == null) {
            return false;
        }
        // A time twice as far away as any plan sets it comes from a clock that was ahead, or this clock is behind. So
        // it is
        // replaced only after the longest regular interval.
        long remainingMillis = state.getCommitment().getRefreshMillis() - clock.getWallMillis();
        boolean isRefreshDue = remainingMillis <= 0
                || (remainingMillis > 2 * EpochPlanner.MAX_REFRESH_MILLIS
                        && TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - epochSeenNanos)
                                >= EpochPlanner.MAX_REFRESH_MILLIS);
        if (!isRefreshDue && !state.getKeys().getIsEpochDue()) {
            dueNanos = null;
        } else if (dueNanos == null) {
            dueNanos = state.getKeys().getIsEpochDue()
                    ? keysSeenNanos + KEY_PROPAGATION_NANOS + random.nextLong(MAX_ROTATION_DELAY_NANOS)
                    : clock.getMonotonicNanos() + random.nextLong(MAX_REFRESH_DELAY_NANOS);
        }
        return dueNanos != null && clock.getMonotonicNanos() - dueNanos >= 0;
    }

    /** Lets other writes pass an epoch that is due but cannot be written now. */
    void postponeEpoch() {
        if (isEpochDue()) {
            dueNanos = clock.getMonotonicNanos() + KEY_PROPAGATION_NANOS;
        }
    }
}
