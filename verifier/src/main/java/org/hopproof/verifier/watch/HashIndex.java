package org.hopproof.verifier.watch;

import java.util.function.IntToLongFunction;
import org.hopproof.core.crypto.SecretHash;

/**
 * Finds the id of a record by a key that the record holds. A slot has the key's secret hash and the id, so an absent key
 * costs one cache miss where a map with two arrays costs two, and growth reads no record. Not thread-safe.
 */
final class HashIndex {
    static final int NO_ID = -1;

    private final IntToLongFunction keysById;

    /** A hash (upper half) and an id plus one; 0 is empty. At most three quarters are in use. */
    private long[] slots = new long[4];

    private int size;

    HashIndex(IntToLongFunction keysById) {
        this.keysById = keysById;
    }

    int getSize() {
        return size;
    }

    long getByteCount() {
        return (long) Long.BYTES * slots.length;
    }

    int findId(long key) {
        return (int) slots[findSlot(key)] - 1;
    }

    /** Returns the id that {@code id} has replaced, or {@link #NO_ID}. */
    int putId(long key, int id) {
        if (4 * (size + 1) > 3 * slots.length) {
            growSlots();
        }
        int slot = findSlot(key);
        int replacedId = (int) slots[slot] - 1;
        slots[slot] = (long) hashKey(key) << 32 | (id + 1);
        size += replacedId == NO_ID ? 1 : 0;
        return replacedId;
    }

    /** Returns the removed id, or {@link #NO_ID}. */
    int removeId(long key) {
        int gap = findSlot(key);
        int removedId = (int) slots[gap] - 1;
        if (removedId != NO_ID) {
            int mask = slots.length - 1;
            for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
                // An entry moves into the gap unless its home slot lies after the gap.
                if (((slot - (int) (slots[slot] >> 32)) & mask) >= ((slot - gap) & mask)) {
                    slots[gap] = slots[slot];
                    gap = slot;
                }
            }
            slots[gap] = 0;
            size--;
        }
        return removedId;
    }

    private static int hashKey(long key) {
        return (int) SecretHash.hashLong(key);
    }

    /** Returns the slot of {@code key}, or the empty one at which it belongs. */
    private int findSlot(long key) {
        int hash = hashKey(key);
        for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            long entry = slots[slot];
            if (entry == 0 || ((int) (entry >> 32) == hash && keysById.applyAsLong((int) entry - 1) == key)) {
                return slot;
            }
        }
    }

    private void growSlots() {
        long[] grown = new long[2 * slots.length];
        for (long entry : slots) {
            if (entry != 0) {
                int slot = (int) (entry >> 32) & (grown.length - 1);
                while (grown[slot] != 0) {
                    slot = (slot + 1) & (grown.length - 1);
                }
                grown[slot] = entry;
            }
        }
        slots = grown;
    }
}
