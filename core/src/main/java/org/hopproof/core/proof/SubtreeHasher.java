package org.hopproof.core.proof;

import static org.hopproof.core.crypto.Blake3Lanes.BLOCK_WORD_COUNT;
import static org.hopproof.core.crypto.Blake3Lanes.HASH_LENGTH;
import static org.hopproof.core.crypto.Blake3Lanes.HASH_WORD_COUNT;
import static org.hopproof.core.proof.TreeHashes.LEAF_WORD_COUNT;
import static org.hopproof.core.proof.TreeHashes.SECRET_WORD_COUNT;

import java.util.function.IntUnaryOperator;
import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.VectorSupport;

/**
 * Hashes one subtree of a tier at a time, and keeps all its levels until the next. Not thread-safe.
 *
 * <p>Each lane takes a contiguous range of a level's nodes, and a <b>row</b> is one node of each lane. Two adjacent rows
 * are then the messages of their parents' row as they are, so nothing is transposed until a level has only one row.
 */
final class SubtreeHasher {
    static final int MAX_HEIGHT = 9;

    private static final int MAX_LEAF_COUNT = 1 << MAX_HEIGHT;

    final SecretStream stream;
    final PeerLocks peerLocks = new PeerLocks();

    private final LaneSelector selector;
    private final Blake3Lanes nodeHasher = TreeHashes.createLanes(1);
    private final int[] secrets = new int[MAX_LEAF_COUNT * SECRET_WORD_COUNT];
    private final int[] leafMessages = new int[MAX_LEAF_COUNT * LEAF_WORD_COUNT];
    private final int[][] levels = new int[MAX_HEIGHT + 1][];
    private Blake3Lanes lanes = nodeHasher;
    private int laneBits;
    private int height;
    private int firstLeafPosition;

    SubtreeHasher(LaneSelector.Mode mode) {
        selector = new LaneSelector(mode, TreeHashes::createLanes);
        stream = new SecretStream(mode);
        TreeHashes.setKind(nodeHasher, TreeHashes.NODE);
        for (int level = 0; level <= MAX_HEIGHT; level++) {
            levels[level] = new int[Math.max(MAX_LEAF_COUNT >> level, VectorSupport.getLaneCount()) * HASH_WORD_COUNT];
        }
    }

    /**
     * Hashes the subtree of {@code subtreeHeight} whose first leaf has {@code firstIndex} in {@code tier}. With {@code isUniform}, the
     * height may exceed the tier's, and every leaf is computed whether the tier has it or not.
     */
    void hashSubtree(
            TreeSpec spec,
            NeighborLeaves neighbors,
            IntUnaryOperator asnByIndex,
            int tier,
            int firstIndex,
            int subtreeHeight,
            boolean isUniform) {
        TreeShape shape = spec.shape();
        int firstPosition = shape.getFirstPosition(tier, spec.leafCount()) + firstIndex;
        int leafCount = Math.min(1 << subtreeHeight, shape.getTierSize(tier, spec.leafCount()) - firstIndex);
        height = subtreeHeight;
        firstLeafPosition = firstPosition;
        int computedCount = isUniform ? 1 << height : leafCount;
        lanes = selector.selectLanes(computedCount);
        laneBits = Integer.numberOfTrailingZeros(lanes.getLaneCount());
        setTree(lanes, spec);
        stream.readSecrets(spec, firstPosition, computedCount, secrets);
        encodeSecrets(neighbors, firstPosition, computedCount);
        for (int index = 0; index < computedCount; index++) {
            leafMessages[getOffset(0, index, LEAF_WORD_COUNT) + (TreeHashes.SUBJECT_WORD << laneBits)] =
                    shape.getSubject(tier, firstIndex + Math.min(index, leafCount - 1), asnByIndex);
        }
        TreeHashes.setKind(lanes, TreeHashes.LEAF);
        lanes.clearMessages(LEAF_WORD_COUNT);
        hashLevel(0, leafMessages, LEAF_WORD_COUNT);
        TreeHashes.setKind(lanes, TreeHashes.NODE);
        for (int level = 1; level <= height; level++) {
            clearEmptySibling(level - 1, leafCount);
            if (getRowBits(level - 1) > 0) {
                hashLevel(level, levels[level - 1], BLOCK_WORD_COUNT);
            } else {
                pairLanes(level - 1);
                hashRow(level, 0);
            }
        }
    }

    /** Copies a node of the current subtree. Level 0 has the leaves. */
    void copyNode(int level, int index, byte[] output, int outputOffset) {
        int offset = getOffset(level, index, HASH_WORD_COUNT);
        copyWords(levels[level], offset, HASH_WORD_COUNT, output, outputOffset);
    }

