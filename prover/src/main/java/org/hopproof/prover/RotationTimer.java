package org.hopproof.prover;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.NetworkKeys;
import org.jspecify.annotations.Nullable;

/** Times the steps of an unfinished key rotation. It runs on every host, so that a takeover does not restart it. */
final class RotationTimer {
    /**
     * The time between a key rotation and the commit that follows it: two of the longest mirror intervals. Peer claims
     * that were fetched while the two ends knew different keys do not open, and the new epoch replaces them.
     */
    static final long KEY_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private byte @Nullable [] signingKey;
    private long loggedNanos;
    private int lastPropagationEpoch;
    private @Nullable Long committerDownNanos;

    /** {@code loggedNextKeys} is null unless the log holds the keys of an unfinished rotation. */
    void observeKeys(@Nullable NetworkKeys loggedNextKeys, int lastEpoch, Round round) {
        byte[] key = loggedNextKeys == null ? null : loggedNextKeys.getSigningKey();
        if (!Arrays.equals(key, signingKey)) {
            signingKey = key;
            loggedNanos = round.nowNanos();
        }
        if (isPropagating(round)) {
            lastPropagationEpoch = lastEpoch;
        }
    }

    boolean isPropagating(Round round) {
        return round.nowNanos() - loggedNanos < KEY_PROPAGATION_NANOS;
    }

    /** Returns whether {@code epoch} was committed after the new keys had reached every mirror. */
    boolean isAfterPropagation(int epoch) {
        return epoch > lastPropagationEpoch;
    }

    /** Returns whether a standby must take over, because {@code isStalled} has held for twice the propagation time. */
    boolean isTakeoverDue(boolean isStalled, Round round) {
        committerDownNanos = isStalled ? Objects.requireNonNullElse(committerDownNanos, round.nowNanos()) : null;
        boolean isDue =
                committerDownNanos != null && round.nowNanos() - committerDownNanos >= 2 * KEY_PROPAGATION_NANOS;
        committerDownNanos = isDue ? null : committerDownNanos;
        return isDue;
    }
}
