package org.hopproof.core.proof;

import static org.hopproof.core.crypto.Blake3Lanes.HASH_LENGTH;
import static org.hopproof.core.proof.TreeShape.LAST_TIER;
import static org.hopproof.core.proof.TreeShape.TIER_COUNT;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.crypto.LaneSelector;
import org.jspecify.annotations.Nullable;

/**
 * A prover's tree. It stores the levels above subtrees of a chosen height, which changes no hash, and recomputes a
 * subtree when a proof needs it. Immutable and thread-safe.
 *
 * <p>{@code asnByIndex} maps a directory index to its ASN. Indices are append-only, so any directory with at least
 * {@code leafCount} entries gives the same result.
 */
public final class TieredTree {
    /** 32 leaves, for a host with few networks. A tree of 80,000 leaves stores 180 KB. */
    public static final int SMALL_SUBTREE_HEIGHT = 5;

    /** 512 leaves, for a host with thousands of networks. A tree of 80,000 leaves stores 12 KB. */
    public static final int LARGE_SUBTREE_HEIGHT = SubtreeHasher.MAX_HEIGHT;

    private static final ThreadLocal<SubtreeHasher> HASHER =
            ThreadLocal.withInitial(() -> new SubtreeHasher(LaneSelector.Mode.AUTOMATIC));

    /** {@link #nodes} starts with zeros, which stand for every node without leaves. */
    private static final int EMPTY_OFFSET = 0;

    private final TreeSpec spec;
    private final NeighborLeaves neighbors;
    private final int subtreeHeight;

    /** The empty node, the three nodes that join the tiers, and the stored levels of each tier, lowest first. */
    private final byte[] nodes;

    /** By tier and level, the offset in {@link #nodes}. */
    private final int[][] levelOffsets = new int[TIER_COUNT][];

    TieredTree(TreeSpec spec, IntUnaryOperator asnByIndex, int subtreeHeight, SubtreeHasher hasher) {
        if (subtreeHeight < 0 || subtreeHeight > LARGE_SUBTREE_HEIGHT) {
            throw new IllegalArgumentException(
                    "subtreeHeight " + subtreeHeight + " is outside 0 to " + LARGE_SUBTREE_HEIGHT);
        }
        this.spec = spec;
        this.subtreeHeight = subtreeHeight;
        neighbors = new NeighborLeaves(spec, hasher.stream, hasher.peerLocks);
        int length = TIER_COUNT * HASH_LENGTH;
        for (int tier = 0; tier < TIER_COUNT; tier++) {
            levelOffsets[tier] = new int[spec.shape().getTierHeight(tier, spec.leafCount()) + 1];
            for (int level = getLowestLevel(tier); level <= getHeight(tier); level++) {
                levelOffsets[tier][level] = length;
                length += getNodeCount(tier, level) * HASH_LENGTH;
            }
        }
        nodes = new byte[length];
        for (int tier = LAST_TIER; tier >= 0; tier--) {
            hashTier(tier, asnByIndex, hasher);
            if (tier < LAST_TIER) {
                int position = TreeShape.getRootPosition(tier) >>> 1;
                hasher.hashNode(
                        spec, position, nodes, getRootOffset(tier), getSuffixOffset(tier + 1), getSuffixOffset(tier));
            }
        }
    }

    public static TieredTree build(TreeSpec spec, IntUnaryOperator asnByIndex, int subtreeHeight) {
        return new TieredTree(spec, asnByIndex, subtreeHeight, HASHER.get());
    }

    public TreeSpec getSpec() {
        return spec;
    }

    public byte[] getRoot() {
        return Arrays.copyOfRange(nodes, getSuffixOffset(0), getSuffixOffset(0) + HASH_LENGTH);
    }

    /** Returns a new address in this tree, without a subject. */
    public LeafAddress createAddress() {
        return new LeafAddress().setTree(spec.network(), spec.epoch(), spec.shape(), spec.leafCount(), getRoot(), 0);
    }

    /** Returns the bytes of the stored hashes. */
    public int getStoredLength() {
        return nodes.length;
    }

    /**
     * Returns the proof of a live reply: it never has a peer key, zeros pad it to {@link Proofs#getPaddedLength}, and it
     * takes the same time for every relation and tier. The network's own index gives the provider claim.
     */
    public byte[] createProof(int subjectIndex, IntUnaryOperator asnByIndex) {
        return createProofs(new int[] {subjectIndex}, asnByIndex, HASHER.get(), true)[0];
    }

    /** Like {@link #createProof} for each subject, but recomputes no subtree twice, and its time shows the tiers. */
    public byte[][] createProofs(int[] subjectIndices, IntUnaryOperator asnByIndex) {
        return createProofs(subjectIndices, asnByIndex, HASHER.get(), false);
    }

    byte[][] createProofs(int[] subjectIndices, IntUnaryOperator asnByIndex, SubtreeHasher hasher, boolean isUniform) {
        long[] requests = new long[subjectIndices.length];
        for (int index = 0; index < requests.length; index++) {
            requests[index] = (long) getPosition(subjectIndices[index]) << Integer.SIZE | index;
        }
        Arrays.sort(requests);
        byte[][] proofs = new byte[requests.length][];
        int hashedPosition = TreeShape.NO_POSITION;
        for (long request : requests) {
            int position = (int) (request >>> Integer.SIZE);
            int tier = TreeShape.getTier(position);
            int index = position - spec.shape().getFirstPosition(tier, spec.leafCount());
            int height = getLowestLevel(tier);
            int firstIndex = index >>> height << height;
            if (position >>> height != hashedPosition) {
                hashedPosition = position >>> height;
                hasher.hashSubtree(
                        spec,
                        neighbors,
                        asnByIndex,
                        tier,
                        firstIndex,
                        isUniform ? getLowestLevel(LAST_TIER) : height,
                        isUniform);
            }
            byte[] proof = new byte[Proofs.getPaddedLength(spec.leafCount())];
            hasher.writeProofStart(index - firstIndex, height, proof, 0);
            writeStoredSiblings(tier, index, proof);
            proofs[(int) request] = proof;
        }
        return proofs;
    }

