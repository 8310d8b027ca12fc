package org.hopproof.gateway.client;

import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/**
 * A connection's requests without a result, in a ring indexed by request id. Ids are consecutive, so the oldest request
 * is at the head and expiry needs no search. Not thread-safe; listeners may add requests while they are called.
 */
final class PendingRequests {
    static final int MAX_SPAN = 1 << 21;

    private @Nullable StreamSession[] sessions = new StreamSession[64];
    private long[] tags = new long[64];
    private int[] ticks = new int[64];
    private int oldestId;
    private int nextId;

    boolean isFull() {
        return nextId - oldestId == MAX_SPAN;
    }

    /** Records a request sent during {@code tick} and returns its id. */
    int addRequest(StreamSession session, long tag, int tick) {
        if (nextId - oldestId == tags.length) {
            doubleCapacity();
        }
        int slot = nextId & (tags.length - 1);
        sessions[slot] = session;
        tags[slot] = tag;
        ticks[slot] = tick;
        return nextId++;
    }

    private void doubleCapacity() {
        int capacity = 2 * tags.length;
        @Nullable StreamSession[] newSessions = new StreamSession[capacity];
        long[] newTags = new long[capacity];
        int[] newTicks = new int[capacity];
        for (int id = oldestId; id != nextId; id++) {
            int from = id & (tags.length - 1);
            int to = id & (capacity - 1);
            newSessions[to] = sessions[from];
            newTags[to] = tags[from];
            newTicks[to] = ticks[from];
        }
        sessions = newSessions;
        tags = newTags;
        ticks = newTicks;
    }

    /** Passes {@code result} to the listener of request {@code id}. Returns false if that request is not pending. */
    boolean completeRequest(int id, Result result) {
        int mask = tags.length - 1;
        StreamSession session = sessions[id & mask];
        if (session == null || Integer.compareUnsigned(id - oldestId, nextId - oldestId) >= 0) {
            return false;
        }
        sessions[id & mask] = null;
        while (oldestId != nextId && sessions[oldestId & mask] == null) {
            oldestId++;
        }
        session.listener.onResult(tags[id & mask], result);
        return true;
    }

    /** Completes the requests that were sent during {@code tick} or earlier. */
    void completeUntilTick(int tick, Result result) {
        while (oldestId != nextId && ticks[oldestId & (ticks.length - 1)] - tick <= 0) {
            completeRequest(oldestId, result);
        }
    }

    void completeSession(StreamSession session, Result result) {
        for (int id = oldestId, end = nextId; id != end; id++) {
            StreamSession owner = sessions[id & (tags.length - 1)];
            if (owner != null && owner.id == session.id) {
                completeRequest(id, result);
            }
        }
    }
}
