package org.hopproof.node.budget;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** A copy-on-write set. Reads take no lock and allocate nothing; writers must hold a common lock. */
final class AsnSet {
    private volatile int[] sorted = IntArrays.EMPTY_ARRAY;

    boolean contains(int asn) {
        return Arrays.binarySearch(sorted, asn) >= 0;
    }

    void add(int asn) {
        int[] current = sorted;
        int insertionIndex = -Arrays.binarySearch(current, asn) - 1;
        if (insertionIndex >= 0) {
            int[] updated = Arrays.copyOf(current, current.length + 1);
            System.arraycopy(current, insertionIndex, updated, insertionIndex + 1, current.length - insertionIndex);
            updated[insertionIndex] = asn;
            sorted = updated;
        }
    }

    void removeIf(IntPredicate predicate) {
        if (sorted.length > 0) {
            sorted = Arrays.stream(sorted).filter(predicate.negate()).toArray();
        }
    }

    void clear() {
        sorted = IntArrays.EMPTY_ARRAY;
    }

    /** Returns the elements, which the caller must not modify. */
    int[] getElements() {
        return sorted;
    }
}
