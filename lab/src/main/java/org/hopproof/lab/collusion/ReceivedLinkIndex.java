package org.hopproof.lab.collusion;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.stream.IntStream;
import org.hopproof.lab.topology.RouteSelector;
import org.hopproof.lab.topology.RoutingGraph;
import org.hopproof.lab.topology.Topology;

/** For each link, the first member that has it in its full table of best routes. Immutable after construction. */
final class ReceivedLinkIndex {
    private final Long2IntOpenHashMap firstRanks = new Long2IntOpenHashMap();

    /** {@code members} holds ASNs; a coalition of size n consists of the first n. */
    ReceivedLinkIndex(RoutingGraph graph, int[] members) {
        firstRanks.defaultReturnValue(Integer.MAX_VALUE);
        IntStream.range(0, (members.length + Long.SIZE - 1) / Long.SIZE)
                .parallel()
                .map(group -> group * Long.SIZE)
                .forEach(firstRank -> addGroup(firstRank, collectLinks(graph, members, firstRank)));
    }

    /** Maps each link to a bit mask of its receivers among the 64 members from {@code firstRank} on. */
    private static Long2LongOpenHashMap collectLinks(RoutingGraph graph, int[] members, int firstRank) {
        Topology topology = graph.getTopology();
        int[] asns = topology.getAsns();
        int[] receivers = IntStream.range(firstRank, Math.min(members.length, firstRank + Long.SIZE))
                .map(rank -> topology.findIndex(members[rank]))
                .toArray();
        Long2LongOpenHashMap masks = new Long2LongOpenHashMap();
        RouteSelector selector = new RouteSelector(graph);
        IntArrayList path = new IntArrayList();
        for (int origin = 0; origin < graph.getSize(); origin++) {
            selector.setOrigin(origin);
            for (int bit = 0; bit < receivers.length; bit++) {
                int hopCount = selector.findRoute(receivers[bit], path) ? path.size() : 0;
                for (int hop = 0; hop < hopCount; hop++) {
                    long link =
                            createKey(asns[hop == 0 ? receivers[bit] : path.getInt(hop - 1)], asns[path.getInt(hop)]);
                    masks.mergeLong(link, 1L << bit, (long first, long second) -> first | second);
                }
            }
        }
        return masks;
    }

    private synchronized void addGroup(int firstRank, Long2LongOpenHashMap masks) {
        masks.long2LongEntrySet().fastForEach(entry -> {
            firstRanks.mergeInt(
                    entry.getLongKey(), firstRank + Long.numberOfTrailingZeros(entry.getLongValue()), Math::min);
        });
    }

    private static long createKey(int asn, int otherAsn) {
        return (long) Math.min(asn, otherAsn) << 32 | Integer.toUnsignedLong(Math.max(asn, otherAsn));
    }

    boolean isReceivedBy(int colluderCount, int asn, int otherAsn) {
        return firstRanks.get(createKey(asn, otherAsn)) < colluderCount;
    }
}
