package org.hopproof.lab.collusion;

import static org.hopproof.core.commitment.PeerClaims.FIELDS_LENGTH;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.path.Role;
import org.hopproof.core.proof.Proofs;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.lab.collusion.Provers.LinkObservation;
import org.hopproof.lab.collusion.Provers.LinkQuery;
import org.hopproof.lab.collusion.Provers.Observation;
import org.hopproof.lab.collusion.QuestionClient.Reply;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.transport.Question;

/**
 * The lab's real provers. Which questions were charged is read from each operator's budget report, so the coalition
 * knows at least as much as refusals, latency or the log could reveal about charges. Not thread-safe.
 */
final class LabProvers implements Provers {
    private final Testbed testbed;
    private final HonestTraffic traffic;
    private final PeerClaimOpener opener = new PeerClaimOpener();

    /** By prover, the charged subjects in its last report. */
    private final Map<Integer, Set<Integer>> reportedCharges = new ConcurrentHashMap<>();

    LabProvers(Testbed testbed, HonestTraffic traffic) {
        this.testbed = testbed;
        this.traffic = traffic;
    }

    @Override
    public List<LinkObservation> queryBothEnds(List<LinkQuery> queries) {
        testbed.client.syncDirectory();
        List<Question> questions = queries.stream()
                .flatMap(query -> Stream.of(query, query.reverse()))
                .map(this::createQuestion)
                .toList();
        List<Reply> replies = testbed.client.sendQuestions(questions, QuestionClient.DEFAULT_WINDOW);
        Map<Integer, Set<Integer>> newCharges =
                questions.stream().map(question -> question.prover).distinct().toList().parallelStream()
                        .collect(Collectors.toMap(prover -> prover, this::readNewCharges));
        return IntStream.range(0, queries.size())
                .mapToObj(index -> new LinkObservation(
                        classifyReply(replies.get(2 * index), newCharges),
                        classifyReply(replies.get(2 * index + 1), newCharges),
                        opensAnyClaim(replies.get(2 * index), replies.get(2 * index + 1))))
                .toList();
    }

    /** Returns whether the link's peering is proven with the token of its first end only. */
    boolean provesPeeringWithToken(LinkQuery link) {
        Question question = createQuestion(link);
        question.linkTokens[1] = testbed.lab.getLinkToken(link.prover(), link.subject());
        List<Reply> replies = testbed.client.sendQuestions(List.of(question, createQuestion(link.reverse())), 2);
        return opensAnyClaim(replies.get(0), replies.get(1));
    }

    /** The candidate token is a real one of the same prover, for another link. */
    private Question createQuestion(LinkQuery query) {
        Question question = testbed.client.createQuestion(query.querier(), query.prover(), query.subject());
        question.setLinkToken(testbed.getUnrelatedLinkToken(query.prover()));
        return question;
    }

    private Set<Integer> readNewCharges(int prover) {
        try {
            Set<Integer> charges = findChargedSubjects(testbed.readBudget(prover));
            Set<Integer> previous = reportedCharges.put(prover, charges);
            return charges.stream()
                    .filter(subject -> previous == null || !previous.contains(subject))
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Set<Integer> findChargedSubjects(BudgetReport report) {
        return report.queriers().stream()
                .flatMap(querier -> querier.subjects().stream())
                .map(Long::intValue)
                .collect(Collectors.toSet());
    }

    static boolean isProvider(Reply reply) {
        return reply.isAnswered() && Proofs.isProvider(reply.bytes(), FIELDS_LENGTH);
    }

    private static Observation classifyReply(Reply reply, Map<Integer, Set<Integer>> newCharges) {
        if (!reply.isAnswered()) {
            return Observation.REFUSED;
        } else if (isProvider(reply)) {
            return Observation.PROVIDER;
        }
        return newCharges.getOrDefault(reply.question().prover, Set.of()).contains(reply.question().subject)
                ? Observation.CHARGED
                : Observation.FREE;
    }

    /** Reads the released values as shares and as seeds, whatever the provers called them. */
    private boolean opensAnyClaim(Reply first, Reply second) {
        return Stream.of(Release.SHARE, Release.SEED)
                .anyMatch(release -> opener.openClaims(
                                first.question().prover,
                                copyClaim(first, release),
                                second.question().prover,
                                copyClaim(second, release))
                        != 0);
    }

    private byte[] copyClaim(Reply reply, Release release) {
        byte[] claim = new byte[PeerClaimOpener.CLAIM_LENGTH];
        if (reply.isAnswered()) {
            PeerClaimOpener.copyClaim(testbed.client.locateLeaf(reply.question()), reply.bytes(), 0, claim);
        }
        claim[0] = (byte) release.ordinal();
        return claim;
    }

    @Override
    public int countAnswers(int querier, int prover, int[] subjects) {
        List<Question> questions = IntStream.of(subjects)
                .mapToObj(subject -> createQuestion(new LinkQuery(querier, prover, subject)))
                .toList();
        return (int) testbed.client.sendQuestions(questions, QuestionClient.DEFAULT_WINDOW).stream()
                .filter(Reply::isAnswered)
                .count();
    }

    @Override
    public void verifyProviderLinks(int customer, int[] verifiers) {
        for (int provider : testbed.getPolicy(customer).providers()) {
            verifyPath(verifiers, provider, customer);
        }
    }

    private void verifyPath(int[] verifiers, int... path) {
        int[] indices = IntStream.of(verifiers).map(testbed.topology::findIndex).toArray();
        traffic.sendUnchecked(new UpdatePlan(testbed.topology, indices, new int[indices.length], (index, update) -> {
            update.role = Role.OBSERVER;
            IntStream.of(path).forEach(update::addAsn);
        }));
    }

    @Override
    public void replacePeer(int asn, int removedPeer, int addedPeer) throws IOException {
        testbed.createOperatorClient(asn)
                .changePolicy(
                        new PolicyChange().remove(PolicyList.PEERS, removedPeer).add(PolicyList.PEERS, addedPeer));
    }

    @Override
    public void resetBudget(int asn) throws IOException {
        testbed.createOperatorClient(asn).post("budget/reset", null, BudgetReport.class);
        reportedCharges.remove(asn);
    }

    @Override
    public RouteCost measureRouteCost(int target, int[] verifiers, int[] path, Set<Integer> paidSubjects)
            throws IOException {
        resetBudget(target);
        verifyPath(verifiers, path);
        testbed.client.sendQuestions(
                paidSubjects.stream()
                        .map(subject -> createQuestion(new LinkQuery(testbed.getQuerier(0), target, subject)))
                        .toList(),
                QuestionClient.DEFAULT_WINDOW);
        BudgetReport report = testbed.readBudget(target);
        return new RouteCost(
                findChargedSubjects(report),
                report.spentGuessCount(),
                BudgetSettings.GUESSES_PER_CHARGE,
                report.effectiveGuessLimit());
    }
}
