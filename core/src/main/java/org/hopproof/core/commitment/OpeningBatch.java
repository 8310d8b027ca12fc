package org.hopproof.core.commitment;

/** Checks up to {@link #CAPACITY} openings together. Not thread-safe: each thread has its own instance. */
public final class OpeningBatch {
    public static final int CAPACITY = Long.SIZE;

    private final OpeningVerifier verifier = new OpeningVerifier();
    private int size;
    private long validMask;

    public int getSize() {
        return size;
    }

    /**
     * Adds an opening with the arguments of {@link OpeningVerifier#verifyOpening}, and returns its index in the batch.
     * The batch must not be full. {@code root} and the bytes of the opening must stay unchanged until {@link
     * #verifyOpenings}.
     */
    public int addOpening(
            int network,
            int epoch,
            int subject,
            int subjectIndex,
            int leafCount,
            byte[] root,
            byte[] opening,
            int offset,
            int length) {
        if (verifier.verifyOpening(network, epoch, subject, subjectIndex, leafCount, root, opening, offset, length)) {
            validMask |= 1L << size;
        }
        return size++;
    }

    /** Empties the batch. Bit {@code i} of the result is set if the opening with index {@code i} matches its root. */
    public long verifyOpenings() {
        long mask = validMask;
        validMask = 0;
        size = 0;
        return mask;
    }
}
