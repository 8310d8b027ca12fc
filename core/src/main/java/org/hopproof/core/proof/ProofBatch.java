package org.hopproof.core.proof;

import java.util.Arrays;
import java.util.Objects;
import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.VectorSupport;
import org.jspecify.annotations.Nullable;

/**
 * Checks up to {@link #CAPACITY} proofs of any trees together, one in each lane. It reads them in place, allocates
 * nothing, and is not thread-safe.
 */
public final class ProofBatch {
    public static final int CAPACITY = Long.SIZE;

    /** Supplies keystreams in the lanes of their proofs, so that siblings are decrypted there and never transposed back. */
    public interface Decryptor {
        /**
         * Decrypts the type and the secret of the proofs with the {@code count} indices from {@code first} on, in place.
         * Returns {@code laneCount} lanes with their streams, whose output blocks from 1 on each cover two siblings.
         */
        Blake3Lanes startKeyStreams(int laneCount, int[] indices, int first, int count);
    }

    private static final class Entry {
        final LeafAddress address = new LeafAddress();
        final int index;
        byte[] bytes = new byte[0];
        int offset;
        int depth;
        int maxType;

        Entry(int index) {
            this.index = index;
        }
    }

    private final LaneSelector selector;
    private final PeerLocks peerLocks = new PeerLocks();
    private final DepthOrder order = new DepthOrder();
    private final Entry[] entries = new Entry[CAPACITY];
    private final int[] sortedIndices = new int[CAPACITY];
    private final int[] siblings = new int
            [TreeShape.getMaxDepth(TreeShape.MAX_LEAF_COUNT)
                    * Blake3Lanes.HASH_WORD_COUNT
                    * VectorSupport.getLaneCount()];
    private int size;

    public ProofBatch(LaneSelector.Mode mode) {
        selector = new LaneSelector(mode, TreeHashes::createLanes);
        Arrays.setAll(entries, Entry::new);
    }

    public int getSize() {
        return size;
    }

    /**
     * Adds a proof, and returns its index in the batch. A subject without a leaf, or a {@code length} other than {@link
     * LeafAddress#getProofLength}, makes it invalid. The bytes are not read before {@link #verifyProofs}.
     *
     * @param allowsPeerKey whether the type may be {@link Proofs#PEER}
     * @throws IllegalStateException if the batch is full
     */
    public int addProof(LeafAddress address, boolean allowsPeerKey, byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        int index = addRejectedProof();
        if (address.hasLeaf() && length == address.getProofLength()) {
            Entry entry = entries[index];
            entry.address.copyFrom(address);
            if (entry.bytes != bytes) {
                entry.bytes = bytes;
            }
            entry.offset = offset;
            entry.depth = TreeShape.getDepth(address.position);
            entry.maxType = allowsPeerKey ? Proofs.PEER : Proofs.PROVIDER;
            order.addIndex(index, entry.depth);
        }
        return index;
    }

    /** Checks one proof without a peer key. The batch must be empty. */
    public boolean verifyProof(LeafAddress address, byte[] bytes, int offset, int length) {
        addProof(address, false, bytes, offset, length);
        return verifyProofs() == 1;
    }

    /** Takes an index for a proof that the caller has already rejected. */
    public int addRejectedProof() {
        if (size == CAPACITY) {
            throw new IllegalStateException("the batch already has " + CAPACITY + " proofs");
        }
        return size++;
    }

    /** Empties the batch. Bit {@code i} of the result is set if the proof with index {@code i} is valid. */
    public long verifyProofs() {
        return verifyEncryptedProofs(null);
    }

    /** Like {@link #verifyProofs}. With {@code decryptor}, every proof is encrypted, and its siblings stay so. */
    public long verifyEncryptedProofs(@Nullable Decryptor decryptor) {
        int count = order.drainIndices(sortedIndices);
        size = 0;
        long validMask = 0;
        for (int first = 0; first < count; ) {
            Blake3Lanes lanes = selector.selectLanes(count - first);
            int groupSize = Math.min(lanes.getLaneCount(), count - first);
            Blake3Lanes keyStream = decryptor == null
                    ? null
                    : decryptor.startKeyStreams(lanes.getLaneCount(), sortedIndices, first, groupSize);
            hashLeaves(lanes, first, groupSize);
            validMask |= verifyPaths(lanes, keyStream, first, groupSize);
            first += groupSize;
        }
        return validMask;
    }

    private void hashLeaves(Blake3Lanes lanes, int first, int groupSize) {
        TreeHashes.setKind(lanes, TreeHashes.LEAF);
        lanes.clearMessages(TreeHashes.LEAF_WORD_COUNT);
        for (int lane = 0; lane < groupSize; lane++) {
            Entry entry = entries[sortedIndices[first + lane]];
            byte[] secret = entry.bytes;
            int secretOffset = entry.offset + Proofs.SECRET_OFFSET;
            if (Proofs.hasPeerKey(entry.bytes, entry.offset)) {
                secret = peerLocks.computeLock(entry.address, entry.bytes, secretOffset);
                secretOffset = 0;
            }
            TreeHashes.setLeaf(
                    lanes,
                    lane,
                    secret,
                    secretOffset,
                    entry.address.subject,
                    entry.bytes[entry.offset] & Proofs.PROVIDER);
            TreeHashes.setAddress(lanes, lane, entry.address);
            lanes.readWords(
                    lane,
                    entry.bytes,
                    entry.offset + Proofs.SIBLINGS_OFFSET,
                    entry.depth * Blake3Lanes.HASH_LENGTH,
                    siblings);
        }
        lanes.compress();
    }

    /** Compares each lane with its root when its siblings end. */
    private long verifyPaths(Blake3Lanes lanes, @Nullable Blake3Lanes keyStream, int first, int groupSize) {
        TreeHashes.setKind(lanes, TreeHashes.NODE);
        long validMask = 0;
        int activeCount = groupSize;
        for (int level = 0; activeCount > 0; level++) {
            if (keyStream != null && level % 2 == 0) {
                keyStream.fillOutputBlock(1 + level / 2);
                keyStream.compress();
            }
            lanes.compressParents(TreeHashes.POSITION_WORD, siblings, level, keyStream);
            while (activeCount > 0 && entries[sortedIndices[first + activeCount - 1]].depth == level + 1) {
                Entry entry = entries[sortedIndices[first + --activeCount]];
                if (Byte.toUnsignedInt(entry.bytes[entry.offset]) <= entry.maxType
                        && entry.address.matchesRoot(lanes, activeCount)) {
                    validMask |= 1L << entry.index;
                }
            }
        }
        return validMask;
    }
}
