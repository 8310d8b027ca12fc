package org.hopproof.core.sealed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.TieredTree;

/**
 * Creates the entries of a bundle. It takes a tree and no plaintext, so the root, the subject and the token's kind fix
 * each plaintext, and no keystream encrypts two. Not thread-safe.
 */
public final class AnswerSealer {
    /** One entry to seal: the answer about the subject at {@code subjectIndex}, under the two halves of a token. */
    public record Request(int subjectIndex, TokenKind kind, long firstHalf, long secondHalf) {
        /** Omits the secret fields. */
        @Override
        public String toString() {
            return "Request[" + kind + "]";
        }
    }

    /** Every {@code ciphertext} of a tree has {@link Proofs#getPaddedLength} bytes. Keystream follows the proof. */
    public record Entry(byte[] id, byte[] ciphertext) {}

    private final KeyStreamBatch streams;
    private final LookupIdBatch ids;

    public AnswerSealer(LaneSelector.Mode mode) {
        streams = new KeyStreamBatch(mode);
        ids = new LookupIdBatch(mode);
    }

    /** Returns the entries in the order of {@code requests}, whose subjects must have leaves. */
    public List<Entry> sealAnswers(TieredTree tree, IntUnaryOperator asnByIndex, List<Request> requests) {
        byte[][] proofs = tree.createProofs(
                requests.stream().mapToInt(Request::subjectIndex).toArray(), asnByIndex);
        LeafAddress address = tree.createAddress();
        List<Entry> entries = new ArrayList<>(proofs.length);
        for (Request request : requests) {
            byte[] proof = proofs[entries.size()];
            byte[] peerKey = request.kind == TokenKind.LINK ? tree.findPeerKey(request.subjectIndex) : null;
            if (peerKey != null) {
                proof[0] = Proofs.PEER;
                System.arraycopy(peerKey, 0, proof, Proofs.SECRET_OFFSET, Proofs.SECRET_LENGTH);
            }
            byte[] id = new byte[LookupIdBatch.ID_LENGTH];
            address.setSubject(asnByIndex.applyAsInt(request.subjectIndex), request.subjectIndex);
            ids.addLookup(address, request.kind, request.firstHalf, request.secondHalf, id, 0);
            streams.addRange(address, request.kind, request.firstHalf, request.secondHalf, proof, 0, proof.length);
            entries.add(new Entry(id, proof));
            if (streams.getSize() == KeyStreamBatch.CAPACITY || entries.size() == proofs.length) {
                ids.writeIds();
                streams.applyKeyStreams();
            }
        }
        return entries;
    }
}