    /** Returns the key that opens the subject's secret, or null if the subject is not a peer. */
    public byte @Nullable [] findPeerKey(int subjectIndex) {
        return Arrays.binarySearch(spec.peerIndices(), subjectIndex) >= 0
                ? HASHER.get().stream.readBytes(spec, getPosition(subjectIndex), 1)
                : null;
    }

    /**
     * Raises {@link IllegalStateException} unless the subject's leaf in {@code proof} has the relation of the specification.
     * This shares no state with the build, so it detects a leaf that a faulty compiler or machine has changed.
     */
    public void checkLeaf(int subjectIndex, byte[] proof) {
        boolean isProvider = Arrays.binarySearch(spec.providerIndices(), subjectIndex) >= 0;
        byte[] peerKey = findPeerKey(subjectIndex);
        if (Proofs.isProvider(proof, 0) != isProvider
                || (peerKey != null
                        && !new PeerLocks()
                                .verifyPeerKey(
                                        createAddress().setSubject(0, subjectIndex),
                                        proof,
                                        Proofs.SECRET_OFFSET,
                                        peerKey,
                                        0))) {
            throw new IllegalStateException(
                    "a leaf of epoch " + spec.epoch() + " contradicts the policy; restart the node");
        }
    }

    /** Returns the 32 secret bytes from which the peer fields of non-peers are derived. */
    public byte[] getDecoyKey() {
        return HASHER.get().stream.readBytes(spec, 0, 2);
    }

    private int getPosition(int subjectIndex) {
        int position = spec.findPosition(subjectIndex);
        if (position == TreeShape.NO_POSITION) {
            throw new IllegalArgumentException(
                    "subjectIndex " + subjectIndex + " is outside leafCount " + spec.leafCount());
        }
        return position;
    }

    /** Hashes the largest subtrees whatever is stored, because small ones leave lanes unused. */
    private void hashTier(int tier, IntUnaryOperator asnByIndex, SubtreeHasher hasher) {
        int height = Math.min(SubtreeHasher.MAX_HEIGHT, getHeight(tier));
        for (int subtree = 0; subtree < getNodeCount(tier, height); subtree++) {
            hasher.hashSubtree(spec, neighbors, asnByIndex, tier, subtree << height, height, false);
            for (int level = getLowestLevel(tier); level <= height; level++) {
                int firstIndex = subtree << (height - level);
                int count = Math.min(1 << (height - level), getNodeCount(tier, level) - firstIndex);
                for (int index = 0; index < count; index++) {
                    hasher.copyNode(level, index, nodes, getNodeOffset(tier, level, firstIndex + index));
                }
            }
        }
        for (int level = height + 1; level <= getHeight(tier); level++) {
            int firstPosition = TreeShape.getRootPosition(tier) << (getHeight(tier) - level);
            for (int index = 0; index < getNodeCount(tier, level); index++) {
                hasher.hashNode(
                        spec,
                        firstPosition + index,
                        nodes,
                        getNodeOffset(tier, level - 1, 2 * index),
                        getNodeOffset(tier, level - 1, 2 * index + 1),
                        getNodeOffset(tier, level, index));
            }
        }
    }

    private void writeStoredSiblings(int tier, int index, byte[] proof) {
        int level = getLowestLevel(tier);
        for (; level < getHeight(tier); level++) {
            copySibling(getNodeOffset(tier, level, (index >>> level) ^ 1), proof, level);
        }
        if (tier < LAST_TIER) {
            copySibling(getSuffixOffset(tier + 1), proof, level++);
        }
        for (int earlierTier = tier - 1; earlierTier >= 0; earlierTier--) {
            copySibling(getRootOffset(earlierTier), proof, level++);
        }
    }

    private void copySibling(int nodeOffset, byte[] proof, int level) {
        System.arraycopy(nodes, nodeOffset, proof, Proofs.SIBLINGS_OFFSET + level * HASH_LENGTH, HASH_LENGTH);
    }

    private int getHeight(int tier) {
        return levelOffsets[tier].length - 1;
    }

    /** Returns the lowest stored level. */
    private int getLowestLevel(int tier) {
        return Math.min(subtreeHeight, getHeight(tier));
    }

    /** Returns the number of the level's nodes that have leaves. */
    private int getNodeCount(int tier, int level) {
        return ((spec.shape().getTierSize(tier, spec.leafCount()) - 1) >> level) + 1;
    }

    private int getNodeOffset(int tier, int level, int index) {
        return index < getNodeCount(tier, level) ? levelOffsets[tier][level] + index * HASH_LENGTH : EMPTY_OFFSET;
    }

    private int getRootOffset(int tier) {
        return getNodeOffset(tier, getHeight(tier), 0);
    }

    /** Returns the offset of the node that covers {@code firstTier} and all later tiers. */
    private int getSuffixOffset(int firstTier) {
        return firstTier == LAST_TIER ? getRootOffset(LAST_TIER) : (1 + firstTier) * HASH_LENGTH;
    }
}
