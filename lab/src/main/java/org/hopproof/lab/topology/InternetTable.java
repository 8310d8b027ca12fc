package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;

/**
 * Plans a table with the proportions of a real one: 1,160,000 routes on 141,000 paths at 40,000 networks. Besides its
 * best path, an origin announces prefixes to each single provider, and then with more and more prepends. Not thread-safe.
 */
public final class InternetTable {
    private static final double ROUTES_PER_PREFIX = 1.16;
    private static final double PATHS_PER_PREFIX = 0.141;

    /** The path is the verifier's best path to {@code upstream}, then {@code originCount} times {@code origin}. */
    private record Variant(int upstream, int origin, int originCount) {}

    private final RoutePlanner planner;
    private final Topology topology;
    private final int verifier;
    private final UpdatePlan bestRoutes;

    /** By network, the index of its route in {@link #bestRoutes}, or -1. */
    private final int[] routeIndices;

    public InternetTable(RoutePlanner planner, int verifier) {
        this.planner = planner;
        this.verifier = verifier;
        topology = planner.getGraph().getTopology();
        int[] prefixes = IntStream.range(0, topology.getSize())
                .map(planner.getPrefixTable()::getFirstPrefix)
                .toArray();
        bestRoutes = planner.planRoutes(repeatVerifier(prefixes.length), prefixes);
        routeIndices = new int[topology.getSize()];
        Arrays.fill(routeIndices, -1);
        Update route = new Update();
        for (int index = 0; index < bestRoutes.getSize(); index++) {
            bestRoutes.readUpdate(index, route);
            routeIndices[topology.findIndex(route.path[route.pathLength - 1])] = index;
        }
    }

    /** Plans the table, either shuffled or with the prefixes of each path together. */
    public UpdatePlan planRoutes(boolean isShuffled) {
        PrefixTable prefixTable = planner.getPrefixTable();
        Variant[] variants = createVariants((int) (PATHS_PER_PREFIX * prefixTable.getSize()));
        int routeCount = variants.length == 0 ? 0 : (int) Math.round(ROUTES_PER_PREFIX * prefixTable.getSize());
        SplittableRandom random = planner.createRandom(verifier, -1);
        // Every path has one prefix, and the others follow the heavy-tailed sizes of the origins.
        int[] variantIndices = new int[routeCount];
        for (int route = 0; route < routeCount; route++) {
            long rank = prefixTable.getOrigin(random.nextInt(prefixTable.getSize()));
            variantIndices[route] =
                    route < variants.length ? route : (int) (rank * variants.length / topology.getSize());
        }
        Arrays.sort(variantIndices);
        int[] prefixes = IntStream.range(0, routeCount).toArray();
        if (isShuffled) {
            Shuffles.shufflePrefix(prefixes, routeCount, random);
        }
        return new UpdatePlan(topology, repeatVerifier(routeCount), prefixes, (index, update) -> {
            Variant variant = variants[variantIndices[prefixes[index]]];
            bestRoutes.readUpdate(routeIndices[variant.upstream], update);
            for (int count = 0; count < variant.originCount; count++) {
                update.addAsn(topology.getAsn(variant.origin));
            }
        });
    }

    private Variant[] createVariants(int pathCount) {
        int[] origins = IntStream.range(0, topology.getSize())
                .filter(origin -> routeIndices[origin] >= 0)
                .toArray();
        int[][] upstreams = IntStream.of(origins).mapToObj(this::findUpstreams).toArray(int[][]::new);
        return IntStream.range(0, origins.length == 0 ? 0 : pathCount)
                .mapToObj(index -> {
                    int origin = origins[index % origins.length];
                    int[] choices = upstreams[index % origins.length];
                    int round = index / origins.length;
                    int upstream = choices[round % choices.length];
                    return new Variant(upstream, origin, round / choices.length + (upstream == origin ? 0 : 1));
                })
                .toArray(Variant[]::new);
    }

    /** Returns {@code origin}, and those of its providers that give it another path. */
    private int[] findUpstreams(int origin) {
        IntArrayList upstreams = IntArrayList.of(origin);
        for (int provider : planner.getGraph().getProviders(origin)) {
            if (routeIndices[provider] >= 0 && !isOnPath(origin, provider) && !isOnPath(provider, origin)) {
                upstreams.add(provider);
            }
        }
        return upstreams.toIntArray();
    }

    private boolean isOnPath(int network, int origin) {
        return bestRoutes.hasAsn(routeIndices[origin], asn -> asn == topology.getAsn(network));
    }

    private int[] repeatVerifier(int count) {
        return IntStream.generate(() -> verifier).limit(count).toArray();
    }
}
