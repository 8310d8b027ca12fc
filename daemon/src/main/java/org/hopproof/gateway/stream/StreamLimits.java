package org.hopproof.gateway.stream;

/**
 * The server's limits, as docs/protocol.md states them. Tests use smaller ones.
 *
 * @param maxUnauthenticatedCount connections on which no session has been opened yet
 * @param authenticationSeconds time for a connection to open its first session
 * @param maxDeniedCount denied OPEN frames for each connection
 * @param maxQueuedRequestBytes undecoded requests for each connection, above which the server stops reading
 * @param maxUnsentBytes unsent results for each connection, above which it is closed
 * @param stallSeconds time for which a connection may leave results unread before it is closed
 */
record StreamLimits(
        int maxConnectionCount,
        int maxUnauthenticatedCount,
        int authenticationSeconds,
        int maxDeniedCount,
        int maxSessionCount,
        int maxQueuedRequestBytes,
        int maxUnsentBytes,
        int stallSeconds) {
    static final StreamLimits DEFAULT = new StreamLimits(4096, 256, 10, 16, 100_000, 32 << 20, 128 << 20, 30);
}
