package org.hopproof.daemon.stream;

import io.netty.channel.EventLoop;
import java.util.IdentityHashMap;
import java.util.List;
import org.hopproof.verifier.Verifier;

/** Counts the sessions of all connections, and decides which are spread over several event loops. Thread-safe. */
final class SessionRegistry {
    private final int maxSessionCount;
    private final IdentityHashMap<Verifier, Integer> sessionCounts = new IdentityHashMap<>();
    private final CredentialShares shares = new CredentialShares("sessions");

    /** The partitions of all sessions beyond their first. */
    private int extraPartitionCount;

    SessionRegistry(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
    }

    /** Counts a session of one partition. Returns false at the limit. */
    synchronized boolean addSession(Verifier verifier, String credential, FlowControl connection) {
        if (!shares.tryAcquire(credential, connection, maxSessionCount - extraPartitionCount)) {
            return false;
        }
        sessionCounts.merge(verifier, 1, Integer::sum);
        return true;
    }

    /**
     * Returns the event loops for a session of {@code verifier}, and counts its further partitions. Once there are more
     * connected networks than loops, they fill the loops by themselves, and each keeps its data on one core.
     */
    synchronized List<EventLoop> assignEventLoops(Verifier verifier) {
        List<EventLoop> loops = verifier.getEventLoops();
        int partitionCount = shares.getTotalCount() + extraPartitionCount;
        if (sessionCounts.size() > loops.size() || partitionCount + loops.size() - 1 > maxSessionCount) {
            return loops.subList(0, 1);
        }
        extraPartitionCount += loops.size() - 1;
        return loops;
    }

    synchronized void removeSession(
            Verifier verifier, String credential, FlowControl connection, int sessionPartitionCount) {
        shares.release(credential, connection, 1);
        extraPartitionCount -= sessionPartitionCount - 1;
        sessionCounts.computeIfPresent(verifier, (key, count) -> count == 1 ? null : count - 1);
    }
}
