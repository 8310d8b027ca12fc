package org.hopproof.core.commitment;

import org.hopproof.core.crypto.Sha256;

/**
 * The layout of consecutive tree levels in one array, lowest first. Each level but the top has an even number of
 * nodes, the last of which may be padding.
 */
final class TreeLevels {
    private TreeLevels() {}

    static int roundUpToEven(int nodeCount) {
        return (nodeCount + 1) & ~1;
    }

    /** Returns the array length for {@code nodeCount} nodes and the {@code height} levels above them. */
    static int getLength(int nodeCount, int height) {
        int totalCount = 0;
        for (int level = 0; level < height; level++) {
            totalCount += roundUpToEven(nodeCount);
            nodeCount = roundUpToEven(nodeCount) / 2;
        }
        return (totalCount + nodeCount) * Sha256.LENGTH;
    }

    /** Copies the {@code height} siblings on the path from the lowest level's node at {@code position}. */
    static void copySiblings(byte[] levels, int nodeCount, int height, int position, byte[] output, int outputOffset) {
        int levelStart = 0;
        for (int level = 0; level < height; level++) {
            int sibling = levelStart + ((position >>> level) ^ 1);
            System.arraycopy(
                    levels, sibling * Sha256.LENGTH, output, outputOffset + level * Sha256.LENGTH, Sha256.LENGTH);
            levelStart += roundUpToEven(nodeCount);
            nodeCount = roundUpToEven(nodeCount) / 2;
        }
    }
}
