package org.hopproof.daemon.stream;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * By route id, the request ids of one session's announcements that have no result yet. Not thread-safe.
 *
 * <p>Most ids ascend, and most results follow in the same order at the end of the verifier's batch. Those pass through a
 * short list. Only an announcement that another has overtaken enters the hash table.
 */
final class PendingAnnounces {
    static final long NO_REQUEST = -1;

    /** Two of the verifier's batches. */
    private static final int MAX_LIST_SIZE = 64;

    private final Long2LongOpenHashMap overtaken = new Long2LongOpenHashMap();

    /** From {@link #start} to {@link #end}, pairs of a route id and its request id, by ascending route id. */
    private long[] list = new long[4];

    private int start;
    private int end;
    private long maxRouteId = -1;

    PendingAnnounces() {
        overtaken.defaultReturnValue(NO_REQUEST);
    }

    /** Returns false if {@code routeId} has certainly never been added. */
    boolean mayHaveSeen(long routeId) {
        return routeId <= maxRouteId;
    }

    /** Returns the request id of the announcement that this one replaces, or {@link #NO_REQUEST}. */
    long addRequest(long routeId, long requestId) {
        long replacedId = mayHaveSeen(routeId) ? removeRequest(routeId) : NO_REQUEST;
        maxRouteId = Math.max(maxRouteId, routeId);
        if (end == 2 * MAX_LIST_SIZE || (start < end && routeId < list[end - 2])) {
            moveFirst(end);
        }
        if (end == list.length) {
            list = Arrays.copyOf(list, 2 * end);
        }
        list[end++] = routeId;
        list[end++] = requestId;
        return replacedId;
    }

    /** Returns the request id of {@code routeId}, or {@link #NO_REQUEST}. */
    long removeRequest(long routeId) {
        if (start < end && routeId >= list[start] && routeId <= list[end - 2]) {
            int index = start;
            while (list[index] < routeId) {
                index += 2;
            }
            if (list[index] == routeId) {
                moveFirst(index);
                start += 2;
                moveFirst(start);
                return list[index + 1];
            }
        }
        return overtaken.isEmpty() ? NO_REQUEST : overtaken.remove(routeId);
    }

    /** Moves the list's entries before {@code index} to the hash table, and rewinds a list that is then empty. */
    private void moveFirst(int index) {
        for (; start < index; start += 2) {
            overtaken.put(list[start], list[start + 1]);
        }
        if (start == end) {
            start = 0;
            end = 0;
        }
    }
}
