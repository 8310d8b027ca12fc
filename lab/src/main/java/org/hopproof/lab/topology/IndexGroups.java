package org.hopproof.lab.topology;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The indices below a count, grouped by a small integer key with a stable counting sort. Immutable. */
final class IndexGroups {
    private final int[] starts;
    private final int[] indices;

    IndexGroups(int indexCount, int keyCount, IntUnaryOperator keys) {
        starts = new int[keyCount + 1];
        for (int index = 0; index < indexCount; index++) {
            starts[keys.applyAsInt(index) + 1]++;
        }
        Arrays.parallelPrefix(starts, Integer::sum);
        int[] cursors = starts.clone();
        indices = new int[indexCount];
        for (int index = 0; index < indexCount; index++) {
            indices[cursors[keys.applyAsInt(index)]++] = index;
        }
    }

    /** Returns the indices that have {@code key}, ascending. */
    int[] getIndices(int key) {
        return Arrays.copyOfRange(indices, starts[key], starts[key + 1]);
    }
}
