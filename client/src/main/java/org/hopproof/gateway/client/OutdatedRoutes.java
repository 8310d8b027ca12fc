package org.hopproof.gateway.client;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The routes of one session whose latest announcement the client has answered itself. The node keeps the frames of a route in
 * order, so all that precede its result for that announcement are about an earlier path. Not thread-safe.
 */
final class OutdatedRoutes {
    /** The announcement is deferred or refused, so no frame is current before a further one has been sent. */
    private static final long UNSENT = Long.MAX_VALUE;

    private static final long ABSENT = Long.MIN_VALUE;

    /** By route id, the request whose result is the first current frame. */
    private final Long2LongOpenHashMap requestIds = new Long2LongOpenHashMap(0);

    OutdatedRoutes() {
        requestIds.defaultReturnValue(ABSENT);
    }

    void recordUnsentAnnouncement(long routeId) {
        requestIds.put(routeId, UNSENT);
    }

    void recordSentAnnouncement(long routeId, int requestId) {
        if (!requestIds.isEmpty() && requestIds.get(routeId) == UNSENT) {
            requestIds.put(routeId, requestId);
        }
    }

    void recordTimeout(long routeId, int requestId) {
        long firstId = requestIds.get(routeId);
        if (firstId == ABSENT || (firstId != UNSENT && requestId - (int) firstId > 0)) {
            requestIds.put(routeId, requestId);
        }
    }

    /** Returns whether a change of {@code routeId} describes its latest announcement that has had a result. */
    boolean acceptsChange(long routeId) {
        return requestIds.isEmpty() || !requestIds.containsKey(routeId);
    }

    /** Like {@link #acceptsChange}, for the node's result of {@code requestId}, which may make the route current again. */
    boolean acceptResult(long routeId, int requestId) {
        long firstId = requestIds.isEmpty() ? ABSENT : requestIds.get(routeId);
        if (firstId == ABSENT) {
            return true;
        }
        if (firstId == UNSENT || requestId - (int) firstId < 0) {
            return false;
        }
        requestIds.remove(routeId);
        return true;
    }
}
