package org.hopproof.lab.collusion;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.collusion.CollusionReport.Cone;
import org.hopproof.lab.collusion.CollusionReport.Exposure;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.topology.RoutingGraph;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;

/**
 * Computes from the topology what a rule that answers only verifiers in the customer cone of either end of a link
 * would cost and gain. It grants the rule perfect, free knowledge of the cones (journal/customer-cone.md).
 */
final class ConeExperiment {
    private static final int VERIFIER_COUNT = 500;
    private static final int ROUTES_PER_VERIFIER = 200;

    private final Testbed testbed;
    private final Topology topology;
    private final RoutingGraph graph;

    ConeExperiment(Testbed testbed) {
        this.testbed = testbed;
        topology = testbed.topology;
        graph = testbed.planner.getGraph();
    }

    /** Returns, for a coalition of {@code size}, the links on its routes and the peerings that the rule leaves open. */
    Exposure computeExposure(int size) {
        BitSet cones =
                findEnclosingCones(IntStream.of(testbed.members).limit(size).map(topology::findIndex));
        BiPredicate<Integer, Integer> isReceived = (network, neighbor) ->
                testbed.census.isReceivedBy(size, topology.getAsn(network), topology.getAsn(neighbor));
        return new Exposure(
                size,
                countLinks(graph::getProviders, isReceived),
                countLinks(graph::getPeers, isReceived),
                countLinks(graph::getPeers, (network, peer) -> cones.get(network) || cones.get(peer)));
    }

    private Share countLinks(IntFunction<int[]> neighbors, BiPredicate<Integer, Integer> filter) {
        long matchCount = 0;
        long linkCount = 0;
        for (int network = 0; network < graph.getSize(); network++) {
            for (int neighbor : neighbors.apply(network)) {
                matchCount += filter.test(network, neighbor) ? 1 : 0;
                linkCount++;
            }
        }
        return new Share(matchCount, linkCount);
    }

    Cone computeHonestShares() {
        int[] verifiers = IntStream.of(testbed.members)
                .limit(VERIFIER_COUNT)
                .map(topology::findIndex)
                .toArray();
        UpdatePlan plan = new TrafficPatterns(testbed.planner).planResets(verifiers, ROUTES_PER_VERIFIER);
        List<int[]> routes = IntStream.range(0, plan.getSize())
                .mapToObj(index -> HonestTraffic.readHops(plan, index))
                .toList();
        return new Cone(
                new Share(
                        routes.stream().filter(hops -> isAnswered(hops, false)).count(), routes.size()),
                new Share(routes.stream().filter(hops -> isAnswered(hops, true)).count(), routes.size()));
    }

    private boolean isAnswered(int[] hops, boolean restrictsPeeringsOnly) {
        BitSet cones = findEnclosingCones(IntStream.of(topology.findIndex(hops[0])));
        return IntStream.range(1, hops.length)
                .filter(hop -> !restrictsPeeringsOnly
                        || testbed.getPolicy(hops[hop]).getRelation(hops[hop - 1]) == Relation.PEER)
                .allMatch(hop ->
                        cones.get(topology.findIndex(hops[hop])) || cones.get(topology.findIndex(hops[hop - 1])));
    }

    /** Returns the networks whose customer cone contains one of {@code networks}, those included. */
    private BitSet findEnclosingCones(IntStream networks) {
        BitSet cones = new BitSet();
        IntArrayList pending = IntArrayList.toList(networks);
        while (!pending.isEmpty()) {
            int network = pending.popInt();
            if (!cones.get(network)) {
                cones.set(network);
                pending.addElements(pending.size(), graph.getProviders(network));
            }
        }
        return cones;
    }
}
