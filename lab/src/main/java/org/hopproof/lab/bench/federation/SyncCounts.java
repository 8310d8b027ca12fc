package org.hopproof.lab.bench.federation;

/**
 * What simulated hosts have seen during one phase. Bytes are those that hosts received, TLS included.
 *
 * @param maxAgeMillis the longest time from the sending of a host's successful sync to the end of its next
 * @param staleHostCount the hosts for which that time reached the limit of a verdict
 * @param wrongCount syncs that lacked the host's own acknowledged write, or returned another register than it wrote
 * @param laggingHostCount at the end of a run, the hosts that lack the log's head
 */
public record SyncCounts(
        long syncCount,
        long failedSyncCount,
        long writeCount,
        long failedWriteCount,
        long maxAgeMillis,
        long staleHostCount,
        long wrongCount,
        long laggingHostCount,
        long bytesFromRelays,
        long bytesFromReplicas,
        long directConnectionCount) {
    static final SyncCounts ZERO = new SyncCounts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    SyncCounts add(SyncCounts other) {
        return new SyncCounts(
                syncCount + other.syncCount,
                failedSyncCount + other.failedSyncCount,
                writeCount + other.writeCount,
                failedWriteCount + other.failedWriteCount,
                Math.max(maxAgeMillis, other.maxAgeMillis),
                staleHostCount + other.staleHostCount,
                wrongCount + other.wrongCount,
                laggingHostCount + other.laggingHostCount,
                bytesFromRelays + other.bytesFromRelays,
                bytesFromReplicas + other.bytesFromReplicas,
                directConnectionCount + other.directConnectionCount);
    }
}
