package org.hopproof.prover;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.Budget.Overlap;
import org.hopproof.prover.budget.Tokens;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleWriter;

/** Seals the answers of one commitment. The body depends only on what is stored with the seed, and on the overlap. */
final class BundleBuilder {
    private BundleBuilder() {}

    /** Returns the empty bundle if {@code tree} is not sealed. */
    static Bundle buildBundle(CommittedPolicy tree, NetworkKeys keys, byte[] federationKey) {
        
        Commitment row = tree.getCommitment();
        
        int asn = tree.policy().asn();
        if (row.getBundle().getTokenKey().isEmpty()) {
            return BundleWriter.createEmpty(asn, row.getEpoch(), tree.getRoot(), keys.getSigner(), federationKey);
        }
        int length = SealedAnswerCipher.getSealedLength(row.getLeafCount());
        BundleWriter writer = new BundleWriter(asn, row.getEpoch(), tree.getRoot(), length, row.getBundle().getEntryCount());
        addAnswers(tree, row.getBundle().getTokenKey().toByteArray(), writer);
        return writer.buildBundle(row.getSeed().toByteArray(), keys.getSigner(), federationKey);
    }

    /** Returns the answers of the sealed {@code tree} under the previous token key. The two bundles share no entry. */
    static Bundle buildExpiringBundle(CommittedPolicy tree, Overlap overlap, NetworkKeys keys, byte[] federationKey) {
        
        Commitment row = tree.getCommitment();
        // The expiry has room, because entryCount exceeds the number of subjects.
        BundleWriter writer = BundleWriter.createExpiring(
                tree.policy().asn(),
                row.getEpoch(),
                tree.getRoot(),
                SealedAnswerCipher.getSealedLength(row.getLeafCount()),
                row.getBundle().getEntryCount(),
                overlap.endMillis());
        addAnswers(tree, overlap.previousTokenKey(), writer);
        byte[] paddingSeed =
                Unpooled.copiedBuffer(row.getSeed().toByteArray(), overlap.previousTokenKey()).array();
        return writer.buildBundle(paddingSeed, keys.getSigner(), federationKey);
    }

    private static void addAnswers(CommittedPolicy tree, byte[] tokenKey, BundleWriter writer) {
        
        Commitment row = tree.getCommitment();
        int asn = tree.policy().asn();
        int length = SealedAnswerCipher.getSealedLength(row.getLeafCount());
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        Tokens tokens = new Tokens();
        byte[] idAndKey = new byte[SealedAnswerCipher.ID_LENGTH + SealedAnswerCipher.KEY_LENGTH];
        byte[] ciphertext = new byte[length];
        for (int subject : row.getBundle().getSubjectsList()) {
            int subjectIndex = tree.findIndex(subject);
            byte[] plaintext = Arrays.copyOf(tree.createOpening(subjectIndex), length);
            byte[] peerKey = tree.findPeerKey(subjectIndex);
            if (peerKey != null) {
                System.arraycopy(peerKey, 0, plaintext, length - PeerClaims.KEY_LENGTH, PeerClaims.KEY_LENGTH);
            }
            long firstHalf = tokens.createLinkToken(tokenKey, asn, subject);
            long secondHalf = tokens.createSecondHalf(tokenKey, asn, subject);
            cipher.deriveIdAndKey(firstHalf, secondHalf, asn, subject, tree.getRoot(), idAndKey, 0);
            cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, plaintext, 0, length, ciphertext, 0);
            writer.addEntry(idAndKey, 0, ciphertext, 0);
        }
    }
}
