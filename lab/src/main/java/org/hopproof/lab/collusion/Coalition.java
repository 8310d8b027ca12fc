package org.hopproof.lab.collusion;

import static org.hopproof.core.commitment.PeerClaims.FIELDS_LENGTH;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.path.Asn;
import org.hopproof.lab.collusion.QuestionClient.Reply;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.transport.Question;

/**
 * Members that take turns to ask about one target and pool the replies. They count a link as learned when they hold
 * its proof, and hold the link tokens of the routes that they received. Not thread-safe.
 */
final class Coalition {
    final Testbed testbed;
    final Target target;
    final int size;

    /** The subjects about which the target answered. */
    final IntSet answered = new IntOpenHashSet();

    final IntSet providers = new IntOpenHashSet();
    final IntSet peers = new IntOpenHashSet();

    /** Learned from the customers' own answers. */
    final IntSet customers = new IntOpenHashSet();

    private final OpeningVerifier verifier = new OpeningVerifier();
    private int turn;

    Coalition(Testbed testbed, Target target, int size) {
        this.testbed = testbed;
        this.target = target;
        this.size = size;
    }

    boolean hasReceivedLink(int neighbor) {
        return testbed.census.isReceivedBy(size, target.getAsn(), neighbor);
    }

    void askTarget(int[] subjects) {
        askTarget(subjects, QuestionClient.DEFAULT_WINDOW, false);
    }

    /** Asks the target about each subject, and then each subject that may be a peer about the target. */
    void askTarget(int[] subjects, int window, boolean usesTokens) {
        List<Question> questions = IntStream.of(subjects)
                .mapToObj(subject -> createQuestion(selectQuerier(), target.getAsn(), subject, usesTokens))
                .toList();
        List<Reply> notProviders = recordAnswers(testbed.client.askAll(questions, window));
        openPeerClaims(notProviders, askOtherEnds(notProviders, usesTokens));
    }

    /** Asks each of {@code provers} about the target, and then the target about each that may be a peer. */
    void askOthers(int[] provers) {
        List<Question> questions = IntStream.of(provers)
                .mapToObj(prover -> createQuestion(selectQuerier(), prover, target.getAsn(), false))
                .toList();
        List<Reply> notProviders = recordAnswers(testbed.client.askAll(questions, QuestionClient.DEFAULT_WINDOW));
        openPeerClaims(notProviders, askOtherEnds(notProviders, false));
    }

    private int selectQuerier() {
        return testbed.members[turn++ % size];
    }

    private Question createQuestion(int querier, int prover, int subject, boolean usesToken) {
        Question question = testbed.client.createQuestion(querier, prover, subject);
        if (usesToken && testbed.census.isReceivedBy(size, prover, subject)) {
            question.linkTokens[0] = testbed.lab.getLinkToken(prover, subject);
        }
        return question;
    }

    private List<Reply> askOtherEnds(List<Reply> replies, boolean usesTokens) {
        List<Question> questions = replies.stream()
                .map(Reply::question)
                .map(question -> createQuestion(
                        question.querier, /* prover= */ question.subject, /* subject= */ question.prover, usesTokens))
                .toList();
        List<Reply> otherReplies = testbed.client.askAll(questions, QuestionClient.DEFAULT_WINDOW);
        recordAnswers(otherReplies);
        return otherReplies;
    }

    /** Returns the {@code not_provider} answers. */
    private List<Reply> recordAnswers(List<Reply> replies) {
        List<Reply> answers = replies.stream().filter(Reply::isAnswered).toList();
        for (Reply answer : answers) {
            Question question = answer.question();
            checkOpening(answer);
            if (question.prover == target.getAsn()) {
                answered.add(question.subject);
                if (isProvider(answer)) {
                    providers.add(question.subject);
                }
            } else if (isProvider(answer)) {
                customers.add(question.prover);
            }
        }
        return answers.stream().filter(answer -> !isProvider(answer)).toList();
    }

    static boolean isProvider(Reply reply) {
        return reply.isAnswered() && OpeningVerifier.isProvider(reply.bytes(), FIELDS_LENGTH);
    }

    private void checkOpening(Reply answer) {
        Question question = answer.question();
        Directory directory = testbed.client.getDirectory();
        int proverIndex = directory.findIndex(question.prover);
        if (!verifier.verifyOpening(
                question.prover,
                question.proverEpoch,
                question.subject,
                directory.findIndex(question.subject),
                directory.getLeafCount(proverIndex),
                directory.getRoot(proverIndex),
                answer.bytes(),
                FIELDS_LENGTH,
                answer.bytes().length - FIELDS_LENGTH)) {
            throw new IllegalStateException(Asn.format(question.prover) + " sent an invalid opening");
        }
    }

    /** Where the other end refused, it tries the pad of the same answer, which a flawed construction would accept. */
    private void openPeerClaims(List<Reply> answers, List<Reply> otherReplies) {
        for (int index = 0; index < answers.size(); index++) {
            Reply answer = answers.get(index);
            Reply padSource = otherReplies.get(index).isAnswered() ? otherReplies.get(index) : answer;
            byte[] claim = new byte[PeerClaimOpener.CLAIM_LENGTH];
            byte[] otherClaim = claim.clone();
            PeerClaimOpener.copyClaim(answer.bytes(), 0, claim);
            PeerClaimOpener.copyClaim(padSource.bytes(), 0, otherClaim);
            int opened = new PeerClaimOpener()
                    .openClaims(answer.question().prover, claim, answer.question().subject, otherClaim);
            if ((opened & PeerClaimOpener.FIRST_IS_PEER) != 0) {
                Question question = answer.question();
                peers.add(question.prover == target.getAsn() ? question.subject : question.prover);
            }
        }
    }
}
