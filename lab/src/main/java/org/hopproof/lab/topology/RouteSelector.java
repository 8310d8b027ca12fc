package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * Gao-Rexford route selection towards one origin at a time. A network prefers a customer's route to a peer's and a
 * peer's to a provider's, then the shortest; it exports a peer's or provider's route only to customers. Networks are
 * given by index.
 *
 * <p>Not thread-safe: each thread has its own instance.
 */
public final class RouteSelector {
    /*
     * Only the origin's transitive providers have customer routes. setOrigin computes that set, which is small. Their
     * peers have peer routes, and every other network has a provider route. Both are computed on demand and memoized.
     * One origin therefore costs far less than a pass over the graph, and no table per verifier is stored.
     */

    /** The role of the neighbor from which a route was learned, in order of preference. */
    private static final byte FROM_CUSTOMER = 0;

    private static final byte FROM_PEER = 1;
    private static final byte FROM_PROVIDER = 2;
    private static final byte NO_ROUTE = 3;

    private static final int MAX_LEAK_ATTEMPTS = 32;

    private final RoutingGraph graph;
    private final IntArrayList queue = new IntArrayList();

    /** The other arrays are current at an index where this one holds {@code generation}. */
    private final int[] generations;

    private final byte[] sources;
    private final int[] nextHops;
    private final int[] lengths;
    private int generation;
    private int origin;

    public RouteSelector(RoutingGraph graph) {
        this.graph = graph;
        generations = new int[graph.getSize()];
        sources = new byte[graph.getSize()];
        nextHops = new int[graph.getSize()];
        lengths = new int[graph.getSize()];
    }

    public void setOrigin(int newOrigin) {
        origin = newOrigin;
        generation++;
        generations[origin] = generation;
        sources[origin] = FROM_CUSTOMER;
        lengths[origin] = 0;
        queue.clear();
        queue.add(origin);
        for (int head = 0; head < queue.size(); head++) {
            int customer = queue.getInt(head);
            for (int provider : graph.getProviders(customer)) {
                if (generations[provider] != generation) {
                    queue.add(provider);
                }
                offerRoute(provider, customer, FROM_CUSTOMER);
            }
        }
    }

    /**
     * Replaces {@code path} with the route that {@code network} selects, neighbor first. Returns false if it has no
     * route or is the origin.
     */
    public boolean findRoute(int network, IntArrayList path) {
        path.clear();
        resolveRoute(network);
        return sources[network] != NO_ROUTE && network != origin && appendRoute(network, network, path);
    }

    /**
     * Replaces {@code path} with a route that reaches {@code network} after a leak of RFC 7908 type 1 to 4: some
     * network exported its provider's or peer's route to another provider or peer. Returns false if none was found.
     */
    public boolean findLeakedRoute(int network, SplittableRandom random, IntArrayList path) {
        for (int attempt = 0; attempt < MAX_LEAK_ATTEMPTS; attempt++) {
            path.clear();
            int receiver = network;
            boolean isLoopFree = true;
            while (isLoopFree && graph.getProviders(receiver).length > 0 && random.nextInt(3) > 0) {
                receiver = drawElement(graph.getProviders(receiver), random);
                isLoopFree = appendHop(network, receiver, path);
            }
            int[] candidates = random.nextBoolean() ? graph.getCustomers(receiver) : graph.getPeers(receiver);
            if (!isLoopFree || candidates.length == 0) {
                continue;
            }
            int leaker = drawElement(candidates, random);
            resolveRoute(leaker);
            if ((sources[leaker] == FROM_PEER || sources[leaker] == FROM_PROVIDER)
                    && appendHop(network, leaker, path)
                    && appendRoute(network, leaker, path)) {
                return true;
            }
        }
        return false;
    }

    private static int drawElement(int[] values, SplittableRandom random) {
        return values[random.nextInt(values.length)];
    }

    private boolean appendRoute(int verifier, int start, IntArrayList path) {
        for (int hop = start; hop != origin; hop = nextHops[hop]) {
            if (!appendHop(verifier, nextHops[hop], path)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if {@code hop} would form a loop. */
    private static boolean appendHop(int verifier, int hop, IntArrayList path) {
        return hop != verifier && !path.contains(hop) && path.add(hop);
    }

    private void resolveRoute(int network) {
        if (generations[network] == generation) {
            return;
        }
        offerPeerRoutes(network);
        if (generations[network] == generation) {
            return;
        }
        // NO_ROUTE during the recursion ends a cycle of three or more providers, which only a file can hold.
        generations[network] = generation;
        sources[network] = NO_ROUTE;
        int best = -1;
        for (int provider : graph.getUpstreams(network)) {
            resolveRoute(provider);
            if (sources[provider] != NO_ROUTE && (best < 0 || isPreferred(network, provider, best))) {
                best = provider;
            }
        }
        if (best >= 0) {
            offerRoute(network, best, FROM_PROVIDER);
        }
    }

    /** A large network has thousands of peers, and the origin only dozens of transitive providers. */
    private void offerPeerRoutes(int network) {
        BitSet peerSet = graph.getPeerSet(network);
        if (peerSet == null) {
            for (int peer : graph.getPeers(network)) {
                if (generations[peer] == generation && sources[peer] == FROM_CUSTOMER) {
                    offerRoute(network, peer, FROM_PEER);
                }
            }
            return;
        }
        int[] exporters = queue.elements();
        for (int index = 0; index < queue.size(); index++) {
            if (peerSet.get(exporters[index])) {
                offerRoute(network, exporters[index], FROM_PEER);
            }
        }
    }

    private void offerRoute(int network, int neighbor, byte source) {
        boolean isBetter = generations[network] != generation
                || source < sources[network]
                || (source == sources[network]
                        && network != origin
                        && isPreferred(network, neighbor, nextHops[network]));
        if (isBetter) {
            generations[network] = generation;
            sources[network] = source;
            nextHops[network] = neighbor;
            lengths[network] = lengths[neighbor] + 1;
        }
    }

    /** Compares by length, then by a hash, so that equal routes spread over the neighbors. */
    private boolean isPreferred(int network, int neighbor, int otherNeighbor) {
        if (lengths[neighbor] != lengths[otherNeighbor]) {
            return lengths[neighbor] < lengths[otherNeighbor];
        }
        int salt = HashCommon.murmurHash3(network) + origin;
        return HashCommon.murmurHash3(salt ^ neighbor) < HashCommon.murmurHash3(salt ^ otherNeighbor);
    }
}
