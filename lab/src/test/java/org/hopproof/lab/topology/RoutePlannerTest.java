package org.hopproof.lab.topology;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class RoutePlannerTest {
    private static final Topology TOPOLOGY = TopologyGenerator.generate(1_500, 2);
    private static final int[] VERIFIERS = IntStream.range(0, 40).toArray();

    private static TrafficPatterns createPatterns(double leakShare) {
        return new TrafficPatterns(new RoutePlanner(TOPOLOGY, 2, leakShare));
    }

    private static List<Update> listUpdates(UpdatePlan plan) {
        List<Update> updates = new ArrayList<>();
        for (int index = 0; index < plan.getSize(); index++) {
            Update update = new Update();
            plan.readUpdate(index, update);
            updates.add(update);
        }
        return updates;
    }

    private static int[] removePrepends(Update update) {
        return Arrays.stream(update.path, 0, update.pathLength).distinct().toArray();
    }

    @Test
    void prefersCustomerThenPeerThenProviderRoutesOverShorterOnes() {
        int[] none = {};
        Topology topology = new Topology(List.of(
                new Policy(1, new int[] {2, 5, 7}, none, none),
                new Policy(2, new int[] {3}, none, none),
                new Policy(3, new int[] {4}, new int[] {6}, none),
                new Policy(4, new int[] {7}, new int[] {5}, none),
                new Policy(5, none, new int[] {4}, none),
                new Policy(6, new int[] {7}, new int[] {3, 9}, none),
                new Policy(7, none, none, none),
                new Policy(8, new int[] {4, 7}, none, none),
                new Policy(9, none, new int[] {6}, none)));
        RouteSelector selector = new RouteSelector(new RoutingGraph(topology));
        selector.setOrigin(topology.findIndex(1));
        IntArrayList path = new IntArrayList();
        for (int[] expected : new int[][] {{4, 3, 2, 1}, {6, 3, 2, 1}, {8, 7, 1}}) {
            assertThat(selector.findRoute(topology.findIndex(expected[0]), path))
                    .isTrue();
            assertThat(path.intStream().map(topology::getAsn).toArray())
                    .isEqualTo(Arrays.copyOfRange(expected, 1, expected.length));
        }
        assertThat(selector.findRoute(topology.findIndex(9), path))
                .as("a peer's route is not exported to another peer")
                .isFalse();
    }

    @Test
    void everyPairHasValleyFreeRoute() {
        for (int size : new int[] {5, 6, 12, 60, 400}) {
            Topology topology = TopologyGenerator.generate(size, size);
            UpdatePlan plan = new TrafficPatterns(new RoutePlanner(topology, 1, 0))
                    .planResets(topology.getMemberIndices(), size - 1);
            assertThat(plan.computeVerdicts(new Oracle(topology)))
                    .hasSize(size * (size - 1))
                    .containsOnly(Verdict.VALID.ordinal());
        }
    }

    @Test
    void prependsQuarterOfRoutes() {
        List<Update> updates = listUpdates(createPatterns(0).planResets(VERIFIERS, 500));
        assertThat(updates)
                .filteredOn(update -> removePrepends(update).length < update.pathLength)
                .hasSizeBetween(4_700, 5_300);
    }

    @Test
    void leaksAreInvalidAndOfAllFourTypes() {
        UpdatePlan plan = createPatterns(0.5).planResets(VERIFIERS, 500);
        byte[] verdicts = plan.computeVerdicts(new Oracle(TOPOLOGY));
        List<Update> updates = listUpdates(plan);
        Set<List<Relation>> leakTypes = new HashSet<>();
        int leakCount = 0;
        for (int index = 0; index < verdicts.length; index++) {
            if (verdicts[index] == Verdict.INVALID.ordinal()) {
                leakCount++;
                int[] path = removePrepends(updates.get(index));
                assertThat(path).doesNotContain(plan.getVerifier(index));
                for (int position = 0; position < path.length - 1; position++) {
                    Policy policy = TOPOLOGY.getPolicy(TOPOLOGY.findIndex(path[position]));
                    int receiver = position == 0 ? plan.getVerifier(index) : path[position - 1];
                    leakTypes.add(List.of(policy.getRelation(path[position + 1]), policy.getRelation(receiver)));
                }
            }
        }
        assertThat(leakCount).isBetween(9_500, 10_500);
        assertThat(leakTypes)
                .contains(
                        List.of(Relation.PROVIDER, Relation.PROVIDER),
                        List.of(Relation.PEER, Relation.PEER),
                        List.of(Relation.PROVIDER, Relation.PEER),
                        List.of(Relation.PEER, Relation.PROVIDER))
                .noneMatch(type -> type.contains(Relation.NONE));
    }

    @Test
    void resetsBringMoreThanOneNewHopPerUpdate() {
        UpdatePlan plan = createPatterns(0.01).planResets(VERIFIERS, TOPOLOGY.getSize() / 2);
        Set<List<Integer>> hops = new HashSet<>();
        List<Update> updates = listUpdates(plan);
        for (int index = 0; index < updates.size(); index++) {
            int[] path = removePrepends(updates.get(index));
            for (int position = 1; position < path.length; position++) {
                hops.add(List.of(
                        plan.getVerifier(index),
                        Math.min(path[position - 1], path[position]),
                        Math.max(path[position - 1], path[position])));
            }
        }
        assertThat(plan.countDistinctHops()).isEqualTo(hops.size()).isGreaterThan(plan.getSize());
    }

    @Test
    void routesViaNetworkAllContainIt() {
        UpdatePlan plan = createPatterns(0.2).planRoutesVia(VERIFIERS, 100, 700);
        assertThat(plan.getSize()).isEqualTo(4_000);
        assertThat(listUpdates(plan))
                .allSatisfy(update -> assertThat(removePrepends(update)).contains(TOPOLOGY.getAsn(700)));
    }

    @Test
    void fullTableHasDistinctPrefixesInBothOrders() {
        TrafficPatterns patterns = createPatterns(0.01);
        List<Long> grouped = listUpdates(patterns.planFullTable(3, false)).stream()
                .map(update -> update.prefixHigh)
                .toList();
        List<Long> shuffled = listUpdates(patterns.planFullTable(3, true)).stream()
                .map(update -> update.prefixHigh)
                .toList();
        assertThat(new HashSet<>(shuffled)).hasSameSizeAs(grouped).isEqualTo(new HashSet<>(grouped));
        assertThat(shuffled).isNotEqualTo(grouped).hasSizeGreaterThan(30_000);
    }

    @Test
    void internetTableHasTheProportionsOfARealOneAndOnlyValidPaths() {
        RoutePlanner planner = new RoutePlanner(TOPOLOGY, 1, 0);
        UpdatePlan plan = new InternetTable(planner, 3).planRoutes(true);
        List<Update> routes = listUpdates(plan);
        int prefixCount = planner.getPrefixTable().getSize();
        assertThat(routes.stream().map(route -> route.prefixHigh).distinct().count())
                .isEqualTo(prefixCount * 116L / 100);
        assertThat(routes.stream()
                        .map(route -> Arrays.toString(Arrays.copyOf(route.path, route.pathLength)))
                        .distinct()
                        .count())
                .isBetween(prefixCount * 140L / 1000, prefixCount * 141L / 1000);
        assertThat(plan.computeVerdicts(new Oracle(TOPOLOGY))).containsOnly(Verdict.VALID.ordinal());
    }

    @Test
    void churnIsSkewedAndRepeatable() {
        int[] verifiers = TOPOLOGY.getMemberIndices();
        UpdatePlan plan = createPatterns(0.01).planChurn(verifiers, 20_000, 1);
        List<Long> prefixes =
                listUpdates(plan).stream().map(update -> update.prefixHigh).toList();
        assertThat(prefixes).hasSize(20_000);
        assertThat(new HashSet<>(prefixes)).hasSizeLessThan(11_000);
        assertThat(listUpdates(createPatterns(0.01).planChurn(verifiers, 20_000, 1)))
                .extracting(update -> update.prefixHigh)
                .isEqualTo(prefixes);
    }

    @Test
    void fullFederationHasMillionHeavyTailedPrefixes() {
        PrefixTable table = new PrefixTable(40_000, 1);
        int[] counts =
                IntStream.range(0, 40_000).map(table::getPrefixCount).sorted().toArray();
        assertThat(IntStream.of(counts).sum()).isEqualTo(1_000_000);
        assertThat(counts[0]).isEqualTo(1);
        assertThat(counts[20_000]).isLessThan(6);
        assertThat(Arrays.stream(counts, 39_600, 40_000).sum()).isGreaterThan(400_000);
    }
}
