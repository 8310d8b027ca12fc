package org.hopproof.lab.bench.federation;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;

/**
 * A generated federation with one host for each network. The largest network and a random sample run complete nodes, and the
 * others {@link LightHost}s. Every process derives the same plan from the same {@link Size}. Immutable.
 */
public final class FederationPlan {
    private static final int MIN_HOST_COUNT = 20;
    private static final int MAX_HOST_COUNT = 100_000;

    /** {@code hostCount} includes the {@code nodeCount} complete nodes. */
    public record Size(int hostCount, int nodeCount, long seed) {
        public Size {
            if (hostCount < MIN_HOST_COUNT || hostCount > MAX_HOST_COUNT) {
                throw new BadInputException("the host count " + hostCount + " is outside the range " + MIN_HOST_COUNT
                        + " to " + MAX_HOST_COUNT);
            }
            if (nodeCount < 2 || nodeCount > hostCount / 2) {
                throw new BadInputException(
                        "the count of complete nodes " + nodeCount + " is outside the range 2 to " + hostCount / 2);
            }
        }

        int getLightCount() {
            return hostCount - nodeCount;
        }
    }

    final Size size;

    /** Has all networks as members. */
    final Topology topology;

    final int largestAsn;
    private final Set<Integer> nodeAsns;

    public FederationPlan(Size size) {
        this.size = size;
        topology = TopologyGenerator.generate(size.hostCount, size.seed);
        largestAsn = topology.getMemberPolicies().stream()
                .max(Comparator.comparingInt(policy -> policy.getNeighbors().length))
                .orElseThrow()
                .asn();
        int[] asns = topology.getAsns();
        Shuffles.shufflePrefix(asns, size.nodeCount, new SplittableRandom(size.seed));
        nodeAsns = IntStream.concat(IntStream.of(largestAsn), IntStream.of(asns))
                .distinct()
                .limit(size.nodeCount)
                .boxed()
                .collect(Collectors.toSet());
    }

    /** Returns the topology that a lab provisions: it lists every ASN, and has only the complete nodes as members. */
    public Topology createLabTopology() {
        Map<Boolean, List<Policy>> policies = topology.getMemberPolicies().stream()
                .collect(Collectors.partitioningBy(policy -> nodeAsns.contains(policy.asn())));
        return new Topology(policies.getOrDefault(true, List.of()), policies.getOrDefault(false, List.of()));
    }

    /** Returns whether the largest network runs on the first of the lab's hosts. */
    boolean isLargestFirst() {
        return nodeAsns.stream().allMatch(asn -> Integer.compareUnsigned(largestAsn, asn) <= 0);
    }

    /** Returns every {@code partCount}th network of a light host, from {@code partIndex} on. */
    List<Policy> listLightPolicies(int partIndex, int partCount) {
        List<Policy> policies = topology.getMemberPolicies().stream()
                .filter(policy -> !nodeAsns.contains(policy.asn()))
                .toList();
        return IntStream.iterate(partIndex, index -> index < policies.size(), index -> index + partCount)
                .mapToObj(policies::get)
                .toList();
    }
}
