package org.hopproof.verifier.evaluation;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * One timer for each dense id, in milliseconds. Nearly all are cancelled, so that is one store, and only an expiry searches.
 * Each block of ids has a lower bound on its times, which a search renews. Not thread-safe.
 */
final class DueTimes {
    static final long NEVER = Long.MAX_VALUE;

    private static final int BLOCK_SHIFT = 5;

    private long[] dueMillisById = {};
    private long[] boundMillisByBlock = {};

    /** Sets or moves the timer of {@code id}. */
    void setTimer(int id, long dueMillis) {
        if (id >= dueMillisById.length) {
            boundMillisByBlock = growTimes(boundMillisByBlock, 2 * (id >> BLOCK_SHIFT) + 1);
            dueMillisById = growTimes(dueMillisById, boundMillisByBlock.length << BLOCK_SHIFT);
        }
        dueMillisById[id] = dueMillis;
        if (dueMillis < boundMillisByBlock[id >> BLOCK_SHIFT]) {
            boundMillisByBlock[id >> BLOCK_SHIFT] = dueMillis;
        }
    }

    void cancelTimer(int id) {
        if (id < dueMillisById.length) {
            dueMillisById[id] = NEVER;
        }
    }

    /** Cancels the timers that are due at {@code nowMillis}, and passes their ids to {@code receiver}, which must set none. */
    void removeExpired(long nowMillis, IntConsumer receiver) {
        for (int block = 0; block < boundMillisByBlock.length; block++) {
            if (boundMillisByBlock[block] <= nowMillis) {
                boundMillisByBlock[block] = searchBlock(block, nowMillis, receiver);
            }
        }
    }

    /** Returns a time before which no timer is due. It is {@link #NEVER} once the last one's time has been searched. */
    long getBoundMillis() {
        long boundMillis = NEVER;
        for (long blockMillis : boundMillisByBlock) {
            boundMillis = Math.min(boundMillis, blockMillis);
        }
        return boundMillis;
    }

    private long searchBlock(int block, long nowMillis, IntConsumer receiver) {
        long boundMillis = NEVER;
        for (int id = block << BLOCK_SHIFT; id < (block + 1) << BLOCK_SHIFT; id++) {
            if (dueMillisById[id] <= nowMillis) {
                dueMillisById[id] = NEVER;
                receiver.accept(id);
            }
            boundMillis = Math.min(boundMillis, dueMillisById[id]);
        }
        return boundMillis;
    }

    private static long[] growTimes(long[] times, int length) {
        long[] grown = Arrays.copyOf(times, length);
        Arrays.fill(grown, times.length, length, NEVER);
        return grown;
    }
}
