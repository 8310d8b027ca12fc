package org.hopproof.core.sealed;

import static org.hopproof.core.crypto.Blake3Lanes.BLOCK_LENGTH;
import static org.hopproof.core.crypto.Blake3Lanes.HASH_LENGTH;

import java.util.Arrays;
import java.util.Objects;
import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.DepthOrder;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;

/**
 * Derives the ids or applies the keystreams of up to {@link #CAPACITY} sealed answers. It allocates nothing, and is not
 * thread-safe.
 *
 * <p>An answer's stream is the extended output of BLAKE3's {@code derive_key} over the token, the prover, the subject,
 * the root and the token's kind. Those values must fix the plaintext, because there is no nonce. The id is the first 16
 * bytes. The keystream starts at byte 47, so that the siblings start a block.
 */
final class KeyStreamBatch {
    static final int CAPACITY = Long.SIZE;

    private static final String CONTEXT = "hopproof commitment format 2 sealed answer";
    private static final int ROOT_WORD = 6;
    private static final int KIND_WORD = ROOT_WORD + Blake3Lanes.HASH_WORD_COUNT;
    private static final int INPUT_LENGTH = (KIND_WORD + 1) * Integer.BYTES;
    private static final int SECRET_WORD = (BLOCK_LENGTH - Proofs.SECRET_LENGTH) / Integer.BYTES;

    private static final class Entry {
        final LeafAddress address = new LeafAddress();
        int kind;
        long firstHalf;
        long secondHalf;
        byte[] bytes = new byte[0];
        int offset;
        int length;
        int blockCount;
    }

    private final LaneSelector selector;
    private final DepthOrder order = new DepthOrder();
    private final Entry[] entries = new Entry[CAPACITY];
    private final int[] sortedIndices = new int[CAPACITY];
    private int size;

    KeyStreamBatch(LaneSelector.Mode mode) {
        selector =
                new LaneSelector(mode, laneCount -> Blake3Lanes.createKeyDerivation(laneCount, CONTEXT, INPUT_LENGTH));
        Arrays.setAll(entries, index -> new Entry());
    }

    int getSize() {
        return size;
    }

    /** Adds a range of {@code bytes}: an id for {@link #writeIds}, or a proof for {@link #applyKeyStreams}. */
    void addRange(
            LeafAddress address,
            TokenKind kind,
            long firstHalf,
            long secondHalf,
            byte[] bytes,
            int offset,
            int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (size == CAPACITY) {
            throw new IllegalStateException("the batch already has " + CAPACITY + " entries");
        }
        Entry entry = entries[size];
        entry.address.copyFrom(address);
        entry.kind = kind.ordinal();
        entry.firstHalf = firstHalf;
        entry.secondHalf = secondHalf;
        if (entry.bytes != bytes) {
            entry.bytes = bytes;
        }
        entry.offset = offset;
        entry.length = length;
        entry.blockCount = 1 + (length - Proofs.SIBLINGS_OFFSET + BLOCK_LENGTH - 1) / BLOCK_LENGTH;
        order.addIndex(size++, entry.blockCount);
    }

    /** Overwrites each range with its id, and empties the batch. */
    void writeIds() {
        int count = drainEntries();
        for (int first = 0; first < count; ) {
            Blake3Lanes lanes = selector.selectLanes(count - first);
            int groupSize = Math.min(lanes.getLaneCount(), count - first);
            for (int lane = 0; lane < groupSize; lane++) {
                setInput(lanes, lane, entries[sortedIndices[first + lane]]);
                lanes.setOutputBlock(lane, 0);
            }
            lanes.compress();
            for (int lane = 0; lane < groupSize; lane++) {
                Entry entry = entries[sortedIndices[first + lane]];
                lanes.writeOutput(lane, 0, entry.bytes, entry.offset);
            }
            first += groupSize;
        }
    }

