package org.hopproof.formats.evidence;

import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.migration.OpeningVerifier;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.PeerLocks;
import org.hopproof.core.proof.ProofBatch;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.log.audit.LogHistory.Commitment;
import org.hopproof.log.directory.Directory;

/** Checks saved proofs in the format of their commitment, which the log states and the evidence does not. Not thread-safe. */
final class ProofChecker {
    private final Directory directory;
    private final ProofBatch proofs = new ProofBatch(LaneSelector.Mode.SCALAR);
    private final PeerLocks locks = new PeerLocks();
    private final OpeningVerifier format1 = new OpeningVerifier();

    ProofChecker(Directory directory) {
        this.directory = directory;
    }

    boolean matchesRoot(Evidence proof, Commitment commitment) {
        byte[] opening = proof.opening();
        TreeShape shape = commitment.shape();
        return shape != null
                ? proofs.verifyProof(locateLeaf(proof, commitment, shape), opening, 0, opening.length)
                : format1.verifyOpening(
                        proof.asn(),
                        proof.epoch(),
                        proof.subject(),
                        directory.findIndex(proof.subject()),
                        commitment.leafCount(),
                        commitment.root(),
                        opening,
                        0,
                        opening.length);
    }

    /** The proof must match the root. Both formats start with the provider byte. */
    static boolean isProvider(Evidence proof) {
        return Proofs.isProvider(proof.opening(), 0);
    }

    /** The proof must match the root. */
    boolean hasValidPeerKey(Evidence proof, Commitment commitment) {
        byte[] key = proof.peerKey();
        if (key == null || key.length != PeerClaims.KEY_LENGTH) {
            return false;
        }
        TreeShape shape = commitment.shape();
        return shape != null
                ? locks.verifyPeerKey(
                        locateLeaf(proof, commitment, shape), proof.opening(), Proofs.SECRET_OFFSET, key, 0)
                : format1.verifyPeerKey(proof.opening(), OpeningVerifier.getPeerLockOffset(0), key, 0);
    }

    private LeafAddress locateLeaf(Evidence proof, Commitment commitment, TreeShape shape) {
        return new LeafAddress()
                .setTree(proof.asn(), proof.epoch(), shape, commitment.leafCount(), commitment.root(), 0)
                .setSubject(proof.subject(), directory.findIndex(proof.subject()));
    }
}
