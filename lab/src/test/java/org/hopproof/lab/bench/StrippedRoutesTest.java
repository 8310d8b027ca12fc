package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.Workload.Operation;
import org.junit.jupiter.api.Test;

class StrippedRoutesTest {
    private static final long SEED = 3;
    private static final Topology COMPLETE = TopologyGenerator.generate(3_000, SEED);
    private static final Topology TOPOLOGY = LoadCondition.STRIPPED.generateTopology(3_000, SEED);
    private static final LinkTokenSource ALL_TOKENS = (asn, neighborAsn) -> new LinkToken(1, 2);

    private static int countCustomers(Topology topology) {
        return topology.getMemberPolicies().stream()
                .mapToInt(policy -> policy.customers().length)
                .sum();
    }

    @Test
    void omitsAboutOnePercentOfTheCustomersAndNoCommittedLink() {
        assertThat(1 - (double) countCustomers(TOPOLOGY) / countCustomers(COMPLETE))
                .isBetween(0.005, 0.015);
        assertThat(IntStream.range(0, TOPOLOGY.getSize()))
                .allMatch(index -> TOPOLOGY.getPolicy(index).hasSameCommittedLists(COMPLETE.getPolicy(index)));
    }

    @Test
    void removesWhatTheStrippingNetworkReceivesAndKeepsItsOwnTokens() {
        LinkTokenSource source = LoadCondition.STRIPPED.adaptTokens(ALL_TOKENS, TOPOLOGY, SEED);
        int[] strippingAsns = IntStream.of(TOPOLOGY.getAsns())
                .filter(source::removesCommunities)
                .toArray();
        int stripping = strippingAsns[0];
        Update update = Update.of(Role.PROVIDER, stripping, stripping, -2, -3);
        source.attachTokens(-1, update);

        assertThat(strippingAsns).hasSize(6);
        assertThat(IntStream.range(0, update.communityCount).map(index -> update.communities[3 * index]))
                .containsExactly(stripping, stripping, -1, -1, stripping, stripping);
    }

    @Test
    void separatesExactlyTheRoutesWithAnInventedAsnOrAPeeringWithoutTokens() {
        UpdatePlan plan = new TrafficPatterns(new RoutePlanner(TOPOLOGY, SEED, 0))
                .planResets(IntStream.range(0, 100).toArray(), 2_000);
        List<Traffic> parts =
                new StrippedRoutes(TOPOLOGY, SEED).splitTraffic(Traffic.of("resets", plan, Operation.ANNOUNCE, 1));
        LinkTokenSource source = LoadCondition.STRIPPED.adaptTokens(ALL_TOKENS, TOPOLOGY, SEED);
        UpdatePlan undecidable = parts.get(1).plan();
        UpdatePlan invented =
                undecidable.filterUpdates(index -> undecidable.hasAsn(index, asn -> TOPOLOGY.findIndex(asn) < 0));

        assertThat(parts.get(0).getSize() + undecidable.getSize()).isEqualTo(plan.getSize());
        assertThat((double) invented.getSize() / plan.getSize()).isBetween(0.0005, 0.002);
        assertThat(parts.get(0)
                        .plan()
                        .classifyUpdates((verifier, update) -> isProvable(source, verifier, update) ? 1 : 0))
                .containsOnly(1);
        assertThat(undecidable.classifyUpdates((verifier, update) -> isProvable(source, verifier, update) ? 1 : 0))
                .containsOnly(0);
    }

    /** Returns whether every ASN is listed, and the attached communities have a token of each peering on the path. */
    private static boolean isProvable(LinkTokenSource source, int verifier, Update update) {
        source.attachTokens(verifier, update);
        for (int position = 0; position < update.pathLength; position++) {
            int index = TOPOLOGY.findIndex(update.path[position]);
            boolean isPeering = index >= 0
                    && position + 1 < update.pathLength
                    && TOPOLOGY.getPolicy(index).getRelation(update.path[position + 1]) == Relation.PEER;
            if (index < 0 || (isPeering && !hasCommunity(update, update.path[position]))) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasCommunity(Update update, int asn) {
        return IntStream.range(0, update.communityCount).anyMatch(index -> update.communities[3 * index] == asn);
    }
}
