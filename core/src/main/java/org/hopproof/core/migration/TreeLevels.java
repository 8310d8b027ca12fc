package org.hopproof.core.migration;

import org.hopproof.core.crypto.Sha256;

/**
 * The shape of a tree, and the layout of consecutive levels in one array, lowest first. Each level but the top is
 * padded to a multiple of {@link #ARITY} nodes.
 */
final class TreeLevels {
    /**
     * The number of children of a node. It is part of the format, so all members must agree on it. 3 fills the two
     * SHA-256 blocks that a node costs anyway: it verifies and builds faster than 2, with longer openings.
     * See journal/commitment-tree.md.
     */
    static final int ARITY = 3;

    static final int CHILDREN_LENGTH = ARITY * Sha256.LENGTH;

    /** The bytes that each level adds to an opening. */
    static final int SIBLINGS_LENGTH = CHILDREN_LENGTH - Sha256.LENGTH;

    private TreeLevels() {}

    /** Returns the number of levels above {@code nodeCount} nodes. */
    static int getHeight(int nodeCount) {
        int height = 0;
        for (long capacity = 1; capacity < nodeCount; capacity *= ARITY) {
            height++;
        }
        return height;
    }

    /** Returns the number of leaves below a node at {@code height}. */
    static int getCapacity(int height) {
        return height == 0 ? 1 : ARITY * getCapacity(height - 1);
    }

    static int getParentCount(int nodeCount) {
        return (nodeCount + ARITY - 1) / ARITY;
    }

    /** Returns the offset of the node at {@code position} among the children of its parent. */
    static int getChildOffset(int position) {
        return position % ARITY * Sha256.LENGTH;
    }

    /** Returns the array length for {@code nodeCount} nodes and the {@code height} levels above them. */
    static int getLength(int nodeCount, int height) {
        int length = 0;
        for (int level = 0; level < height; level++) {
            nodeCount = getParentCount(nodeCount);
            length += nodeCount * CHILDREN_LENGTH;
        }
        return length + nodeCount * Sha256.LENGTH;
    }

    /** Copies the siblings of {@code height} levels on the path from the lowest level's node at {@code position}. */
    static void copySiblings(byte[] levels, int nodeCount, int height, int position, byte[] output, int outputOffset) {
        int levelOffset = 0;
        for (int level = 0; level < height; level++) {
            int leftLength = getChildOffset(position);
            int ownOffset = levelOffset + position * Sha256.LENGTH;
            int target = outputOffset + level * SIBLINGS_LENGTH;
            System.arraycopy(levels, ownOffset - leftLength, output, target, leftLength);
            System.arraycopy(
                    levels, ownOffset + Sha256.LENGTH, output, target + leftLength, SIBLINGS_LENGTH - leftLength);
            nodeCount = getParentCount(nodeCount);
            levelOffset += nodeCount * CHILDREN_LENGTH;
            position /= ARITY;
        }
    }
}
