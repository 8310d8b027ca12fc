package org.hopproof.node.transport;

/** The unanswered questions of one link, in a ring indexed by their consecutive ids. Not thread-safe. */
final class OutstandingQuestions {
    static final int ABSENT = -1;

    /** Each entry holds a tag and the send time in milliseconds, which may wrap. */
    private int[] entries = new int[2 * 8];

    private int oldestId;
    private int nextId;

    /** The id after the newest removed question. */
    private int firstQueuedId;

    private int size;

    int getSize() {
        return size;
    }

    /** Adds a question with a non-negative {@code tag} and returns its id. */
    int add(int tag, int nowMillis) {
        if (2 * (nextId - oldestId) == entries.length) {
            int[] grown = new int[2 * entries.length];
            for (int id = oldestId; id != nextId; id++) {
                System.arraycopy(entries, getOffset(id), grown, 2 * id & (grown.length - 1), 2);
            }
            entries = grown;
        }
        int offset = getOffset(nextId);
        entries[offset] = tag;
        entries[offset + 1] = nowMillis;
        size++;
        return nextId++;
    }

    /** Removes a question and returns its tag, or {@link #ABSENT} when {@code id} is not outstanding. */
    int remove(int id) {
        int tag = Integer.compareUnsigned(id - oldestId, nextId - oldestId) < 0 ? entries[getOffset(id)] : ABSENT;
        if (tag != ABSENT) {
            entries[getOffset(id)] = ABSENT;
            size--;
            if (id - firstQueuedId >= 0) {
                firstQueuedId = id + 1;
            }
            while (oldestId != nextId && entries[getOffset(oldestId)] == ABSENT) {
                oldestId++;
            }
        }
        return tag;
    }

    int removeOldest() {
        return remove(oldestId);
    }

    /** Returns the age of the oldest question, or 0 when there is none. */
    int getOldestAgeMillis(int nowMillis) {
        return size == 0 ? 0 : nowMillis - entries[getOffset(oldestId) + 1];
    }

    /**
     * Returns the age of the oldest question that no reply has overtaken, or 0. A host reads its questions in order, so
     * an overtaken one waits for the host's ledger and not in a queue.
     */
    int getQueuedAgeMillis(int nowMillis) {
        return firstQueuedId == nextId ? 0 : nowMillis - entries[getOffset(firstQueuedId) + 1];
    }

    private int getOffset(int id) {
        return 2 * id & (entries.length - 1);
    }
}
