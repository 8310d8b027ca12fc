package org.hopproof.prover;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Directory;
import org.jspecify.annotations.Nullable;

/**
 * Says when a network commits again because the directory has outgrown its tree. The time is random and does not depend
 * on the policy, so the new epoch does not show who names a new ASN. All listings before it share that epoch.
 */
final class RecommitTimer {
    static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Keeps a federation at two such commits a second, which is 5.6 hours for 40,000 members. */
    static final long WINDOW_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(500);

    private @Nullable Long dueNanos;
    private long standbyDelayNanos;

    /** A standby is due only after the committer's latest possible time, so it takes over only from a dead one. */
    boolean isDue(@Nullable CommittedPolicy current, Round round, boolean isCommitter) {
        Directory directory = round.directory();
        if (current == null || current.getLeafCount() == directory.getSize()) {
            dueNanos = null;
            return false;
        }
        if (dueNanos == null) {
            long windowNanos = WINDOW_NANOS_PER_MEMBER * directory.getMemberCount();
            dueNanos = round.nowNanos()
                    + MIN_DELAY_NANOS
                    + ThreadLocalRandom.current().nextLong(windowNanos);
            standbyDelayNanos = 2 * (MIN_DELAY_NANOS + windowNanos);
        }
        return round.nowNanos() - dueNanos >= (isCommitter ? 0 : standbyDelayNanos);
    }

    /** Called for each new epoch, so that a directory that grows all the time does not cause one commit after another. */
    void reset() {
        dueNanos = null;
    }
}
