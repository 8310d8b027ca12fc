package org.hopproof.gateway.client;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.hopproof.core.verdict.Result;

/**
 * A connection's requests without a result, in a ring indexed by request id. Ids are consecutive, so the oldest request
 * is at the head and expiry needs no search. Not thread-safe; listeners may add requests while they are called.
 */
final class PendingRequests {
    static final int MAX_SPAN = 1 << 21;

    private static final long COMPLETED = 0;

    /** Added to the session's id in the entry of an announcement. */
    private static final int ANNOUNCE_FLAG = Integer.MIN_VALUE;

    private final Int2ObjectOpenHashMap<StreamSession> sessions;

    /** Two words for each request: its tick plus 1 above its session's id, and its tag. */
    private long[] entries = new long[128];

    /** By half the index of an announcement's entry, its route id. */
    private long[] routeIds = new long[entries.length / 2];

    private int oldestId;
    private int nextId;

    /** {@code sessions} must contain the session of every pending request. */
    PendingRequests(Int2ObjectOpenHashMap<StreamSession> sessions) {
        this.sessions = sessions;
    }

    boolean isFull() {
        return nextId - oldestId >= MAX_SPAN;
    }

    /** Records a request sent during {@code tick} and returns its id. */
    int addRequest(int sessionId, long tag, int tick) {
        if (2 * (nextId - oldestId) == entries.length) {
            doubleCapacity();
        }
        int index = getIndex(nextId);
        entries[index] = (tick + 1L) << 32 | Integer.toUnsignedLong(sessionId);
        entries[index + 1] = tag;
        return nextId++;
    }

    /** Like {@link #addRequest}, for an announcement of {@code routeId}. */
    int addAnnouncement(int sessionId, long tag, long routeId, int tick) {
        int id = addRequest(sessionId | ANNOUNCE_FLAG, tag, tick);
        routeIds[getIndex(id) / 2] = routeId;
        return id;
    }

    int getNextId() {
        return nextId;
    }

    /** Returns whether a request from before {@link #getNextId} returned {@code id} is pending. */
    boolean hasRequestBefore(int id) {
        return id - oldestId > 0;
    }

    /** Returns an id that is not pending. */
    int skipId() {
        int id = addRequest(0, 0, 0);
        removeRequest(id);
        return id;
    }

    private void removeRequest(int id) {
        entries[getIndex(id)] = COMPLETED;
        while (oldestId != nextId && entries[getIndex(oldestId)] == COMPLETED) {
            oldestId++;
        }
    }

    private int getIndex(int id) {
        return (2 * id) & (entries.length - 1);
    }

    /** Each request is then at its new index in one of the two copies. */
    private void doubleCapacity() {
        int length = entries.length;
        entries = Arrays.copyOf(entries, 2 * length);
        System.arraycopy(entries, 0, entries, length, length);
        routeIds = Arrays.copyOf(routeIds, length);
        System.arraycopy(routeIds, 0, routeIds, length / 2, length / 2);
    }

    /** Passes {@code result} to the listener of request {@code id}. Returns false if that request is not pending. */
    boolean completeRequest(int id, Result result) {
        int index = getIndex(id);
        long entry = entries[index];
        if (entry == COMPLETED || Integer.compareUnsigned(id - oldestId, nextId - oldestId) >= 0) {
            return false;
        }
        removeRequest(id);
        sessions.get((int) entry & ~ANNOUNCE_FLAG).listener.onResult(entries[index + 1], result);
        return true;
    }

    /** Completes the requests that were sent during {@code tick} or earlier. With {@code isTimeout} the node may still reply. */
    void completeUntilTick(int tick, Result result, boolean isTimeout) {
        while (oldestId != nextId && (int) (entries[getIndex(oldestId)] >>> 32) - 1 - tick <= 0) {
            int index = getIndex(oldestId);
            if (isTimeout && ((int) entries[index] & ANNOUNCE_FLAG) != 0) {
                sessions.get((int) entries[index] & ~ANNOUNCE_FLAG).recordTimeout(routeIds[index / 2], oldestId);
            }
            completeRequest(oldestId, result);
        }
    }

    void completeSession(int sessionId, Result result) {
        for (int id = oldestId, end = nextId; id != end; id++) {
            if (((int) entries[getIndex(id)] & ~ANNOUNCE_FLAG) == sessionId) {
                completeRequest(id, result);
            }
        }
    }
}
