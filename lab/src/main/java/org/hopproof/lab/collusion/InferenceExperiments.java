package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;
import org.hopproof.lab.collusion.CollusionReport.Mapping;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.collusion.CollusionReport.Sweep;
import org.hopproof.lab.collusion.Provers.LinkObservation;
import org.hopproof.lab.collusion.Provers.LinkQuery;
import org.hopproof.lab.collusion.Provers.Observation;

/** The experiments that run against the lab and against the control alike. */
final class InferenceExperiments {
    private static final int MAX_WRONG_SUSPICION_COUNT = 4_000;
    private static final int CHANGED_NETWORK_COUNT = 32;
    private static final int WRONG_SUSPICIONS_PER_CHANGE = 4;
    private static final int LOOPED_PATH_LENGTH = 50;
    private static final int LOOPED_ROUTE_VERIFIER_COUNT = 5;
    private static final int MAX_SWEEP_VERIFIER_COUNT = 2_000;

    private final Testbed testbed;
    private final Provers provers;

    InferenceExperiments(Testbed testbed, Provers provers) {
        this.testbed = testbed;
        this.provers = provers;
    }

    /**
     * The coalition suspects every link that is neither its own nor on its routes, which is the best that any order of
     * guesses can do. Pairs without a link follow, to measure how often other pairs look the same.
     */
    Mapping mapLinks(int colluderCount) {
        List<LinkQuery> peerings = listHiddenLinks(
                colluderCount, policy -> IntStream.of(policy.peers()).filter(peer -> peer > policy.asn()));
        List<LinkQuery> providerLinks = listHiddenLinks(colluderCount, policy -> IntStream.of(policy.providers()));
        List<LinkQuery> nonLinks = IntStream.range(0, Math.min(MAX_WRONG_SUSPICION_COUNT, testbed.members.length))
                .mapToObj(index -> {
                    int prover = testbed.drawMember();
                    return new LinkQuery(
                            testbed.getQuerier(index % colluderCount), prover, testbed.drawNonNeighbor(prover));
                })
                .toList();
        List<LinkObservation> observations = provers.queryBothEnds(Stream.of(providerLinks, peerings, nonLinks)
                .flatMap(List::stream)
                .toList());
        InferenceScore score = new InferenceScore();
        for (int index = providerLinks.size(); index < observations.size(); index++) {
            score.addPair(index < providerLinks.size() + peerings.size(), observations.get(index));
        }
        long confirmedCount = observations.stream()
                .limit(providerLinks.size())
                .filter(observation -> observation.proverEnd() == Observation.PROVIDER)
                .count();
        return new Mapping(colluderCount, score.computeInference(), new Share(confirmedCount, providerLinks.size()));
    }

    private List<LinkQuery> listHiddenLinks(int colluderCount, Function<Policy, IntStream> subjects) {
        Set<Integer> colluders =
                IntStream.of(testbed.members).limit(colluderCount).boxed().collect(Collectors.toSet());
        List<LinkQuery> links = new ArrayList<>();
        for (Policy policy : testbed.topology.getMemberPolicies()) {
            subjects.apply(policy)
                    .filter(subject -> !colluders.contains(policy.asn())
                            && !colluders.contains(subject)
                            && !testbed.receivedLinks.isReceivedBy(colluderCount, policy.asn(), subject))
                    .forEach(subject -> links.add(
                            new LinkQuery(testbed.getQuerier(links.size() % colluderCount), policy.asn(), subject)));
        }
        return links;
    }

    /** Watches a peer that is removed, one that is added, and other networks, before and after the change and a reset. */
    Inference watchPolicyChanges() throws IOException {
        int[] changing = IntStream.of(testbed.members)
                .skip(testbed.maxColluderCount)
                .filter(asn -> testbed.getPolicy(asn).peers().length > 0)
                .limit(CHANGED_NETWORK_COUNT)
                .toArray();
        int groupSize = 2 + WRONG_SUSPICIONS_PER_CHANGE;
        List<LinkQuery> watched = new ArrayList<>();
        for (int asn : changing) {
            provers.resetBudget(asn);
            IntStream nonNeighbors = IntStream.generate(() -> testbed.drawNonNeighbor(asn))
                    .distinct()
                    .limit(groupSize - 1);
            IntStream.concat(IntStream.of(testbed.getPolicy(asn).peers()[0]), nonNeighbors)
                    .forEach(subject ->
                            watched.add(new LinkQuery(testbed.getQuerier(watched.size() % groupSize), asn, subject)));
        }
        List<LinkObservation> before = provers.queryBothEnds(watched);
        for (int index = 0; index < watched.size(); index += groupSize) {
            provers.replacePeer(
                    watched.get(index).prover(),
                    watched.get(index).subject(),
                    watched.get(index + 1).subject());
            provers.resetBudget(watched.get(index).prover());
        }
        List<LinkObservation> after = provers.queryBothEnds(watched);
        InferenceScore score = new InferenceScore();
        for (int index = 0; index < watched.size(); index++) {
            score.addPair(
                    index % groupSize < 2,
                    before.get(index).isPeeringProven() || after.get(index).isPeeringProven(),
                    List.of(before.get(index).proverEnd(), after.get(index).proverEnd()));
        }
        return score.computeInference();
    }

    /**
     * Many members verify a network's provider links without tokens. One querier then asks it about every other member,
     * and last about the providers. Refusals cost nothing, so an answer at that point lists a provider for free.
     */
    Sweep sweepSubjects() throws IOException {
        Policy target = IntStream.of(testbed.members)
                .mapToObj(testbed::getPolicy)
                .filter(policy -> policy.providers().length > 1 && policy.customers().length == 0)
                .findFirst()
                .orElseThrow();
        int[] verifiers = IntStream.of(testbed.members)
                .limit(Math.min(MAX_SWEEP_VERIFIER_COUNT, testbed.maxColluderCount))
                .toArray();
        int[] otherSubjects = IntStream.of(testbed.members)
                .filter(asn -> asn != target.asn() && target.getRelation(asn) != Relation.PROVIDER)
                .toArray();
        provers.resetBudget(target.asn());
        provers.verifyProviderLinks(target.asn(), verifiers);
        int wrongGuessCount = provers.countAnswers(testbed.getQuerier(0), target.asn(), otherSubjects);
        int foundCount = provers.countAnswers(testbed.getQuerier(0), target.asn(), target.providers());
        provers.resetBudget(target.asn());
        return new Sweep(
                verifiers.length,
                new Share(wrongGuessCount, otherSubjects.length),
                new Share(foundCount, target.providers().length));
    }

    /** Announces one path on which every third ASN is the hub, and again after a reset of the hub's budget. */
    LoopedRoute sendLoopedRoute() throws IOException {
        int hub = testbed.hub.asn();
        int[] verifiers = IntStream.of(testbed.members)
                .skip(testbed.maxColluderCount)
                .limit(LOOPED_ROUTE_VERIFIER_COUNT)
                .toArray();
        int[] path = IntStream.generate(() -> testbed.drawNonNeighbor(hub))
                .filter(asn -> IntStream.of(verifiers).noneMatch(verifier -> verifier == asn))
                .distinct()
                .limit(LOOPED_PATH_LENGTH)
                .toArray();
        for (int index = 1; index < path.length; index += 3) {
            path[index] = hub;
        }
        return RouteCost.measureRounds(paidSubjects -> provers.measureRouteCost(hub, verifiers, path, paidSubjects));
    }
}
