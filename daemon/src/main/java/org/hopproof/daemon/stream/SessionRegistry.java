package org.hopproof.daemon.stream;

import io.netty.channel.EventLoop;
import java.util.IdentityHashMap;
import java.util.List;
import org.hopproof.verifier.Verifier;

/** Counts the sessions of all connections, and decides which are spread over several event loops. Thread-safe. */
final class SessionRegistry {
    private final int maxSessionCount;
    private final IdentityHashMap<Verifier, Integer> sessionCounts = new IdentityHashMap<>();
    private int partitionCount;

    SessionRegistry(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
    }

    /** Counts a session of one partition. Returns false at the limit. */
    synchronized boolean addSession(Verifier verifier) {
        if (partitionCount >= maxSessionCount) {
            return false;
        }
        partitionCount++;
        sessionCounts.merge(verifier, 1, Integer::sum);
        return true;
    }

    /**
     * Returns the event loops for a session of {@code verifier}, and counts its further partitions. Once there are more
     * connected networks than loops, they fill the loops by themselves, and each keeps its data on one core.
     */
    synchronized List<EventLoop> assignEventLoops(Verifier verifier) {
        List<EventLoop> loops = verifier.getEventLoops();
        if (sessionCounts.size() > loops.size() || partitionCount + loops.size() - 1 > maxSessionCount) {
            return loops.subList(0, 1);
        }
        partitionCount += loops.size() - 1;
        return loops;
    }

    synchronized void removeSession(Verifier verifier, int sessionPartitionCount) {
        partitionCount -= sessionPartitionCount;
        sessionCounts.computeIfPresent(verifier, (key, count) -> count == 1 ? null : count - 1);
    }
}
