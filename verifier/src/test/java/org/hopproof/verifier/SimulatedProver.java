package org.hopproof.verifier;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.core.sealed.AnswerSealer;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.transport.Question;

/** A member with real proofs, predictable tokens, and a behavior that the test sets. */
final class SimulatedProver {
    enum Behavior {
        ANSWERS,
        /** Refuses questions without a token. */
        EXHAUSTED,
        /** Refuses them as overloaded. */
        FLOODED,
        BLOCKS,
        STALLS,
        DOWN
    }

    /** Whether the transport refuses the questions to this prover as back pressure. */
    boolean isWindowFull;

    private record OwnTree(Policy policy, TieredTree tree, Directory directory) implements OwnCommitment {
        @Override
        public int getEpoch() {
            return tree.getSpec().epoch();
        }

        @Override
        public int getLeafCount() {
            return tree.getSpec().leafCount();
        }

        @Override
        public boolean excludesOutsideProviders() {
            return tree.getSpec().excludesOutsideProviders();
        }

        @Override
        public boolean hasRoot(byte[] expectedRoot) {
            return Arrays.equals(tree.getRoot(), expectedRoot);
        }

        @Override
        public byte[] createOpening(int subjectIndex) {
            return Arrays.copyOf(
                    tree.createProof(subjectIndex, directory::getAsn),
                    tree.createAddress().setSubject(0, subjectIndex).getProofLength());
        }

        @Override
        public byte[] findPeerKey(int subjectIndex) {
            return tree.findPeerKey(subjectIndex);
        }
    }

    static final long INHERITING_TOKEN = -1;
    static final long PLAIN_TOKEN = 1;

    NetworkKeys keys;
    Behavior behavior = Behavior.ANSWERS;
    int roundTripMillis = 2;

    boolean hasOpenPeerings;
    boolean issuesLookupTokens;

    /** Changes its peer claims, as a pair secret from a peer's replaced key does. */
    boolean hasOutdatedPeerKey;

    /** How much longer a question without a token takes. */
    int tokenlessDelayMillis;

    private Policy policy;
    private OwnTree ownCommitment;
    private final Map<Integer, byte[]> openings = new HashMap<>();
    private final Map<ByteBuffer, byte[]> sealedAnswers = new HashMap<>();
    private final PeerClaims claims = new PeerClaims();
    private TieredTree tree;

    static long getLinkToken(int asn, int neighbor) {
        return (long) asn << 24 | neighbor;
    }

    static boolean hasValidToken(Question question) {
        return question.answerToken == INHERITING_TOKEN
                || Arrays.stream(question.linkTokens)
                        .anyMatch(token -> token == getLinkToken(question.prover, question.subject));
    }

    /** Builds the next tree and returns its root. */
    byte[] buildTree(Policy policy, int epoch, Directory directory) {
        byte[] seed = ByteBuffer.allocate(TreeSpec.SEED_LENGTH)
                .putInt(policy.asn())
                .putInt(epoch)
                .array();
        this.policy = policy;
        boolean hasClaim = IntStream.of(policy.providers()).allMatch(asn -> directory.findIndex(asn) >= 0);
        tree = TieredTree.build(
                new TreeSpec(
                        policy.asn(),
                        directory.findIndex(policy.asn()),
                        epoch,
                        directory.getCurrentShape(),
                        directory.getSize(),
                        seed,
                        findIndices(policy.providers(), directory),
                        findIndices(policy.peers(), directory),
                        hasClaim),
                directory::getAsn,
                TieredTree.SMALL_SUBTREE_HEIGHT);
        openings.clear();
        sealedAnswers.clear();
        return tree.getRoot();
    }

    /** Returns the bundle entry with {@code id}, or null. Every subject has one. */
    byte[] findSealedAnswer(byte[] id, Directory directory) {
        if (sealedAnswers.isEmpty()) {
            List<AnswerSealer.Request> requests = IntStream.range(
                            0, tree.getSpec().leafCount())
                    .mapToObj(index -> new AnswerSealer.Request(
                            index,
                            TokenKind.LINK,
                            getLinkToken(policy.asn(), directory.getAsn(index)),
                            SimulatedRelay.getSecondHalf(policy.asn(), directory.getAsn(index))))
                    .toList();
            Stream<AnswerSealer.Request> lookupRequests = IntStream.range(0, issuesLookupTokens ? requests.size() : 0)
                    .mapToObj(
                            index -> deriveLookupToken(directory.getAsn(index)).createRequest(index));
            new AnswerSealer(LaneSelector.Mode.SCALAR)
                    .sealAnswers(
                            tree,
                            directory::getAsn,
                            Stream.concat(requests.stream(), lookupRequests).toList())
                    .forEach(entry -> sealedAnswers.put(ByteBuffer.wrap(entry.id()), entry.ciphertext()));
        }
        return sealedAnswers.get(ByteBuffer.wrap(id));
    }

    private LookupToken deriveLookupToken(int subject) {
        return LookupToken.derive(new byte[32], policy.asn(), subject, 1);
    }

    /** Adopts a policy that differs only in its customers, without a new epoch. */
    void replaceCustomers(Policy newPolicy) {
        policy = newPolicy;
        ownCommitment = null;
    }

    /** Returns whether the budget plays no part in {@code question}. */
    boolean isFree(Question question) {
        return hasValidToken(question) || question.subject == question.prover;
    }

    /** Returns the current commitment as the network's own verifier reads it, if it has {@code epoch}. */
    OwnCommitment findCommitment(int epoch, Directory directory) {
        if (ownCommitment == null || ownCommitment.tree() != tree) {
            ownCommitment = new OwnTree(policy, tree, directory);
        }
        return ownCommitment.getEpoch() == epoch ? ownCommitment : null;
    }

    /** Returns the peer fields followed by the opening. */
    byte[] createAnswer(Question question, Directory directory) {
        int index = directory.findIndex(question.subject);
        byte[] opening = openings.computeIfAbsent(index, unused -> tree.createProof(index, directory::getAsn));
        byte[] peerKey = tree.findPeerKey(index);
        byte[] claim = Arrays.copyOf(
                Sha256.hash(ByteBuffer.allocate(Long.BYTES)
                        .putLong((long) question.prover * question.subject + (hasOutdatedPeerKey ? 1 : 0))
                        .array()),
                PeerClaims.CLAIM_LENGTH);
        if (peerKey != null) {
            System.arraycopy(peerKey, 0, claim, PeerClaims.SECRET_LENGTH, PeerClaims.KEY_LENGTH);
        }
        byte[] answer = new byte[PeerClaims.FIELDS_LENGTH + opening.length];
        claims.writePeerFields(
                claim,
                0,
                question.querier,
                question.prover,
                question.proverEpoch,
                question.subject,
                question.subjectEpoch,
                hasValidToken(question)
                        ? PeerClaims.Release.SEED
                        : hasOpenPeerings ? PeerClaims.Release.SHARE : PeerClaims.Release.NONE,
                answer);
        if (Proofs.isProvider(opening, 0)) {
            Arrays.fill(answer, (byte) 0);
            if (issuesLookupTokens && question.subject != question.prover) {
                deriveLookupToken(question.subject).writeTo(answer, PeerClaims.LOOKUP_TOKEN_OFFSET);
            }
        }
        System.arraycopy(opening, 0, answer, PeerClaims.FIELDS_LENGTH, opening.length);
        return answer;
    }

    private static int[] findIndices(int[] asns, Directory directory) {
        return IntStream.of(asns)
                .map(directory::findIndex)
                .filter(index -> index >= 0)
                .sorted()
                .toArray();
    }
}
