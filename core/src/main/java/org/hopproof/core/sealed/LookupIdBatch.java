package org.hopproof.core.sealed;

import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.LeafAddress;

/**
 * Derives the ids of up to {@link #CAPACITY} lookups together. A lookup also names {@link LeafAddress#getProofLength},
 * the prefix of the entry that it needs. Allocates nothing, and is not thread-safe.
 */
public final class LookupIdBatch {
    public static final int CAPACITY = KeyStreamBatch.CAPACITY;
    public static final int ID_LENGTH = 16;

    private static final ThreadLocal<LookupIdBatch> SINGLE_BATCH =
            ThreadLocal.withInitial(() -> new LookupIdBatch(LaneSelector.Mode.SCALAR));

    private final KeyStreamBatch streams;

    public LookupIdBatch(LaneSelector.Mode mode) {
        streams = new KeyStreamBatch(mode);
    }

    /** Derives one id, and allocates. */
    public static byte[] deriveId(LeafAddress address, TokenKind kind, long firstHalf, long secondHalf) {
        byte[] id = new byte[ID_LENGTH];
        LookupIdBatch batch = SINGLE_BATCH.get();
        batch.addLookup(address, kind, firstHalf, secondHalf, id, 0);
        batch.writeIds();
        return id;
    }

    public int getSize() {
        return streams.getSize();
    }

    /**
     * Adds a lookup, whose id {@link #writeIds} writes at {@code offset} in {@code output}.
     *
     * @throws IllegalStateException if the batch is full
     */
    public void addLookup(
            LeafAddress address, TokenKind kind, long firstHalf, long secondHalf, byte[] output, int offset) {
        streams.addRange(address, kind, firstHalf, secondHalf, output, offset, ID_LENGTH);
    }

    /** Writes the ids and empties the batch. */
    public void writeIds() {
        streams.writeIds();
    }
}
