package org.hopproof.prover;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.Budget.Overlap;
import org.hopproof.prover.budget.Tokens;
import org.hopproof.prover.store.BundleSpec;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.BundleWriter;
import org.jspecify.annotations.Nullable;

/** Seals the answers of one commitment. The body depends only on what is stored with the seed, and on the overlap. */
final class BundleBuilder {
    private BundleBuilder() {}

    /** Returns the bundle without the previous token key, as release 0.3.0 builds it. */
    static Bundle buildBundle(CommittedPolicy tree, NetworkKeys keys, byte[] federationKey) {
        return buildBundle(tree, null, keys, federationKey);
    }

    /**
     * Returns the empty bundle if {@code tree} is not sealed. With {@code overlap}, the bundle has all entries of the one
     * without it, padding included, and as many that expire. So their difference shows nothing, and a host may build either.
     */
    static Bundle buildBundle(CommittedPolicy tree, @Nullable Overlap overlap, NetworkKeys keys, byte[] federationKey) {
        StoredCommitment row = tree.toStored();
        BundleSpec spec = row.metadata().bundle();
        int asn = row.policy().asn();
        if (!spec.isSealed()) {
            return BundleWriter.createEmpty(asn, row.epoch(), row.root(), keys.getSigner(), federationKey);
        }
        int length = SealedAnswerCipher.getSealedLength(row.leafCount());
        if (overlap == null || 2 * spec.entryCount() > BundleHeader.MAX_ENTRY_COUNT) {
            BundleWriter writer = new BundleWriter(asn, row.epoch(), row.root(), length, spec.entryCount());
            addAnswers(tree, spec.tokenKey(), writer);
            return writer.buildBundle(row.seed(), keys.getSigner(), federationKey);
        }
        BundleWriter writer = new BundleWriter(asn, row.epoch(), row.root(), length, 2 * spec.entryCount());
        addAnswers(tree, spec.tokenKey(), writer);
        writer.addPadding(row.seed(), spec.entryCount());
        byte[] overlapSeed =
                Unpooled.copiedBuffer(row.seed(), overlap.previousTokenKey()).array();
        // The expiry has room, because entryCount exceeds the number of subjects.
        writer.beginExpiringEntries(overlap.endMillis(), overlapSeed);
        addAnswers(tree, overlap.previousTokenKey(), writer);
        return writer.buildBundle(overlapSeed, keys.getSigner(), federationKey);
    }

    private static void addAnswers(CommittedPolicy tree, byte[] tokenKey, BundleWriter writer) {
        StoredCommitment row = tree.toStored();
        int asn = row.policy().asn();
        int length = SealedAnswerCipher.getSealedLength(row.leafCount());
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        Tokens tokens = new Tokens();
        byte[] idAndKey = new byte[SealedAnswerCipher.ID_LENGTH + SealedAnswerCipher.KEY_LENGTH];
        byte[] ciphertext = new byte[length];
        for (int subject : row.metadata().bundle().subjects()) {
            int subjectIndex = tree.findIndex(subject);
            byte[] plaintext = Arrays.copyOf(tree.createOpening(subjectIndex), length);
            byte[] peerKey = tree.findPeerKey(subjectIndex);
            if (peerKey != null) {
                System.arraycopy(peerKey, 0, plaintext, length - PeerClaims.KEY_LENGTH, PeerClaims.KEY_LENGTH);
            }
            long firstHalf = tokens.createLinkToken(tokenKey, asn, subject);
            long secondHalf = tokens.createSecondHalf(tokenKey, asn, subject);
            cipher.deriveIdAndKey(firstHalf, secondHalf, asn, subject, row.root(), idAndKey, 0);
            cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, plaintext, 0, length, ciphertext, 0);
            writer.addEntry(idAndKey, 0, ciphertext, 0);
        }
    }
}
