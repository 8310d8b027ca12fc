package org.hopproof.verifier.watch;

import java.util.function.IntToLongFunction;
import org.hopproof.core.HashSlots;
import org.hopproof.core.crypto.SecretHash;

/** Finds the id of a record by the secret hash of a key that the record holds. Not thread-safe. */
final class HashIndex {
    static final int NO_ID = HashSlots.ABSENT;

    private final IntToLongFunction keysById;
    private final HashSlots slots = new HashSlots();
    private int size;

    /** The key that {@link #findId} has last missed, and its position, or -1 after a change. An insertion usually follows. */
    private long absentKey;

    private int absentPosition = -1;

    HashIndex(IntToLongFunction keysById) {
        this.keysById = keysById;
    }

    int getSize() {
        return size;
    }

    long getByteCount() {
        return Long.BYTES * (long) slots.getCapacity();
    }

    int findId(long key) {
        int position = findPosition(key, hashKey(key));
        int id = slots.getIndex(position);
        absentKey = key;
        absentPosition = id == NO_ID ? position : -1;
        return id;
    }

    /** Loads the first slots of {@code key} into the core's cache. The caller must keep the result. */
    int prefetchKey(long key) {
        return slots.prefetchSlot(hashKey(key));
    }

    /** Like {@link #prefetchKey}, for a range of values of {@link #hashKey}. */
    int prefetchHashes(int[] hashes, int start, int end) {
        return slots.prefetchSlots(hashes, start, end);
    }

    /** Like {@link #findId}, but reads no record, and so rarely returns the id of another key. */
    int findLikelyId(long key) {
        int hash = hashKey(key);
        return slots.getIndex(slots.findPosition(hash, hash));
    }

    /** {@code key} must be absent. */
    void addId(long key, int id) {
        int hash = hashKey(key);
        slots.setSlot(key == absentKey && absentPosition >= 0 ? absentPosition : findPosition(key, hash), hash, id);
        absentPosition = -1;
        slots.ensureCapacity(++size);
    }

    /** Returns the removed id, or {@link #NO_ID}. */
    int removeId(long key) {
        int position = findPosition(key, hashKey(key));
        int removedId = slots.getIndex(position);
        if (removedId != NO_ID) {
            slots.clearSlot(position);
            absentPosition = -1;
            size--;
        }
        return removedId;
    }

    static int hashKey(long key) {
        return (int) SecretHash.addWord(0, key);
    }

    /** Returns the position of {@code key}, or the empty one at which it belongs. */
    private int findPosition(long key, int hash) {
        for (int position = slots.findPosition(hash, hash); ; position = slots.findPosition(hash, position + 1)) {
            int id = slots.getIndex(position);
            if (id == NO_ID || keysById.applyAsLong(id) == key) {
                return position;
            }
        }
    }
}
