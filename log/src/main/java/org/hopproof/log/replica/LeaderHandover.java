package org.hopproof.log.replica;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Clock;

/**
 * Lets a leader with a disk fault give way. It stops sending requests for a while, so the others elect one of themselves
 * as after a crash, which needs no message that an earlier release lacks. It still votes and follows. Thread-safe.
 */
final class LeaderHandover {
    /** Covers the heartbeat timeout and three elections. */
    static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds the outages if the replica is elected again. */
    static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Clock clock;
    private volatile long startNanos;

    LeaderHandover(Clock clock) {
        this.clock = clock;
        startNanos = clock.getMonotonicNanos() - MIN_INTERVAL_NANOS;
    }

    boolean isAllowed() {
        return clock.getMonotonicNanos() - startNanos >= MIN_INTERVAL_NANOS;
    }

    /** Starts a handover, and returns true, if the followers without a fault are a majority of the voters by themselves. */
    boolean tryStart(Collection<ReplicaStatus> otherVoters, int voterCount) {
        long healthyCount = otherVoters.stream()
                .filter(status -> status.state() == ReplicaStatus.State.FOLLOWER
                        && status.detail().isEmpty())
                .count();
        if (2 * healthyCount <= voterCount) {
            return false;
        }
        startNanos = clock.getMonotonicNanos();
        return true;
    }

    boolean isSuppressed(RaftMessage message) {
        return (message instanceof AppendEntriesRequest
                        || message instanceof InstallSnapshotRequest
                        || message instanceof PreVoteRequest)
                && clock.getMonotonicNanos() - startNanos < SILENCE_NANOS;
    }
}
