package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.node.budget.BudgetSettings;

/** What the experiments of one run share: the lab, its targets, and its members in a random order. Not thread-safe. */
final class Testbed implements AutoCloseable {
    /** Enough distinct queriers to reach the default {@code public_threshold} in spite of hash collisions. */
    private static final int MAX_PUBLIC_QUERIER_COUNT = 1_300;

    private static final int MIN_HONEST_COUNT = 100;

    final Lab lab;
    final Topology topology;
    final RoutePlanner planner;
    final SplittableRandom random;

    /** A stub, a mid-size transit network and a hub: of the networks with peers, the one with most customers. */
    final List<Target> targets;

    /** Every other member. Coalitions are taken from the start, and honest verifiers from the end. */
    final int[] members;

    final int maxColluderCount;
    final RouteCensus census;
    final QuestionClient client;

    /** Every ASN, in descending order of customer count. Public rankings give a coalition the same order. */
    final int[] largestProviders;

    Testbed(Lab lab, long seed) throws IOException {
        this.lab = lab;
        topology = lab.getTopology();
        planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        random = planner.createRandom(-1, 3);
        List<Policy> bySize = topology.getMemberPolicies().stream()
                .sorted(Comparator.comparingInt(policy -> -policy.customers().length))
                .toList();
        largestProviders = bySize.stream().mapToInt(Policy::asn).toArray();
        targets = selectTargets(lab, bySize);
        members = IntStream.of(largestProviders)
                .filter(asn -> targets.stream().noneMatch(target -> target.getAsn() == asn))
                .toArray();
        Shuffles.shufflePrefix(members, members.length, random);
        maxColluderCount = topology.getSize() - Math.max(MIN_HONEST_COUNT, topology.getSize() / 6);
        census = new RouteCensus(planner.getGraph(), members);
        client = new QuestionClient(lab);
    }

    private static List<Target> selectTargets(Lab lab, List<Policy> bySize) {
        Policy hub = bySize.stream()
                .filter(policy -> policy.peers().length > 0)
                .findFirst()
                .orElseThrow();
        List<Policy> candidates = bySize.stream()
                .filter(policy -> policy.asn() != hub.asn() && policy.providers().length > 0)
                .toList();
        Policy stub = selectByPeerCount(candidates, policy -> policy.customers().length == 0);
        Policy transit = selectByPeerCount(
                candidates.subList(0, Math.max(1, candidates.size() / 50)), policy -> policy.customers().length > 0);
        return List.of(
                createTarget(lab, "stub", stub), createTarget(lab, "transit", transit), createTarget(lab, "hub", hub));
    }

    /** Returns the median by peer count of the matching policies, among those that have peers if there are any. */
    private static Policy selectByPeerCount(List<Policy> policies, Predicate<Policy> filter) {
        List<Policy> matching = policies.stream()
                .filter(filter)
                .sorted(Comparator.comparingInt(policy -> -policy.peers().length))
                .toList();
        return matching.get((int) matching.stream()
                        .filter(policy -> policy.peers().length > 0)
                        .count()
                / 2);
    }

    private static Target createTarget(Lab lab, String name, Policy policy) {
        return new Target(name, policy, new ApiClient(lab.getProfile(policy.asn())));
    }

    Target getHub() {
        return targets.get(targets.size() - 1);
    }

    Policy getPolicy(int asn) {
        return topology.getPolicy(topology.findIndex(asn));
    }

    int[] shuffle(IntStream asns) {
        int[] shuffled = asns.toArray();
        Shuffles.shufflePrefix(shuffled, shuffled.length, random);
        return shuffled;
    }

    int[] shuffleNonNeighbors(Target target) {
        return shuffle(IntStream.of(members).filter(asn -> target.policy().getRelation(asn) == Relation.NONE));
    }

    /**
     * Stands in for a federation that has run for a while without tokens: asks {@code prover} about {@code subject}
     * from as many members as have that link in their tables, if they are enough to make it public.
     */
    void replayTableQuestions(int prover, int subject) {
        int receiverCount = census.getReceiverCount(prover, subject);
        if (receiverCount >= BudgetSettings.DEFAULT.publicThreshold()) {
            client.askAll(
                    Arrays.stream(members, 0, Math.min(receiverCount, MAX_PUBLIC_QUERIER_COUNT))
                            .mapToObj(querier -> client.createQuestion(querier, prover, subject))
                            .toList(),
                    MAX_PUBLIC_QUERIER_COUNT);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
