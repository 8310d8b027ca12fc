package org.hopproof.log.client;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a client's replica. Each client ranks the replicas in its own random order, so the clients of a failed replica
 * spread evenly over the others. A client returns to its first choice once that is ready again, so a restarted replica
 * gets its share back. It has no clock, and is not thread-safe.
 */
final class ReplicaSelector {
    /** The mean; each interval is random, so that a replica's clients do not all reconnect at once. */
    static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(40);

    private final RandomGenerator random;
    private final Comparator<HostRecord> order;
    private final Set<HostRecord> failedSinceSuccess = new HashSet<>();
    private @Nullable HostRecord selected;
    private long probeNanos;

    ReplicaSelector(RandomGenerator random) {
        this.random = random;
        long salt = random.nextLong();
        order = Comparator.comparingLong(replica -> HashCommon.murmurHash3(salt + replica.hashCode()));
    }

    HostRecord selectReplica(List<HostRecord> replicas) {
        if (selected == null || !replicas.contains(selected)) {
            selected = Collections.min(replicas, order);
        }
        return selected;
    }

    /**
     * Moves to the best replica that has not failed since the last success, unless an earlier failure has already moved
     * away from {@code failed}.
     */
    void recordFailure(HostRecord failed, List<HostRecord> replicas, long nowNanos) {
        if (failed.equals(selected)) {
            failedSinceSuccess.add(failed);
            if (failedSinceSuccess.containsAll(replicas)) {
                failedSinceSuccess.retainAll(Set.of(failed));
            }
            selected = replicas.stream()
                    .filter(replica -> !failedSinceSuccess.contains(replica))
                    .min(order)
                    .orElse(failed);
            scheduleProbe(nowNanos);
        }
    }

    void recordSuccess() {
        failedSinceSuccess.clear();
    }

    /** Returns the first choice if it is not in use and a probe of it is due. Pass it to {@link #recordReady} if it is ready. */
    @Nullable
    HostRecord takeDueProbe(List<HostRecord> replicas, long nowNanos) {
        HostRecord first = Collections.min(replicas, order);
        if (first.equals(selected)) {
            scheduleProbe(nowNanos);
        }
        if (nowNanos - probeNanos < 0) {
            return null;
        }
        scheduleProbe(nowNanos);
        return first;
    }

    void recordReady(HostRecord probed) {
        selected = probed;
    }

    private void scheduleProbe(long nowNanos) {
        probeNanos = nowNanos + random.nextLong(PROBE_INTERVAL_NANOS / 2, 3 * PROBE_INTERVAL_NANOS / 2);
    }
}
