package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Relation;

/**
 * The links over which routes travel, by network index. A transit link exists where the customer lists the provider,
 * and a peering where both ends list each other.
 *
 * <p>Immutable and thread-safe. Callers must not modify the arrays.
 */
public final class RoutingGraph {
    private final Topology topology;
    private final int[][] providers;
    private final int[][] peers;
    private final int[][] customers;

    public RoutingGraph(Topology topology) {
        this.topology = topology;
        int size = topology.getSize();
        providers = new int[size][];
        peers = new int[size][];
        Arrays.parallelSetAll(
                providers,
                index -> IntStream.of(topology.getPolicy(index).providers())
                        .map(topology::findIndex)
                        .toArray());
        Arrays.parallelSetAll(
                peers,
                index -> IntStream.of(topology.getPolicy(index).peers())
                        .map(topology::findIndex)
                        .filter(peer -> topology.getPolicy(peer).getRelation(topology.getAsn(index)) == Relation.PEER)
                        .toArray());
        IntArrayList[] customerLists = new IntArrayList[size];
        Arrays.setAll(customerLists, index -> new IntArrayList());
        for (int customer = 0; customer < size; customer++) {
            for (int provider : providers[customer]) {
                customerLists[provider].add(customer);
            }
        }
        customers = Arrays.stream(customerLists).map(IntArrayList::toIntArray).toArray(int[][]::new);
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

    public int[] getCustomers(int index) {
        return customers[index];
    }
}
