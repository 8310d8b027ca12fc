package org.hopproof.core.migration;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * A dense salted Merkle tree with one leaf for each directory index. It stores the levels above subtrees of a chosen
 * height, which changes no hash, and recomputes a subtree when an opening needs it. Immutable and thread-safe.
 *
 * <p>{@code asnByIndex} maps a directory index to its ASN. Indices are append-only, so any directory with at least
 * {@code leafCount} entries gives the same result.
 */
public final class CommitmentTree {
    /** Receives openings: the one for {@code subjectIndices[i]} is written at {@code firstOffset + i * stride}. */
    public record OpeningBuffer(int[] subjectIndices, byte[] bytes, int firstOffset, int stride) {
        int getOffset(int position) {
            return firstOffset + position * stride;
        }
    }

    /** 27 leaves: an opening takes 40 hashes, and a tree of 40,000 leaves stores 71 KB. */
    public static final int SMALL_SUBTREE_HEIGHT = TreeLevels.getHeight(25);

    /** 243 leaves: an opening takes 364 hashes, and a tree of 40,000 leaves stores 8 KB. */
    public static final int LARGE_SUBTREE_HEIGHT = TreeLevels.getHeight(200);

    private final Leaves leaves;
    private final byte[] peerLocks;
    private final int subtreeHeight;
    private final int subtreeCapacity;
    private final int subtreeCount;
    private final int upperHeight;
    private final byte[] upperLevels;

    private CommitmentTree(Leaves leaves, int maxSubtreeHeight) {
        this.leaves = leaves;
        peerLocks = SubtreeBuilder.getInstance().computePeerLocks(leaves);
        subtreeHeight = Math.min(maxSubtreeHeight, TreeLevels.getHeight(leaves.leafCount()));
        subtreeCapacity = TreeLevels.getCapacity(subtreeHeight);
        subtreeCount = (leaves.leafCount() - 1) / subtreeCapacity + 1;
        upperHeight = TreeLevels.getHeight(subtreeCount);
        upperLevels = new byte[TreeLevels.getLength(subtreeCount, upperHeight)];
    }

    public static CommitmentTree build(Leaves leaves, IntUnaryOperator asnByIndex) {
        return build(leaves, asnByIndex, new OpeningBuffer(new int[0], new byte[0], 0, 0), LARGE_SUBTREE_HEIGHT);
    }

    /** Builds the tree and fills {@code openings}, whose indices must ascend, at no extra hashing cost. {@code subtreeHeight} is at most {@link #LARGE_SUBTREE_HEIGHT}. */
    public static CommitmentTree build(
            Leaves leaves, IntUnaryOperator asnByIndex, OpeningBuffer openings, int subtreeHeight) {
        int[] indices = openings.subjectIndices();
        Leaves.checkIndices("subjectIndices", indices, leaves.leafCount());
        CommitmentTree tree = new CommitmentTree(leaves, subtreeHeight);
        SubtreeBuilder builder = SubtreeBuilder.getInstance();
        int next = 0;
        for (int subtree = 0; subtree < tree.subtreeCount; subtree++) {
            builder.buildSubtree(leaves, tree.peerLocks, asnByIndex, tree.subtreeHeight, subtree);
            builder.copyRoot(tree.upperLevels, subtree * Sha256.LENGTH);
            for (; next < indices.length && indices[next] / tree.subtreeCapacity == subtree; next++) {
                builder.writeLowerOpening(indices[next], openings.bytes(), openings.getOffset(next));
            }
        }
        builder.hashLevels(leaves.seed(), tree.upperLevels, tree.subtreeCount, tree.subtreeHeight, tree.upperHeight);
        for (int i = 0; i < indices.length; i++) {
            tree.writeUpperOpening(indices[i], openings.bytes(), openings.getOffset(i));
        }
        return tree;
    }

    public Leaves getLeaves() {
        return leaves;
    }

    public byte[] getRoot() {
        return Arrays.copyOfRange(upperLevels, upperLevels.length - Sha256.LENGTH, upperLevels.length);
    }

    /** Recomputes the subtree of {@code subjectIndex}, in the same time for every relation, and returns the opening. */
    public byte[] createOpening(int subjectIndex, IntUnaryOperator asnByIndex) {
        if (subjectIndex < 0 || subjectIndex >= leaves.leafCount()) {
            throw new IllegalArgumentException(
                    "subjectIndex " + subjectIndex + " is outside leafCount " + leaves.leafCount());
        }
        byte[] opening = new byte[OpeningVerifier.getOpeningLength(leaves.leafCount())];
        SubtreeBuilder builder = SubtreeBuilder.getInstance();
        builder.buildSubtree(leaves, peerLocks, asnByIndex, subtreeHeight, subjectIndex / subtreeCapacity);
        builder.writeLowerOpening(subjectIndex, opening, 0);
        writeUpperOpening(subjectIndex, opening, 0);
        return opening;
    }

    /** Returns the preimage of the subject's peer lock, or null if the subject is not a peer. */
    public byte @Nullable [] findPeerKey(int subjectIndex) {
        return leaves.isPeer(subjectIndex)
                ? SubtreeBuilder.getInstance().readPeerKey(leaves.seed(), subjectIndex)
                : null;
    }

    /** Returns the secret key for {@link PeerClaims#deriveDecoySecret}. */
    public byte[] getDecoyKey() {
        return SubtreeBuilder.getInstance().readDecoyKey(leaves.seed());
    }

    private void writeUpperOpening(int subjectIndex, byte[] output, int offset) {
        TreeLevels.copySiblings(
                upperLevels,
                subtreeCount,
                upperHeight,
                subjectIndex / subtreeCapacity,
                output,
                offset + TreeHasher.SIBLINGS_OFFSET + subtreeHeight * TreeLevels.SIBLINGS_LENGTH);
    }
}
