package org.hopproof.core.sealed;

import java.util.Objects;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.ProofBatch;
import org.hopproof.core.proof.Proofs;

/**
 * Decrypts and checks up to {@link #CAPACITY} sealed and live answers in place, in the buffers that received them. It
 * allocates nothing, and is not thread-safe.
 *
 * <p>The answers' ranges must be disjoint, and stay unchanged until {@link #openAnswers}. After
 * that, a valid answer's range starts with a proof, which {@link Proofs} reads. A sealed answer has no authentication tag:
 * the root authenticates it. But the root does not bind the absence of a peer key, which a holder of the token can replace
 * with its lock, so an answer without one does not prove that the subject is no peer.
 */
public final class AnswerBatch {
    public static final int CAPACITY = ProofBatch.CAPACITY;

    /** Fewer answers are decrypted faster with several lanes each. */
    private static final int MIN_LANE_DECRYPTION_COUNT = 6;

    private final KeyStreamBatch streams;
    private final ProofBatch proofs;
    private final ProofBatch.Decryptor decryptor;

    /** By an answer's index, that of its entry in {@link #streams}. */
    private final int[] streamIndices = new int[CAPACITY];

    private boolean hasLiveAnswer;

    public AnswerBatch(LaneSelector.Mode mode) {
        streams = new KeyStreamBatch(mode);
        proofs = new ProofBatch(mode);
        decryptor = (laneCount, indices, first, count) ->
                streams.startKeyStreams(laneCount, streamIndices, indices, first, count);
    }

    public int getSize() {
        return proofs.getSize();
    }

    /**
     * Adds a relay's reply, and returns its index in the batch. It is the prefix of {@link LeafAddress#getProofLength}
     * bytes. Any other {@code length} makes it invalid.
     *
     * @throws IllegalStateException if the batch is full
     */
    public int addSealedAnswer(
            LeafAddress address,
            TokenKind kind,
            long firstHalf,
            long secondHalf,
            byte[] bytes,
            int offset,
            int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        int proofLength = address.getProofLength();
        if (!address.hasLeaf() || length != proofLength) {
            return addRejectedAnswer();
        }
        int index = proofs.addProof(address, kind == TokenKind.LINK, bytes, offset, proofLength);
        streamIndices[index] = streams.getSize();
        streams.addRange(address, kind, firstHalf, secondHalf, bytes, offset, proofLength);
        return index;
    }

    /**
     * Adds the proof of a live reply, and returns its index in the batch. A {@code length} other than {@link
     * LeafAddress#getPaddedLength} makes it invalid. The padding is not read.
     *
     * @throws IllegalStateException if the batch is full
     */
    public int addLiveAnswer(LeafAddress address, byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        hasLiveAnswer = true;
        return address.hasLeaf() && length == address.getPaddedLength()
                ? proofs.addProof(address, false, bytes, offset, address.getProofLength())
                : addRejectedAnswer();
    }

    /** Takes an index for an outcome that needs no check, such as a miss. */
    public int addRejectedAnswer() {
        return proofs.addRejectedProof();
    }

    /** Empties the batch. Bit {@code i} of the result is set if the answer with index {@code i} matches its root. */
    public long openAnswers() {
        hasLiveAnswer = false;
        streams.applyKeyStreams();
        return proofs.verifyProofs();
    }

    /** Like {@link #openAnswers} and faster, but decrypts only the type and the secret for certain, and not the siblings. */
    public long checkAnswers() {
        if (hasLiveAnswer || streams.getSize() < MIN_LANE_DECRYPTION_COUNT) {
            return openAnswers();
        }
        long validMask = proofs.verifyEncryptedProofs(decryptor);
        streams.clear();
        return validMask;
    }
}
