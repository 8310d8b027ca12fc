package org.hopproof.prover;

import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.Tokens;
import org.hopproof.prover.store.BundleSpec;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleWriter;

/** Seals the answers of one commitment. The body depends only on what is stored with the seed. */
final class BundleBuilder {
    private BundleBuilder() {}

    /** Returns the empty bundle if {@code tree} is not sealed. */
    static Bundle buildBundle(CommittedPolicy tree, NetworkKeys keys, byte[] federationKey) {
        StoredCommitment row = tree.toStored();
        BundleSpec spec = row.metadata().bundle();
        int asn = row.policy().asn();
        if (!spec.isSealed()) {
            return BundleWriter.createEmpty(asn, row.epoch(), row.root(), keys.getSigner(), federationKey);
        }
        int length = SealedAnswerCipher.getSealedLength(row.leafCount());
        BundleWriter writer = new BundleWriter(asn, row.epoch(), row.root(), length, spec.entryCount());
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        Tokens tokens = new Tokens();
        byte[] idAndKey = new byte[SealedAnswerCipher.ID_LENGTH + SealedAnswerCipher.KEY_LENGTH];
        byte[] ciphertext = new byte[length];
        for (int subject : spec.subjects()) {
            int subjectIndex = tree.findIndex(subject);
            byte[] plaintext = Arrays.copyOf(tree.createOpening(subjectIndex), length);
            byte[] peerKey = tree.findPeerKey(subjectIndex);
            if (peerKey != null) {
                System.arraycopy(peerKey, 0, plaintext, length - PeerClaims.KEY_LENGTH, PeerClaims.KEY_LENGTH);
            }
            long firstHalf = tokens.createLinkToken(spec.tokenKey(), asn, subject);
            long secondHalf = tokens.createSecondHalf(spec.tokenKey(), asn, subject);
            cipher.deriveIdAndKey(firstHalf, secondHalf, asn, subject, row.root(), idAndKey, 0);
            cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, plaintext, 0, length, ciphertext, 0);
            writer.addEntry(idAndKey, 0, ciphertext, 0);
        }
        return writer.buildBundle(row.seed(), keys.getSigner(), federationKey);
    }
}
