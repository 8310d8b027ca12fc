package org.hopproof.prover;

import io.netty.buffer.Unpooled;
import java.util.stream.Stream;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.AnswerSealer;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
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
        Commitment commitment = tree.getCommitment();
        byte[] tokenKey = commitment.getBundle().getTokenKey().toByteArray();
        int asn = tree.policy().asn();
        if (tokenKey.length == 0) {
            return BundleWriter.createEmpty(asn, tree.getEpoch(), tree.getRoot(), keys.getSigner(), federationKey);
        }
        BundleWriter writer = new BundleWriter(
                asn,
                tree.getEpoch(),
                tree.getRoot(),
                Proofs.getPaddedLength(tree.getLeafCount()),
                commitment.getBundle().getEntryCount());
        addAnswers(tree, tokenKey, writer);
        return writer.buildBundle(commitment.getSeed().toByteArray(), keys.getSigner(), federationKey);
    }

    /** Returns the answers of the sealed {@code tree} under the previous token key. The two bundles share no entry. */
    static Bundle buildExpiringBundle(CommittedPolicy tree, Overlap overlap, NetworkKeys keys, byte[] federationKey) {
        Commitment commitment = tree.getCommitment();
        // The expiry has room, because entryCount exceeds the number of answers.
        BundleWriter writer = BundleWriter.createExpiring(
                tree.policy().asn(),
                tree.getEpoch(),
                tree.getRoot(),
                Proofs.getPaddedLength(tree.getLeafCount()),
                commitment.getBundle().getEntryCount(),
                overlap.endMillis());
        addAnswers(tree, overlap.previousTokenKey(), writer);
        byte[] paddingSeed = Unpooled.copiedBuffer(commitment.getSeed().toByteArray(), overlap.previousTokenKey())
                .array();
        return writer.buildBundle(paddingSeed, keys.getSigner(), federationKey);
    }

    private static void addAnswers(CommittedPolicy tree, byte[] tokenKey, BundleWriter writer) {
        int asn = tree.policy().asn();
        Tokens tokens = new Tokens();
        Stream<AnswerSealer.Request> linkRequests = tree.getCommitment().getBundle().getSubjectsList().stream()
                .map(subject -> new AnswerSealer.Request(
                        tree.findIndex(subject),
                        TokenKind.LINK,
                        tokens.createLinkToken(tokenKey, asn, subject),
                        tokens.createSecondHalf(tokenKey, asn, subject)));
        Stream<AnswerSealer.Request> lookupRequests = tree.getCommitment().getBundle().getLookupEntriesList().stream()
                .map(entry -> LookupToken.derive(tokenKey, asn, entry.getSubject(), entry.getFirstEpoch())
                        .createRequest(tree.findIndex(entry.getSubject())));
        tree.sealAnswers(Stream.concat(linkRequests, lookupRequests).toList())
                .forEach(entry -> writer.addEntry(entry.id(), 0, entry.ciphertext(), 0));
    }
}
