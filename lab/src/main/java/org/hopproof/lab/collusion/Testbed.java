package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.prover.budget.BudgetReport;

/** What the experiments of one run share: the lab, its hub, and its members in a random order. Not thread-safe. */
final class Testbed implements AutoCloseable {
    private static final int MIN_HONEST_COUNT = 100;

    /** Two queriers can spend a budget, so a coalition gains nothing from more than these. */
    private static final int QUERIER_COUNT = 100;

    final Lab lab;
    final Topology topology;
    final RoutePlanner planner;

    /** Of the networks with peers, the one with most customers. */
    final Policy hub;

    /** Every other member. Coalitions are taken from the start, and honest verifiers from the end. */
    final int[] members;

    final int maxColluderCount;
    final ReceivedLinkIndex receivedLinks;
    final QuestionClient client;

    /** Every ASN, in descending order of customer count. Public rankings give a coalition the same order. */
    final int[] largestProviders;

    private final int[] queriers;
    private final SplittableRandom random;
    private final Map<Integer, Long> unrelatedLinkTokens = new HashMap<>();

    /** {@code lab} must run the result of {@link #addQueriers} for {@code topology}. */
    Testbed(Lab lab, Topology topology, long seed) throws IOException {
        this.lab = lab;
        this.topology = topology;
        queriers = selectQueriers(topology);
        planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        random = planner.createRandom(-1, 3);
        List<Policy> bySize = topology.getMemberPolicies().stream()
                .sorted(Comparator.comparingInt(policy -> -policy.customers().length))
                .toList();
        largestProviders = bySize.stream().mapToInt(Policy::asn).toArray();
        hub = bySize.stream()
                .filter(policy -> policy.peers().length > 0)
                .findFirst()
                .orElseThrow();
        members = shuffle(IntStream.of(largestProviders).filter(asn -> asn != hub.asn()));
        maxColluderCount = topology.getSize() - Math.max(MIN_HONEST_COUNT, topology.getSize() / 6);
        receivedLinks = new ReceivedLinkIndex(planner.getGraph(), Arrays.copyOf(members, maxColluderCount));
        client = new QuestionClient(lab, queriers);
    }

    private static int[] selectQueriers(Topology topology) {
        return IntStream.iterate(1, asn -> asn + 1)
                .filter(asn -> topology.findIndex(asn) < 0)
                .limit(QUERIER_COUNT)
                .toArray();
    }

    /** Lists the ASNs without links under which the colluders ask; the colluders' own nodes stay honest provers. */
    static Topology addQueriers(Topology topology) {
        int[] none = {};
        return new Topology(
                topology.getMemberPolicies(),
                IntStream.of(selectQueriers(topology))
                        .mapToObj(asn -> new Policy(asn, none, none, none))
                        .toList());
    }

    int getQuerier(int colluderRank) {
        return queriers[colluderRank % QUERIER_COUNT];
    }

    Policy getPolicy(int asn) {
        return topology.getPolicy(topology.findIndex(asn));
    }

    ApiClient createOperatorClient(int asn) {
        return new ApiClient(lab.getProfile(asn));
    }

    BudgetReport readBudget(int asn) throws IOException {
        return createOperatorClient(asn).get("budget", BudgetReport.class);
    }

    /** Returns a token under the key of {@code prover} that belongs to no link of the topology. */
    long getUnrelatedLinkToken(int prover) {
        return unrelatedLinkTokens.computeIfAbsent(prover, asn -> lab.getLinkToken(asn, asn));
    }

    int[] shuffle(IntStream values) {
        int[] shuffled = values.toArray();
        Shuffles.shufflePrefix(shuffled, shuffled.length, random);
        return shuffled;
    }

    int drawMember() {
        return members[random.nextInt(members.length)];
    }

    int drawNonNeighbor(int asn) {
        Policy policy = getPolicy(asn);
        return IntStream.generate(this::drawMember)
                .filter(other -> other != asn && policy.getRelation(other) == Relation.NONE)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        client.close();
    }
}
