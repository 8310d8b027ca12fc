package org.hopproof.prover.budget;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A hash set of nonzero ASNs whose reads take no lock and allocate nothing. Writers must hold a common lock.
 *
 * <p>An insertion fills one empty slot of a linearly probed table, which a concurrent reader either sees or does not.
 * Growth and removal publish a new table.
 */
final class AsnSet {
    private static final int[] EMPTY_TABLE = {0};
    private static final int[] NO_ASNS = {};
    private static final float LOAD_FACTOR = 0.7f;

    private volatile int[] table = EMPTY_TABLE;
    private int size;

    boolean contains(int asn) {
        int[] current = table;
        return asn != 0 && current[probeTable(current, asn)] == asn;
    }

    /** Returns the slot that holds {@code asn}, or the empty one where it belongs. */
    private static int probeTable(int[] table, int asn) {
        int mask = table.length - 1;
        int slot = HashCommon.mix(asn) & mask;
        while (table[slot] != asn && table[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    int getSize() {
        return size;
    }

    void add(int asn) {
        if (asn == 0 || contains(asn)) {
            return;
        }
        int[] current = size + 1 > LOAD_FACTOR * table.length ? createTable(toArray(), size + 1) : table;
        current[probeTable(current, asn)] = asn;
        size++;
        table = current;
    }

    /** Replaces the elements with {@code asns}, which must be distinct. */
    void setElements(int... asns) {
        size = asns.length;
        table = size == 0 ? EMPTY_TABLE : createTable(asns, size);
    }

    private static int[] createTable(int[] asns, int capacity) {
        int[] created = new int[HashCommon.arraySize(capacity, LOAD_FACTOR)];
        for (int asn : asns) {
            created[probeTable(created, asn)] = asn;
        }
        return created;
    }

    void removeIf(IntPredicate predicate) {
        if (size > 0) {
            setElements(Arrays.stream(toArray()).filter(predicate.negate()).toArray());
        }
    }

    /** Returns the elements in no particular order. */
    int[] toArray() {
        return table == EMPTY_TABLE
                ? NO_ASNS
                : Arrays.stream(table).filter(asn -> asn != 0).toArray();
    }
}