    /** Encrypts or decrypts each range in place, and empties the batch. */
    void applyKeyStreams() {
        int count = drainEntries();
        for (int first = 0; first < count; ) {
            int blockCount = entries[sortedIndices[first]].blockCount;
            Blake3Lanes lanes = selector.selectLanes((count - first) * blockCount);
            int groupSize = Math.min(lanes.getLaneCount(), count - first);
            applyGroup(lanes, first, groupSize, blockCount);
            first += groupSize;
        }
    }

    /** See {@link ProofBatch.Decryptor}. {@code entryIndices} maps a proof's index to the order of {@link #addRange}. */
    Blake3Lanes startKeyStreams(int laneCount, int[] entryIndices, int[] indices, int first, int count) {
        Blake3Lanes lanes = selector.getLanes(laneCount);
        for (int lane = 0; lane < count; lane++) {
            setInput(lanes, lane, entries[entryIndices[indices[first + lane]]]);
        }
        lanes.fillOutputBlock(0);
        lanes.compress();
        for (int lane = 0; lane < count; lane++) {
            applyBlock(lanes, lane, entries[entryIndices[indices[first + lane]]], 0);
        }
        return lanes;
    }

    void clear() {
        size = 0;
        order.clear();
    }

    private int drainEntries() {
        size = 0;
        return order.drainIndices(sortedIndices);
    }

    /** Blocks are independent, so a small group gives each answer several lanes, and one answer needs one pass. */
    private void applyGroup(Blake3Lanes lanes, int first, int groupSize, int blockCount) {
        int lanesPerEntry = Math.min(blockCount, lanes.getLaneCount() / groupSize);
        for (int index = 0, lane = 0; index < groupSize; index++) {
            for (int copy = 0; copy < lanesPerEntry; copy++, lane++) {
                setInput(lanes, lane, entries[sortedIndices[first + index]]);
                lanes.setOutputBlock(lane, copy);
            }
        }
        for (int firstBlock = 0; firstBlock < blockCount; firstBlock += lanesPerEntry) {
            lanes.compress();
            for (int index = 0, lane = 0; index < groupSize; index++) {
                for (int block = firstBlock; block < firstBlock + lanesPerEntry; block++, lane++) {
                    applyBlock(lanes, lane, entries[sortedIndices[first + index]], block);
                    lanes.setOutputBlock(lane, block + lanesPerEntry);
                }
            }
        }
    }

    private static void setInput(Blake3Lanes lanes, int lane, Entry entry) {
        long networks =
                (long) entry.address.getSubject() << Integer.SIZE | Integer.toUnsignedLong(entry.address.getNetwork());
        // The root replaces the last pair.
        lanes.setMessageLongs(lane, 0, entry.firstHalf, entry.secondHalf, networks, 0);
        entry.address.loadRoot(lanes, lane, ROOT_WORD);
        lanes.setMessageWord(lane, KIND_WORD, entry.kind);
    }

    private static void applyBlock(Blake3Lanes lanes, int lane, Entry entry, int block) {
        if (block == 0) {
            entry.bytes[entry.offset] ^= (byte) (lanes.getOutputWord(lane, SECRET_WORD - 1) >>> 24);
            lanes.xorOutput(lane, SECRET_WORD, entry.bytes, entry.offset + Proofs.SECRET_OFFSET);
            return;
        }
        int start = Proofs.SIBLINGS_OFFSET + (block - 1) * BLOCK_LENGTH;
        if (start < entry.length) {
            applyHalfBlock(lanes, lane, 0, entry.bytes, entry.offset + start);
        }
        if (start + HASH_LENGTH < entry.length) {
            applyHalfBlock(lanes, lane, Blake3Lanes.HASH_WORD_COUNT, entry.bytes, entry.offset + start + HASH_LENGTH);
        }
    }

    private static void applyHalfBlock(Blake3Lanes lanes, int lane, int firstWord, byte[] bytes, int offset) {
        lanes.xorOutput(lane, firstWord, bytes, offset);
        lanes.xorOutput(lane, firstWord + Blake3Lanes.HASH_WORD_COUNT / 2, bytes, offset + HASH_LENGTH / 2);
    }
}
