package org.hopproof.daemon.stream;

/**
 * The server's limits, as docs/reference/protocol.md states them. Tests use smaller ones.
 *
 * @param maxConnectionCount connections on which a session has been opened
 * @param maxUnauthenticatedCount connections on which no session has been opened yet
 * @param authenticationSeconds time for a connection to open its first session
 * @param maxDeniedCount denied OPEN frames for each connection
 * @param maxSessionCount sessions of all connections; one that is spread counts once for each partition
 * @param maxBufferBytes buffers of all connections; see {@link BufferBudget}
 * @param stallSeconds time for which a connection may read none of its results before it is closed
 */
record StreamLimits(
        int maxConnectionCount,
        int maxUnauthenticatedCount,
        int authenticationSeconds,
        int maxDeniedCount,
        int maxSessionCount,
        long maxBufferBytes,
        int stallSeconds) {
    static final StreamLimits DEFAULT = ofHeap(Runtime.getRuntime().maxMemory());

    /** Buffers, TLS state and sessions each get at most an eighth of {@code heapBytes}. */
    private static StreamLimits ofHeap(long heapBytes) {
        long shareBytes = heapBytes / 8;
        int connectionCount = (int) Math.min(4096, shareBytes / (128 << 10));
        int sessionCount = (int) Math.min(1_000_000, shareBytes / 1024);
        return new StreamLimits(
                connectionCount, Math.min(256, connectionCount / 2), 10, 16, sessionCount, shareBytes, 30);
    }
}
