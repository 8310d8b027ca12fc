package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The links over which routes travel, by network index. A transit link exists where the customer lists the provider,
 * and a peering where both ends list each other.
 *
 * <p>Immutable and thread-safe. Callers must not modify the arrays.
 */
public final class RoutingGraph {
    private static final int MIN_PEER_SET_SIZE = 64;

    private final Topology topology;
    private final int[][] providers;
    private final int[][] peers;
    private final @Nullable BitSet[] peerSets;
    private final int[][] customers;
    private final int[][] upstreams;

    public RoutingGraph(Topology topology) {
        this(topology, -1);
    }

    /** Leaves out every link of the network {@code excluded}. */
    RoutingGraph(Topology topology, int excluded) {
        this.topology = topology;
        int size = topology.getSize();
        providers = new int[size][];
        peers = new int[size][];
        Arrays.parallelSetAll(
                providers,
                index -> IntStream.of(topology.getPolicy(index).providers())
                        .map(topology::findIndex)
                        .filter(neighbor -> index != excluded && neighbor != excluded)
                        .toArray());
        Arrays.parallelSetAll(
                peers,
                index -> IntStream.of(topology.getPolicy(index).peers())
                        .map(topology::findIndex)
                        .filter(neighbor -> index != excluded && neighbor != excluded)
                        .filter(peer -> topology.getPolicy(peer).getRelation(topology.getAsn(index)) == Relation.PEER)
                        .toArray());
        peerSets = new BitSet[size];
        for (int index = 0; index < size; index++) {
            if (peers[index].length >= MIN_PEER_SET_SIZE) {
                BitSet peerSet = new BitSet(size);
                IntStream.of(peers[index]).forEach(peerSet::set);
                peerSets[index] = peerSet;
            }
        }
        IntArrayList[] customerLists = new IntArrayList[size];
        Arrays.setAll(customerLists, index -> new IntArrayList());
        for (int customer = 0; customer < size; customer++) {
            for (int provider : providers[customer]) {
                customerLists[provider].add(customer);
            }
        }
        customers = Arrays.stream(customerLists).map(IntArrayList::toIntArray).toArray(int[][]::new);
        int[] depths = computeDepths();
        upstreams = new int[size][];
        Arrays.parallelSetAll(
                upstreams,
                index -> IntStream.of(providers[index])
                        .filter(provider -> !isProvider(index, provider)
                                || depths[provider] < depths[index]
                                || (depths[provider] == depths[index] && provider < index))
                        .toArray());
    }

    /** Returns the number of transit links between each network and the nearest one without a provider. */
    private int[] computeDepths() {
        int[] depths = new int[providers.length];
        Arrays.setAll(depths, index -> providers[index].length == 0 ? 0 : Integer.MAX_VALUE);
        IntArrayList queue =
                IntArrayList.toList(IntStream.range(0, depths.length).filter(index -> depths[index] == 0));
        for (int head = 0; head < queue.size(); head++) {
            int provider = queue.getInt(head);
            for (int customer : customers[provider]) {
                if (depths[customer] == Integer.MAX_VALUE) {
                    depths[customer] = depths[provider] + 1;
                    queue.add(customer);
                }
            }
        }
        return depths;
    }

    /** Returns whether {@code customer} lists {@code candidate} as a provider. */
    public boolean isProvider(int candidate, int customer) {
        return topology.getPolicy(customer).getRelation(topology.getAsn(candidate)) == Relation.PROVIDER;
    }

    /**
     * Returns the providers that send {@code index} a full table. Under mutual transit only the end nearer to the top
     * does, so that route selection has one solution; routes from customers travel both ways.
     */
    int[] getUpstreams(int index) {
        return upstreams[index];
    }

    public Topology getTopology() {
        return topology;
    }

    public int getSize() {
        return providers.length;
    }

    public int[] getProviders(int index) {
        return providers[index];
    }

    public int[] getPeers(int index) {
        return peers[index];
    }

    /** Returns null for a network with few peers. */
    @Nullable
    BitSet getPeerSet(int index) {
        return peerSets[index];
    }

    public int[] getCustomers(int index) {
        return customers[index];
    }
}
