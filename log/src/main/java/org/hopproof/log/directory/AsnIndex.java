package org.hopproof.log.directory;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Maps each listed ASN to its index. A slot holds both, so a lookup costs one cache miss where a map with two arrays
 * costs two, and both ends of a question look up an ASN that is in no cache. Not modified once a directory has it.
 */
final class AsnIndex {
    /** An ASN (upper half) and its index plus one; 0 is empty. At most two thirds are in use. */
    private long[] slots = new long[16];

    private int size;

    AsnIndex copy() {
        AsnIndex copy = new AsnIndex();
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    int getSize() {
        return size;
    }

    /** Returns the index of {@code asn}, or -1. */
    int findIndex(int asn) {
        return (int) slots[findSlot(asn)] - 1;
    }

    int prefetchSlot(int asn) {
        return (int) slots[HashCommon.mix(asn) & (slots.length - 1)];
    }

    /** Gives {@code asn}, which must be absent, the next index. */
    void addAsn(int asn) {
        if (3 * ++size > 2 * slots.length) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            for (long entry : oldSlots) {
                if (entry != 0) {
                    slots[findSlot((int) (entry >> 32))] = entry;
                }
            }
        }
        slots[findSlot(asn)] = (long) asn << 32 | size;
    }

    private int findSlot(int asn) {
        int mask = slots.length - 1;
        int slot = HashCommon.mix(asn) & mask;
        while ((int) (slots[slot] >> 32) != asn && slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
