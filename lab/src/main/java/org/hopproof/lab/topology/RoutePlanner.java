package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Relation;

/**
 * Computes the routes that verifiers receive, on all cores. A quarter of the routes have prepends, and a given share
 * are leaked. Both depend only on the seed, the verifier and the origin. Networks are given by index.
 *
 * <p>Immutable and thread-safe.
 */
public final class RoutePlanner {
    public static final double DEFAULT_LEAK_SHARE = 0.01;

    private static final double PREPEND_SHARE = 0.25;
    private static final int MAX_PREPEND_COUNT = 5;
    private static final int ORIGIN_BATCH_COUNT = 256;
    private static final int NO_ROUTE = -1;

    @FunctionalInterface
    private interface PathFinder {
        /** Replaces {@code path} with the verifier's route to the selector's origin; returns false if there is none. */
        boolean findPath(RouteSelector selector, int verifier, SplittableRandom random, IntArrayList path);
    }

    private final Topology topology;
    private final RoutingGraph graph;
    private final PrefixTable prefixTable;
    private final long seed;
    private final double leakShare;

    public RoutePlanner(Topology topology, long seed, double leakShare) {
        this(new RoutingGraph(topology), new PrefixTable(topology.getSize(), seed), seed, leakShare);
    }

    private RoutePlanner(RoutingGraph graph, PrefixTable prefixTable, long seed, double leakShare) {
        topology = graph.getTopology();
        this.graph = graph;
        this.prefixTable = prefixTable;
        this.seed = seed;
        this.leakShare = leakShare;
    }

    /** Returns a planner of the routes after {@code network} has lost all its links. */
    public RoutePlanner excludeNetwork(int network) {
        return new RoutePlanner(new RoutingGraph(topology, network), prefixTable, seed, leakShare);
    }

    public RoutingGraph getGraph() {
        return graph;
    }

    public PrefixTable getPrefixTable() {
        return prefixTable;
    }

