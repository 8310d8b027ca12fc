package org.hopproof.core.migration;

import java.util.function.IntUnaryOperator;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.ConstantTime;
import org.hopproof.core.crypto.KeyStream;
import org.hopproof.core.crypto.Sha256;

/** Hashes one subtree at a time in scratch buffers that fit the L1 cache. Each thread has its own instance. */
final class SubtreeBuilder {
    private static final int MAX_LEAF_COUNT = TreeLevels.getCapacity(CommitmentTree.LARGE_SUBTREE_HEIGHT);

    private static final long LEAF_DOMAIN = 0;
    private static final long PADDING_DOMAIN = 1;
    private static final long DECOY_DOMAIN = 2;

    /** Keystream blocks per leaf (salt, then lock or peer key) and per padding node. */
    private static final long BLOCKS_PER_ITEM = 2;

    private static final ThreadLocal<SubtreeBuilder> INSTANCE = ThreadLocal.withInitial(SubtreeBuilder::new);

    private final TreeHasher hasher = new TreeHasher();
    private final byte[] secrets = new byte[MAX_LEAF_COUNT * TreeHasher.LEAF_SECRET_LENGTH];
    private final KeyStream keyStream = new KeyStream(secrets.length);
    private final byte[] providerBits = new byte[MAX_LEAF_COUNT];
    private final byte[] levels = new byte[TreeLevels.getLength(MAX_LEAF_COUNT, CommitmentTree.LARGE_SUBTREE_HEIGHT)];
    private int firstIndex;
    private int leafCount;
    private int height;

    private SubtreeBuilder() {}

    static SubtreeBuilder getInstance() {
        return INSTANCE.get();
    }

    /** Returns the lock of each peer, followed by one unused lock. */
    byte[] computePeerLocks(Leaves leaves) {
        int[] peers = leaves.peerIndices();
        byte[] locks = new byte[(peers.length + 1) * TreeHasher.LOCK_LENGTH];
        for (int i = 0; i < peers.length; i++) {
            hasher.hashPeerKey(readPeerKey(leaves.seed(), peers[i]), 0, locks, i * TreeHasher.LOCK_LENGTH);
        }
        return locks;
    }

    /** Replaces the scratch buffers' content with the subtree of {@code subtreeHeight} at {@code subtreeIndex}. */
    void buildSubtree(
            Leaves leaves, byte[] peerLocks, IntUnaryOperator asnByIndex, int subtreeHeight, int subtreeIndex) {
        int capacity = TreeLevels.getCapacity(subtreeHeight);
        firstIndex = subtreeIndex * capacity;
        leafCount = Math.min(capacity, leaves.leafCount() - firstIndex);
        height = subtreeHeight;
        keyStream.readBytes(
                leaves.seed(),
                LEAF_DOMAIN,
                firstIndex * BLOCKS_PER_ITEM,
                secrets,
                0,
                leafCount * TreeHasher.LEAF_SECRET_LENGTH);
        applyPolicy(leaves, peerLocks);
        hasher.selectTree(leaves.network(), leaves.epoch());
        for (int i = 0; i < leafCount; i++) {
            hasher.hashLeaf(
                    asnByIndex.applyAsInt(firstIndex + i),
                    providerBits[i],
                    secrets,
                    i * TreeHasher.LEAF_SECRET_LENGTH,
                    levels,
                    i * Sha256.LENGTH);
        }
        hashLevels(leaves.seed(), levels, leafCount, 0, height);
    }

    /**
     * Sets the provider bits, and replaces each peer's key in the keystream with its lock. Every leaf costs the same, so
     * that the time of an opening does not count the neighbors in its subtree.
     */
    private void applyPolicy(Leaves leaves, byte[] peerLocks) {
        int providerPosition = ConstantTime.findLowerBound(leaves.providerIndices(), firstIndex);
        int peerPosition = ConstantTime.findLowerBound(leaves.peerIndices(), firstIndex);
        for (int i = 0; i < leafCount; i++) {
            int providerMask = ConstantTime.getMatchMask(leaves.providerIndices(), providerPosition, firstIndex + i);
            int peerMask = ConstantTime.getMatchMask(leaves.peerIndices(), peerPosition, firstIndex + i);
            providerBits[i] = (byte) -providerMask;
            ConstantTime.copyMasked(
                    peerMask,
                    peerLocks,
                    peerPosition * TreeHasher.LOCK_LENGTH,
                    secrets,
                    i * TreeHasher.LEAF_SECRET_LENGTH + TreeHasher.SALT_LENGTH,
                    TreeHasher.LOCK_LENGTH);
            providerPosition -= providerMask;
            peerPosition -= peerMask;
        }
    }

    /** Fills the {@code levelCount} levels above the first {@code nodeCount} nodes, which are at {@code firstLevel}. */
    void hashLevels(byte[] seed, byte[] nodes, int nodeCount, int firstLevel, int levelCount) {
        int childOffset = 0;
        for (int level = firstLevel; level < firstLevel + levelCount; level++) {
            int paddingOffset = childOffset + nodeCount * Sha256.LENGTH;
            nodeCount = TreeLevels.getParentCount(nodeCount);
            int parentOffset = childOffset + nodeCount * TreeLevels.CHILDREN_LENGTH;
            if (paddingOffset < parentOffset) {
                long blockIndex = level * BLOCKS_PER_ITEM * (TreeLevels.ARITY - 1);
                keyStream.readBytes(
                        seed, PADDING_DOMAIN, blockIndex, nodes, paddingOffset, parentOffset - paddingOffset);
            }
            for (int i = 0; i < nodeCount; i++) {
                hasher.hashNode(
                        nodes, childOffset + i * TreeLevels.CHILDREN_LENGTH, nodes, parentOffset + i * Sha256.LENGTH);
            }
            childOffset = parentOffset;
        }
    }

    void copyRoot(byte[] output, int outputOffset) {
        int rootOffset = TreeLevels.getLength(leafCount, height) - Sha256.LENGTH;
        System.arraycopy(levels, rootOffset, output, outputOffset, Sha256.LENGTH);
    }

    /** Writes the part of an opening that lies in the current subtree. */
    void writeLowerOpening(int subjectIndex, byte[] output, int offset) {
        int position = subjectIndex - firstIndex;
        output[offset] = providerBits[position];
        System.arraycopy(
                secrets,
                position * TreeHasher.LEAF_SECRET_LENGTH,
                output,
                offset + TreeHasher.SALT_OFFSET,
                TreeHasher.LEAF_SECRET_LENGTH);
        TreeLevels.copySiblings(levels, leafCount, height, position, output, offset + TreeHasher.SIBLINGS_OFFSET);
    }

    byte[] readPeerKey(byte[] seed, int subjectIndex) {
        byte[] key = new byte[PeerClaims.KEY_LENGTH];
        keyStream.readBytes(seed, LEAF_DOMAIN, subjectIndex * BLOCKS_PER_ITEM + 1, key, 0, key.length);
        return key;
    }

    byte[] readDecoyKey(byte[] seed) {
        byte[] key = new byte[PeerClaims.SECRET_LENGTH];
        keyStream.readBytes(seed, DECOY_DOMAIN, 0, key, 0, key.length);
        return key;
    }
}
