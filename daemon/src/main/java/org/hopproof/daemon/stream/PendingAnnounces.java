package org.hopproof.daemon.stream;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * By route id, the request ids of one session's announcements that have no result yet. Not thread-safe.
 *
 * <p>Most ids ascend in regular steps. Those are appended to a list, and found by interpolation, which costs at most one cache
 * miss. The hash table takes the other ids, and those whose result is far behind the rest.
 */
final class PendingAnnounces {
    static final long NO_REQUEST = -1;

    /** An empty list keeps this many entries, which are two of the verifier's batches. */
    private static final int RETAINED_CAPACITY = 128;

    private final Long2LongOpenHashMap unlisted = new Long2LongOpenHashMap(0);

    /** Pairs of a route id and its request id or {@link #NO_REQUEST}, by ascending route id. */
    private long[] list = new long[4];

    /** The entries of {@link #list} in use. The first one is pending, unless there are none. */
    private int start;

    private int end;
    private int listedCount;
    private long maxRouteId = -1;

    PendingAnnounces() {
        unlisted.defaultReturnValue(NO_REQUEST);
    }

    /** Returns false if {@code routeId} has certainly never been added. */
    boolean mayHaveSeen(long routeId) {
        return routeId <= maxRouteId;
    }

    /** Returns the request id of the announcement that this one replaces, or {@link #NO_REQUEST}. */
    long addRequest(long routeId, long requestId) {
        long replacedId = mayHaveSeen(routeId) ? removeRequest(routeId) : NO_REQUEST;
        maxRouteId = Math.max(maxRouteId, routeId);
        if (start < end && routeId <= list[2 * end - 2]) {
            unlistEntries(end);
        }
        if (2 * end == list.length) {
            reserveEntry();
        }
        list[2 * end] = routeId;
        list[2 * end++ + 1] = requestId;
        listedCount++;
        return replacedId;
    }

    private void reserveEntry() {
        if (8 * listedCount < end - start) {
            unlistEntries(end / 2);
        }
        int size = end - start;
        long[] target = 4 * size > list.length ? new long[2 * list.length] : list;
        System.arraycopy(list, 2 * start, target, 0, 2 * size);
        list = target;
        start = 0;
        end = size;
    }

    /** Returns the request id of {@code routeId}, or {@link #NO_REQUEST}. */
    long removeRequest(long routeId) {
        int index = findEntry(routeId);
        long requestId = index < 0 ? NO_REQUEST : list[2 * index + 1];
        if (requestId == NO_REQUEST) {
            return unlisted.isEmpty() ? NO_REQUEST : unlisted.remove(routeId);
        }
        list[2 * index + 1] = NO_REQUEST;
        listedCount--;
        if (index == start) {
            skipRemovedEntries();
        }
        return requestId;
    }

    /** Returns the index of the entry, or -1. The search gallops from the estimate, so no ids make it slow. */
    private int findEntry(long routeId) {
        if (start == end || routeId < list[2 * start] || routeId > list[2 * end - 2]) {
            return -1;
        } else if (routeId == list[2 * start]) {
            return start;
        }
        int low = start;
        int high = end - 1;
        double fraction = (double) (routeId - list[2 * low]) / (list[2 * high] - list[2 * low]);
        int index = Math.max(low, Math.min(high, low + (int) (fraction * (high - low) + 0.5)));
        for (int step = 1; low <= high; step = Math.min(2 * step, end)) {
            if (list[2 * index] == routeId) {
                return index;
            } else if (list[2 * index] < routeId) {
                low = index + 1;
                index = Math.min(index + step, (low + high) >> 1);
            } else {
                high = index - 1;
                index = Math.max(index - step, (low + high) >> 1);
            }
        }
        return -1;
    }

    /** Moves the pending entries before {@code endIndex} to the hash table. */
    private void unlistEntries(int endIndex) {
        for (; start < endIndex; start++) {
            if (list[2 * start + 1] != NO_REQUEST) {
                unlisted.put(list[2 * start], list[2 * start + 1]);
                listedCount--;
            }
        }
        skipRemovedEntries();
    }

    private void skipRemovedEntries() {
        if (listedCount == 0) {
            start = 0;
            end = 0;
            if (list.length > 2 * RETAINED_CAPACITY) {
                list = new long[2 * RETAINED_CAPACITY];
            }
        }
        while (start < end && list[2 * start + 1] == NO_REQUEST) {
            start++;
        }
    }
}