    /** Returns a generator that depends only on the seed and the two keys. */
    public SplittableRandom createRandom(int firstKey, int secondKey) {
        long keys = (long) firstKey << 32 | Integer.toUnsignedLong(secondKey);
        return new SplittableRandom(HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + keys));
    }

    /**
     * Returns the route of each verifier for the prefix at the same index, in order. A pair is left out if the
     * verifier originates the prefix or has no route to it.
     */
    public UpdatePlan planRoutes(int[] verifiers, int[] prefixes) {
        return planRoutes(verifiers, prefixes, this::findPath);
    }

    /**
     * Like {@link #planRoutes}, with the routes that a verifier tries while the failure of {@code network} spreads:
     * those of its other providers that still contain it. {@code rank} counts them from 0.
     */
    public UpdatePlan planOutdatedRoutes(int[] verifiers, int[] prefixes, int network, int rank) {
        return planRoutes(verifiers, prefixes, (selector, verifier, random, path) -> {
            int neighbor = findPath(selector, verifier, random, path) ? path.getInt(0) : network;
            int remainingCount = rank;
            for (int provider : graph.getUpstreams(verifier)) {
                if (provider != neighbor
                        && selector.findRoute(provider, path)
                        && path.contains(network)
                        && !path.contains(verifier)
                        && remainingCount-- == 0) {
                    path.add(0, provider);
                    return true;
                }
            }
            return false;
        });
    }

    private UpdatePlan planRoutes(int[] verifiers, int[] prefixes, PathFinder finder) {
        IndexGroups byOrigin =
                new IndexGroups(prefixes.length, topology.getSize(), index -> prefixTable.getOrigin(prefixes[index]));
        // For each origin, records of role, path length and ASNs.
        int[][] recordsByOrigin = new int[topology.getSize()][];
        int[] recordOffsets = new int[prefixes.length];
        visitOrigins((selector, origin) -> {
            int[] indices = byOrigin.getIndices(origin);
            if (indices.length == 0) {
                return;
            }
            selector.setOrigin(origin);
            IntArrayList records = new IntArrayList();
            IntArrayList path = new IntArrayList();
            int previous = -1;
            for (int index : indices) {
                recordOffsets[index] = previous >= 0 && verifiers[previous] == verifiers[index]
                        ? recordOffsets[previous]
                        : appendRecord(finder, selector, verifiers[index], origin, path, records);
                previous = index;
            }
            recordsByOrigin[origin] = records.toIntArray();
        });
        int[] routed = IntStream.range(0, prefixes.length)
                .parallel()
                .filter(index -> recordOffsets[index] != NO_ROUTE)
                .toArray();
        Role[] roles = Role.values();
        return new UpdatePlan(
                topology,
                IntStream.of(routed).parallel().map(index -> verifiers[index]).toArray(),
                IntStream.of(routed).parallel().map(index -> prefixes[index]).toArray(),
                (index, update) -> {
                    int[] records = recordsByOrigin[prefixTable.getOrigin(prefixes[routed[index]])];
                    int offset = recordOffsets[routed[index]];
                    update.role = roles[records[offset]];
                    for (int position = 0; position < records[offset + 1]; position++) {
                        update.addAsn(records[offset + 2 + position]);
                    }
                });
    }

    /** Returns, for each of {@code verifiers}, the origins whose route to it contains {@code network}. */
    public int[][] findOriginsVia(int[] verifiers, int network) {
        if (verifiers.length == 0) {
            return new int[0][];
        }
        BitSet[] verifiersByOrigin = new BitSet[topology.getSize()];
        visitOrigins((selector, origin) -> {
            selector.setOrigin(origin);
            IntArrayList path = new IntArrayList();
            verifiersByOrigin[origin] = new BitSet();
            for (int slot = 0; slot < verifiers.length; slot++) {
                if (findPath(selector, verifiers[slot], createRandom(verifiers[slot], origin), path)
                        && path.contains(network)) {
                    verifiersByOrigin[origin].set(slot);
                }
            }
        });
        return IntStream.range(0, verifiers.length)
                .parallel()
                .mapToObj(slot -> IntStream.range(0, topology.getSize())
                        .filter(origin -> verifiersByOrigin[origin].get(slot))
                        .toArray())
                .toArray(int[][]::new);
    }

    private void visitOrigins(ObjIntConsumer<RouteSelector> visitor) {
        IntStream.range(0, ORIGIN_BATCH_COUNT).parallel().forEach(batch -> {
            RouteSelector selector = new RouteSelector(graph);
            for (int origin = batch; origin < topology.getSize(); origin += ORIGIN_BATCH_COUNT) {
                visitor.accept(selector, origin);
            }
        });
    }

    private boolean findPath(RouteSelector selector, int verifier, SplittableRandom random, IntArrayList path) {
        return (random.nextDouble() < leakShare && selector.findLeakedRoute(verifier, random, path))
                || selector.findRoute(verifier, path);
    }

    /** Returns the offset of the appended record, or {@link #NO_ROUTE}. */
    private int appendRecord(
            PathFinder finder,
            RouteSelector selector,
            int verifier,
            int origin,
            IntArrayList path,
            IntArrayList records) {
        SplittableRandom random = createRandom(verifier, origin);
        if (!finder.findPath(selector, verifier, random, path)) {
            return NO_ROUTE;
        }
        if (random.nextDouble() < PREPEND_SHARE) {
            // Most prepends are the origin's.
            int position = random.nextInt(4) > 0 ? path.size() - 1 : random.nextInt(path.size());
            for (int count = random.nextInt(MAX_PREPEND_COUNT); count >= 0; count--) {
                path.add(position, path.getInt(position));
            }
        }
        int offset = records.size();
        records.add(getRole(verifier, path.getInt(0)).ordinal());
        records.add(path.size());
        for (int position = 0; position < path.size(); position++) {
            records.add(topology.getAsn(path.getInt(position)));
        }
        return offset;
    }

    private Role getRole(int verifier, int neighbor) {
        Relation relation = topology.getPolicy(verifier).getRelation(topology.getAsn(neighbor));
        return switch (relation) {
            case PROVIDER -> Role.PROVIDER;
            case PEER -> Role.PEER;
            case CUSTOMER, NONE -> Role.CUSTOMER;
        };
    }
}
