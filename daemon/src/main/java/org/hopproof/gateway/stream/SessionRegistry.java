package org.hopproof.gateway.stream;

/** Counts the sessions of all connections, and decides which are spread over several event loops. Thread-safe. */
final class SessionRegistry {
    private final int maxSessionCount;
    private final Reference2IntOpenHashMap<Verifier> sessionCounts = new Reference2IntOpenHashMap<>();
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
        sessionCounts.addTo(verifier, 1);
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
        if (sessionCounts.addTo(verifier, -1) == 1) {
            sessionCounts.removeInt(verifier);
        }
    }
}
