package org.hopproof.verifier.evaluation;

import java.util.Arrays;

/**
 * One timer for each dense id, with a resolution of a millisecond. Each slot is a circular list in one {@code int[]},
 * so setting and cancelling take constant time and allocate nothing. Not thread-safe.
 */
final class TimerWheel {
    static final int NONE = -1;

    /** A timer that is set further ahead expires early. */
    private static final int SLOT_COUNT = 512;

    /** The next and the previous node: first of each slot's head, then of each id. An unset timer links to itself. */
    private int[] links = {};

    /** No timer is set before this time. */
    private long cursorMillis;

    private int size;

    TimerWheel() {
        growLinks(2 * SLOT_COUNT);
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Sets or moves the timer of {@code id}, and returns the time for which it is set. */
    long setTimer(int id, long dueMillis, long nowMillis) {
        if (2 * (SLOT_COUNT + id) >= links.length) {
            growLinks(2 * (SLOT_COUNT + id));
        }
        cancelTimer(id);
        if (size++ == 0) {
            cursorMillis = nowMillis;
        }
        long slotMillis = Math.max(cursorMillis, Math.min(dueMillis, cursorMillis + SLOT_COUNT - 1));
        int head = getHead(slotMillis);
        int node = SLOT_COUNT + id;
        joinNodes(links[2 * head + 1], node);
        joinNodes(node, head);
        return slotMillis;
    }

    void cancelTimer(int id) {
        int node = SLOT_COUNT + id;
        if (2 * node < links.length && links[2 * node] != node) {
            joinNodes(links[2 * node + 1], links[2 * node]);
            joinNodes(node, node);
            size--;
        }
    }

    /** Cancels a timer that is due at {@code nowMillis} and returns its id, or returns {@link #NONE}. */
    int pollExpired(long nowMillis) {
        for (; size > 0 && cursorMillis <= nowMillis; cursorMillis++) {
            int head = getHead(cursorMillis);
            if (links[2 * head] != head) {
                int id = links[2 * head] - SLOT_COUNT;
                cancelTimer(id);
                return id;
            }
        }
        return NONE;
    }

    /** Returns the time of the earliest timer. The wheel must not be empty. */
    long getNextDueMillis() {
        long millis = cursorMillis;
        while (links[2 * getHead(millis)] == getHead(millis)) {
            millis++;
        }
        return millis;
    }

    private static int getHead(long millis) {
        return (int) millis & SLOT_COUNT - 1;
    }

    private void joinNodes(int node, int next) {
        links[2 * node] = next;
        links[2 * next + 1] = node;
    }

    private void growLinks(int nodeCount) {
        int oldCount = links.length / 2;
        links = Arrays.copyOf(links, 2 * nodeCount);
        for (int node = oldCount; node < nodeCount; node++) {
            joinNodes(node, node);
        }
    }
}