    /** Writes the type, the secret and the lowest {@code siblingCount} siblings of a proof in the current subtree. */
    void writeProofStart(int index, int siblingCount, byte[] output, int proofOffset) {
        int offset = getOffset(0, index, LEAF_WORD_COUNT);
        output[proofOffset] = (byte) leafMessages[offset + (TreeHashes.PROVIDER_WORD << laneBits)];
        copyWords(leafMessages, offset, SECRET_WORD_COUNT, output, proofOffset + Proofs.SECRET_OFFSET);
        for (int level = 0; level < siblingCount; level++) {
            copyNode(level, (index >>> level) ^ 1, output, proofOffset + Proofs.SIBLINGS_OFFSET + level * HASH_LENGTH);
        }
    }

    /** Hashes one node above the subtrees. The three offsets are in {@code nodes}. */
    void hashNode(TreeSpec spec, int position, byte[] nodes, int leftOffset, int rightOffset, int parentOffset) {
        setTree(nodeHasher, spec);
        TreeHashes.setPosition(nodeHasher, 0, position);
        nodeHasher.setMessageBytes(0, 0, nodes, leftOffset);
        nodeHasher.setMessageBytes(0, HASH_WORD_COUNT, nodes, rightOffset);
        nodeHasher.compress();
        nodeHasher.writeOutput(0, 0, nodes, parentOffset);
        nodeHasher.writeOutput(0, HASH_WORD_COUNT / 2, nodes, parentOffset + HASH_LENGTH / 2);
    }

    private static void setTree(Blake3Lanes target, TreeSpec spec) {
        for (int lane = 0; lane < target.getLaneCount(); lane++) {
            TreeHashes.setTree(
                    target, lane, spec.network(), spec.epoch(), spec.shape().getNumber(), spec.leafCount());
        }
    }

    private void encodeSecrets(NeighborLeaves neighbors, int firstPosition, int leafCount) {
        int cursor = neighbors.findCursor(firstPosition);
        int stride = lanes.getLaneCount();
        for (int index = 0; index < leafCount; index++) {
            int mask = neighbors.getMatchMask(cursor, firstPosition + index);
            int source = index * SECRET_WORD_COUNT;
            int target = getOffset(0, index, LEAF_WORD_COUNT);
            leafMessages[target] = secrets[source] ^ (neighbors.getSecretPatch(cursor, 0) & mask);
            leafMessages[target + stride] = secrets[source + 1] ^ (neighbors.getSecretPatch(cursor, 1) & mask);
            leafMessages[target + 2 * stride] = secrets[source + 2] ^ (neighbors.getSecretPatch(cursor, 2) & mask);
            leafMessages[target + 3 * stride] = secrets[source + 3] ^ (neighbors.getSecretPatch(cursor, 3) & mask);
            leafMessages[target + TreeHashes.PROVIDER_WORD * stride] = neighbors.getProviderBit(cursor) & mask;
            cursor -= mask;
        }
    }

    private void hashLevel(int level, int[] messages, int wordCount) {
        for (int row = 0; row < 1 << getRowBits(level); row++) {
            lanes.setMessages(messages, (row * wordCount) << laneBits, wordCount);
            hashRow(level, row);
        }
    }

    private void hashRow(int level, int row) {
        int firstPosition = (firstLeafPosition >>> level) + row;
        int rowBits = getRowBits(level);
        for (int lane = 0; lane < lanes.getLaneCount(); lane++) {
            TreeHashes.setPosition(lanes, lane, firstPosition + (lane << rowBits));
        }
        lanes.compress();
        lanes.copyOutputs(levels[level], (row * HASH_WORD_COUNT) << laneBits, HASH_WORD_COUNT);
    }

    /** Sets the messages from a level of one row, whose siblings are in adjacent lanes. */
    private void pairLanes(int childLevel) {
        int[] children = levels[childLevel];
        for (int child = 0; child < 1 << (height - childLevel); child++) {
            for (int word = 0; word < HASH_WORD_COUNT; word++) {
                lanes.setMessageWord(
                        child >>> 1, (child & 1) * HASH_WORD_COUNT + word, children[(word << laneBits) + child]);
            }
        }
    }

    /** A node without leaves is zeros. Only the first one of a level can be a sibling; the others hold stale data. */
    private void clearEmptySibling(int level, int leafCount) {
        int nodeCount = ((leafCount - 1) >>> level) + 1;
        if (nodeCount % 2 == 1) {
            int offset = getOffset(level, nodeCount, HASH_WORD_COUNT);
            for (int word = 0; word < HASH_WORD_COUNT; word++) {
                levels[level][offset + (word << laneBits)] = 0;
            }
        }
    }

    /** Returns the binary logarithm of the level's row count. */
    private int getRowBits(int level) {
        return Math.max(0, height - level - laneBits);
    }

    /** Returns the array index of the first of a node's {@code wordCount} words. */
    private int getOffset(int level, int index, int wordCount) {
        int rowBits = getRowBits(level);
        int row = index & ((1 << rowBits) - 1);
        return ((row * wordCount) << laneBits) + (index >>> rowBits);
    }

    private void copyWords(int[] words, int offset, int wordCount, byte[] output, int outputOffset) {
        for (int word = 0; word < wordCount; word++) {
            Blake3Lanes.INT.set(output, outputOffset + word * Integer.BYTES, words[offset + (word << laneBits)]);
        }
    }
}
