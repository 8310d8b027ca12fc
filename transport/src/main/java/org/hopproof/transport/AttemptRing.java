package org.hopproof.transport;

/** The unanswered attempts at one host, in a ring indexed by their consecutive ids, which may wrap. Not thread-safe. */
final class AttemptRing {
    static final int ABSENT = -1;

    /** The local relay of an attempt that waits to be sent, for the first time or again. */
    static final int UNSENT = -1;

    private static final int HANDLE = 0;
    private static final int START_MILLIS = 1;
    private static final int LOCAL_RELAY = 2;
    private static final int REMOTE_RELAY = 3;
    private static final int STRIDE = 4;

    private int[] entries = new int[2 * STRIDE];
    private int oldestId;
    private int nextId;
    private int size;

    int getSize() {
        return size;
    }

    /** Returns the id of the oldest attempt, or {@link #getNextId} if there is none. */
    int getOldestId() {
        return oldestId;
    }

    int getNextId() {
        return nextId;
    }

    void addAttempt(int handle, int nowMillis) {
        if (STRIDE * (nextId - oldestId) == entries.length) {
            int[] grown = new int[2 * entries.length];
            for (int id = oldestId; id != nextId; id++) {
                System.arraycopy(entries, getOffset(id), grown, STRIDE * id & (grown.length - 1), STRIDE);
            }
            entries = grown;
        }
        int offset = getOffset(nextId++);
        entries[offset + HANDLE] = handle;
        entries[offset + START_MILLIS] = nowMillis;
        entries[offset + LOCAL_RELAY] = UNSENT;
        size++;
    }

    /** Returns the handle of the question, or {@link #ABSENT}. {@code id} may be any number. */
    int findHandle(int id) {
        return Integer.compareUnsigned(id - oldestId, nextId - oldestId) < 0 ? entries[getOffset(id) + HANDLE] : ABSENT;
    }

    void removeAttempt(int id) {
        entries[getOffset(id) + HANDLE] = ABSENT;
        size--;
        while (oldestId != nextId && entries[getOffset(oldestId) + HANDLE] == ABSENT) {
            oldestId++;
        }
    }

    int getStartMillis(int id) {
        return entries[getOffset(id) + START_MILLIS];
    }

    int getLocalRelay(int id) {
        return entries[getOffset(id) + LOCAL_RELAY];
    }

    int getRemoteRelay(int id) {
        return entries[getOffset(id) + REMOTE_RELAY];
    }

    void setRelays(int id, int localRelay, int remoteRelay) {
        entries[getOffset(id) + LOCAL_RELAY] = localRelay;
        entries[getOffset(id) + REMOTE_RELAY] = remoteRelay;
    }

    private int getOffset(int id) {
        return STRIDE * id & (entries.length - 1);
    }
}
