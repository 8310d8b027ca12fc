package org.hopproof.core.proof;

import java.util.Arrays;

/**
 * Orders up to 64 batch indices by descending depth, without comparisons. Lanes that are filled in this order have
 * similar depths, and the unfinished ones are always a prefix. Not thread-safe.
 */
public final class DepthOrder {
    /** For each depth, a bit for each index. */
    private final long[] indexMasks = new long[Integer.SIZE];

    private int depthMask;

    public void addIndex(int index, int depth) {
        indexMasks[depth] |= 1L << index;
        depthMask |= 1 << depth;
    }

    public void clear() {
        Arrays.fill(indexMasks, 0);
        depthMask = 0;
    }

    /** Removes every index, writes them to {@code indices}, and returns their count. */
    public int drainIndices(int[] indices) {
        int count = 0;
        while (depthMask != 0) {
            int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(depthMask);
            for (long mask = indexMasks[depth]; mask != 0; mask &= mask - 1) {
                indices[count++] = Long.numberOfTrailingZeros(mask);
            }
            indexMasks[depth] = 0;
            depthMask ^= 1 << depth;
        }
        return count;
    }
}
