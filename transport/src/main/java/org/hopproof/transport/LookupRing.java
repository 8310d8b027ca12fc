package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import org.hopproof.relay.bundle.LookupFrames;

/** The lookups without an outcome, in a ring indexed by their consecutive sequence numbers, which may wrap. Not thread-safe. */
final class LookupRing {
    private static final int PROVER_AND_EPOCH = 0;
    private static final int ID_HIGH = 1;
    private static final int ID_LOW = 2;
    private static final int KEY_STRIDE = 3;
    private static final int TAG = 0;
    private static final int START_MILLIS = 1;
    private static final int FLAGS = 2;
    private static final int PREFIX_LENGTH = 3;
    private static final int STATE_STRIDE = 4;
    private static final int COMPLETE = -1;

    private long[] keys = new long[KEY_STRIDE];
    private int[] states = new int[STATE_STRIDE];
    private int mask;
    private int oldest;
    private int next;
    private int pendingCount;

    int getPendingCount() {
        return pendingCount;
    }

    boolean isEmpty() {
        return oldest == next;
    }

    /** Returns the sequence number of the oldest lookup, or {@link #getNext} if there is none. */
    int getOldest() {
        return oldest;
    }

    int getNext() {
        return next;
    }

    /** Returns the sequence number. The lookup has no flags. */
    int addLookup(int prover, int epoch, long idHigh, long idLow, int prefixLength, int tag, int nowMillis) {
        if (next - oldest > mask) {
            growArrays();
        }
        int index = next & mask;
        keys[KEY_STRIDE * index + PROVER_AND_EPOCH] = (long) prover << Integer.SIZE | Integer.toUnsignedLong(epoch);
        keys[KEY_STRIDE * index + ID_HIGH] = idHigh;
        keys[KEY_STRIDE * index + ID_LOW] = idLow;
        states[STATE_STRIDE * index + TAG] = tag;
        states[STATE_STRIDE * index + START_MILLIS] = nowMillis;
        states[STATE_STRIDE * index + FLAGS] = 0;
        states[STATE_STRIDE * index + PREFIX_LENGTH] = prefixLength;
        pendingCount++;
        return next++;
    }

    private void growArrays() {
        long[] newKeys = new long[2 * keys.length];
        int[] newStates = new int[2 * states.length];
        int newMask = 2 * mask + 1;
        for (int sequence = oldest; sequence != next; sequence++) {
            int from = sequence & mask;
            int to = sequence & newMask;
            System.arraycopy(keys, KEY_STRIDE * from, newKeys, KEY_STRIDE * to, KEY_STRIDE);
            System.arraycopy(states, STATE_STRIDE * from, newStates, STATE_STRIDE * to, STATE_STRIDE);
        }
        keys = newKeys;
        states = newStates;
        mask = newMask;
    }

    /** Returns 0 unless the lookup is pending. {@code sequence} may be any number. */
    int getFlags(int sequence) {
        int offset = STATE_STRIDE * (sequence & mask);
        return Integer.compareUnsigned(sequence - oldest, next - oldest) < 0 && states[offset + TAG] != COMPLETE
                ? states[offset + FLAGS]
                : 0;
    }

    void addFlags(int sequence, int flags) {
        states[STATE_STRIDE * (sequence & mask) + FLAGS] |= flags;
    }

    void removeFlags(int sequence, int flags) {
        states[STATE_STRIDE * (sequence & mask) + FLAGS] &= ~flags;
    }

    int getStartMillis(int sequence) {
        return states[STATE_STRIDE * (sequence & mask) + START_MILLIS];
    }

    /** Appends the lookup to {@code frame}, with {@code position} as the tag. */
    void writeLookup(int sequence, int position, ByteBuf frame) {
        int offset = KEY_STRIDE * (sequence & mask);
        long proverAndEpoch = keys[offset + PROVER_AND_EPOCH];
        LookupFrames.writeLookup(
                frame,
                position,
                (int) (proverAndEpoch >>> Integer.SIZE),
                (int) proverAndEpoch,
                keys[offset + ID_HIGH],
                keys[offset + ID_LOW],
                states[STATE_STRIDE * (sequence & mask) + PREFIX_LENGTH]);
    }

    /** Removes a pending lookup and returns its tag. */
    int completeLookup(int sequence) {
        int offset = STATE_STRIDE * (sequence & mask) + TAG;
        int tag = states[offset];
        states[offset] = COMPLETE;
        pendingCount--;
        while (oldest != next && states[STATE_STRIDE * (oldest & mask) + TAG] == COMPLETE) {
            oldest++;
        }
        return tag;
    }
}
