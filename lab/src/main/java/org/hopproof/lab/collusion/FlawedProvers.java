package org.hopproof.lab.collusion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.collusion.Provers.LinkObservation;
import org.hopproof.lab.collusion.Provers.LinkQuery;
import org.hopproof.lab.collusion.Provers.Observation;

/**
 * The control: a model of the budget of format version 1, which every experiment must defeat. Each non-neighbor is
 * charged and forgotten at a reset, two answers prove a peering, a provider about which many members
 * have asked is exempt from the limits, and a verifier asks about every hop of a path.
 */
final class FlawedProvers implements Provers {
    private static final int GUESS_LIMIT = 32;
    private static final int QUERIER_GUESS_LIMIT = 8;

    private static final class Account {
        final Map<Integer, Integer> queriersBySubject = new HashMap<>();
        final Set<Integer> addedPeers = new HashSet<>();
        final Set<Integer> exemptProviders = new HashSet<>();
    }

    private final Testbed testbed;
    private final Map<Integer, Account> accounts = new HashMap<>();

    FlawedProvers(Testbed testbed) {
        this.testbed = testbed;
    }

    private Account getAccount(int asn) {
        return accounts.computeIfAbsent(asn, unused -> new Account());
    }

    private Observation answerQuestion(LinkQuery question) {
        Account account = getAccount(question.prover());
        long querierGuessCount = account.queriersBySubject.values().stream()
                .filter(querier -> querier == question.querier())
                .count();
        Relation relation = testbed.getPolicy(question.prover()).getRelation(question.subject());
        if (account.exemptProviders.contains(question.subject())) {
            return Observation.PROVIDER;
        } else if (account.queriersBySubject.size() >= GUESS_LIMIT || querierGuessCount >= QUERIER_GUESS_LIMIT) {
            return Observation.REFUSED;
        } else if (relation == Relation.PROVIDER) {
            return Observation.PROVIDER;
        }
        boolean isFree = relation != Relation.NONE
                || account.addedPeers.contains(question.subject())
                || account.queriersBySubject.putIfAbsent(question.subject(), question.querier()) != null;
        return isFree ? Observation.FREE : Observation.CHARGED;
    }

    @Override
    public List<LinkObservation> queryBothEnds(List<LinkQuery> queries) {
        return queries.stream().map(this::observeLink).toList();
    }

    private LinkObservation observeLink(LinkQuery query) {
        Observation first = answerQuestion(query);
        Observation second = answerQuestion(query.reverse());
        Policy policy = testbed.getPolicy(query.prover());
        return new LinkObservation(
                first,
                second,
                first == Observation.FREE
                        && second == Observation.FREE
                        && policy.getRelation(query.subject()) == Relation.PEER);
    }

    @Override
    public int countAnswers(int querier, int prover, int[] subjects) {
        return (int) IntStream.of(subjects)
                .filter(subject -> answerQuestion(new LinkQuery(querier, prover, subject)) != Observation.REFUSED)
                .count();
    }

    @Override
    public void verifyProviderLinks(int customer, int[] verifiers) {
        IntStream.of(testbed.getPolicy(customer).providers()).forEach(getAccount(customer).exemptProviders::add);
    }

    /** The removed peer stays free, as it does for 30 days. */
    @Override
    public void replacePeer(int asn, int removedPeer, int addedPeer) {
        getAccount(asn).addedPeers.add(addedPeer);
    }

    @Override
    public void resetBudget(int asn) {
        getAccount(asn).queriersBySubject.clear();
    }

    @Override
    public RouteCost measureRouteCost(int target, int[] verifiers, int[] path, Set<Integer> paidSubjects) {
        resetBudget(target);
        for (int verifier : verifiers) {
            IntStream.range(1, path.length)
                    .filter(index -> path[index - 1] == target || path[index] == target)
                    .map(index -> path[index] == target ? path[index - 1] : path[index])
                    .forEach(subject -> answerQuestion(new LinkQuery(verifier, target, subject)));
        }
        paidSubjects.forEach(subject -> answerQuestion(new LinkQuery(testbed.getQuerier(0), target, subject)));
        Set<Integer> subjects = Set.copyOf(getAccount(target).queriersBySubject.keySet());
        return new RouteCost(subjects, subjects.size(), 1, GUESS_LIMIT);
    }
}
