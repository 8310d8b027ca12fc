package org.hopproof.lab.topology;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Chooses which verifier receives which prefix. Verifiers are given by network index. Each method returns the same
 * plan for the same arguments; {@code streamKey} selects one of many independent plans.
 *
 * <p>Immutable and thread-safe.
 */
public final class TrafficPatterns {
    private static final double PREFIX_ZIPF_EXPONENT = 0.9;
    private static final double VERIFIER_WEIGHT_EXPONENT = 0.75;

    private static final int MAX_SAMPLED_PREFIX_COUNT = 32;

    private final RoutePlanner planner;
    private final RoutingGraph graph;
    private final PrefixTable prefixTable;

    public TrafficPatterns(RoutePlanner planner) {
        this.planner = planner;
        graph = planner.getGraph();
        prefixTable = planner.getPrefixTable();
    }

    /** Returns the relative update rate of {@code verifier} in {@link #planChurn}; it grows with its neighbor count. */
    public double getChurnWeight(int verifier) {
        int neighborCount = graph.getProviders(verifier).length
                + graph.getPeers(verifier).length
                + graph.getCustomers(verifier).length;
        return StrictMath.pow(1 + neighborCount, VERIFIER_WEIGHT_EXPONENT);
    }

    /**
     * Plans everyday traffic: a few unstable prefixes cause most updates. The plan is shorter than {@code updateCount}
     * only where the topology lacks routes.
     */
    public UpdatePlan planChurn(int[] verifiers, int updateCount, int streamKey) {
        int[] prefixesByRank = IntStream.range(0, prefixTable.getSize()).toArray();
        Shuffles.shufflePrefix(prefixesByRank, prefixesByRank.length, planner.createRandom(-1, 0));
        WeightedSampler prefixRanks =
                new WeightedSampler(prefixesByRank.length, rank -> StrictMath.pow(rank + 10, -PREFIX_ZIPF_EXPONENT));
        WeightedSampler verifierSlots = new WeightedSampler(verifiers.length, slot -> getChurnWeight(verifiers[slot]));
        int[] updateVerifiers = new int[verifiers.length == 0 ? 0 : updateCount];
        int[] updatePrefixes = new int[updateVerifiers.length];
        IntStream.range(0, updateVerifiers.length).parallel().forEach(index -> {
            SplittableRandom random = planner.createRandom(-2 - index, streamKey);
            int verifier = verifiers[verifierSlots.drawIndex(random)];
            int prefix = prefixesByRank[prefixRanks.drawIndex(random)];
            if (prefixTable.getOrigin(prefix) == verifier) {
                prefix = prefixTable.getFirstPrefix((verifier + 1) % graph.getSize());
            }
            updateVerifiers[index] = verifier;
            updatePrefixes[index] = prefix;
        });
        return planner.planRoutes(updateVerifiers, updatePrefixes);
    }

    /**
     * Plans simultaneous session resets, interleaved. Each verifier gets {@code routeCount} routes from distinct random
     * origins, which makes nearly every route bring a new hop. Origins repeat only when all have been used.
     */
    public UpdatePlan planResets(int[] verifiers, int routeCount) {
        return planTables(
                verifiers,
                routeCount,
                slot -> IntStream.range(0, graph.getSize())
                        .filter(origin -> origin != verifiers[slot])
                        .toArray());
    }

    /** Like {@link #planResets}, with only routes that contain {@code network}. */
    public UpdatePlan planRoutesVia(int[] verifiers, int routeCount, int network) {
        int[][] origins = planner.findOriginsVia(verifiers, network);
        int[] slots = IntStream.range(0, verifiers.length)
                .filter(slot -> origins[slot].length > 0)
                .toArray();
        return planTables(
                IntStream.of(slots).map(slot -> verifiers[slot]).toArray(), routeCount, slot -> origins[slots[slot]]);
    }

    private UpdatePlan planTables(int[] verifiers, int routeCount, IntFunction<int[]> originsBySlot) {
        int[] updateVerifiers = new int[verifiers.length * routeCount];
        int[] updatePrefixes = new int[updateVerifiers.length];
        Arrays.parallelSetAll(updateVerifiers, index -> verifiers[index % verifiers.length]);
        IntStream.range(0, verifiers.length).parallel().forEach(slot -> {
            int[] origins = originsBySlot.apply(slot);
            Shuffles.shufflePrefix(
                    origins, Math.min(routeCount, origins.length), planner.createRandom(verifiers[slot], -1));
            for (int route = 0; route < routeCount; route++) {
                int origin = origins[route % origins.length];
                updatePrefixes[route * verifiers.length + slot] = prefixTable.getFirstPrefix(origin)
                        + route / origins.length % prefixTable.getPrefixCount(origin);
            }
        });
        return planner.planRoutes(updateVerifiers, updatePrefixes);
    }

    /**
     * Plans a sample of each verifier's table, interleaved: up to {@code routeCount} routes to distinct prefixes. The
     * origins are random, and each contributes up to {@value #MAX_SAMPLED_PREFIX_COUNT} prefixes, which share a path.
     */
    public UpdatePlan planSampledTables(int[] verifiers, int routeCount) {
        int[][] tables = IntStream.of(verifiers)
                .parallel()
                .mapToObj(verifier -> {
                    int[] origins = IntStream.range(0, graph.getSize()).toArray();
                    Shuffles.shufflePrefix(origins, origins.length, planner.createRandom(verifier, -1));
                    return IntStream.of(origins)
                            .flatMap(origin -> IntStream.range(
                                            0, Math.min(MAX_SAMPLED_PREFIX_COUNT, prefixTable.getPrefixCount(origin)))
                                    .map(offset -> prefixTable.getFirstPrefix(origin) + offset))
                            .limit(routeCount)
                            .toArray();
                })
                .toArray(int[][]::new);
        int[] updateVerifiers = new int[tables.length == 0 ? 0 : tables.length * tables[0].length];
        int[] updatePrefixes = new int[updateVerifiers.length];
        Arrays.parallelSetAll(updateVerifiers, index -> verifiers[index % tables.length]);
        Arrays.parallelSetAll(updatePrefixes, index -> tables[index % tables.length][index / tables.length]);
        return planner.planRoutes(updateVerifiers, updatePrefixes);
    }

    /** Plans the full table of {@code verifier}, either shuffled or with the prefixes of each path together. */
    public UpdatePlan planFullTable(int verifier, boolean isShuffled) {
        int[] prefixes = IntStream.range(0, prefixTable.getSize()).toArray();
        if (isShuffled) {
            Shuffles.shufflePrefix(prefixes, prefixes.length, planner.createRandom(verifier, -1));
        }
        int[] verifiers = new int[prefixes.length];
        Arrays.fill(verifiers, verifier);
        return planner.planRoutes(verifiers, prefixes);
    }
}
