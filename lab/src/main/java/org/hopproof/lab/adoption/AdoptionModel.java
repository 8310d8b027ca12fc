package org.hopproof.lab.adoption;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;

/**
 * Evaluates routes when only some networks take part: by the verifier's own rules on the members' answers, and by plain
 * ASPA on the records that the same networks would publish. Every member answers. Networks are given by index.
 *
 * <p>Immutable and thread-safe.
 */
record AdoptionModel(Topology topology, BitSet members) {
    enum Order {
        /** By customers, then by all neighbors. */
        LARGEST_FIRST,
        RANDOM;

        int[] sortNetworks(Topology topology, SplittableRandom random) {
            int[] indices = IntStream.range(0, topology.getSize()).toArray();
            Shuffles.shufflePrefix(indices, indices.length, random);
            if (this == LARGEST_FIRST) {
                long[] sizes = IntStream.range(0, indices.length)
                        .mapToObj(topology::getPolicy)
                        .mapToLong(policy -> (long) policy.customers().length << 32 | policy.getNeighbors().length)
                        .toArray();
                IntArrays.mergeSort(indices, (first, second) -> Long.compare(sizes[second], sizes[first]));
            }
            return indices;
        }
    }

    /** The members are the first {@code share} of {@code sortedNetworks}, rounded up. */
    static AdoptionModel ofShare(Topology topology, int[] sortedNetworks, double share) {
        BitSet members = new BitSet();
        IntStream.of(sortedNetworks)
                .limit((long) Math.ceil(share * sortedNetworks.length))
                .forEach(members::set);
        return new AdoptionModel(topology, members);
    }

    /** Returns the topology of a lab with these members. */
    Topology createLabTopology() {
        Map<Boolean, List<Policy>> policies = IntStream.range(0, topology.getSize())
                .boxed()
                .collect(Collectors.partitioningBy(
                        members::get, Collectors.mapping(topology::getPolicy, Collectors.toList())));
        return new Topology(requireNonNull(policies.get(true)), requireNonNull(policies.get(false)));
    }

    /** No peering is confirmed, which does not matter to a leak. */
    Result decideRoute(PlantedLeak leak) {
        int[] path = leak.path();
        Result result = new Result();
        result.reset(path.length - 1);
        for (int hop = 0; hop < path.length - 1; hop++) {
            Answer sender = getAnswer(path[hop], path[hop + 1]);
            Answer receiver = getAnswer(path[hop + 1], path[hop]);
            result.setHop(hop, VerdictRules.getHopType(sender, receiver), sender, 1, receiver, 1);
        }
        Relation relation =
                topology.getPolicy(topology.findIndex(leak.verifierAsn())).getRelation(path[path.length - 1]);
        VerdictRules.decidePath(result, result.hopCount, relation, leak.update().role, Reason.NO_COMMITMENT);
        return result;
    }

    /** The ramp check of the ASPA verification draft, written apart from {@link VerdictRules}. */
    boolean isInvalidUnderAspa(PlantedLeak leak) {
        int[] path = leak.path();
        int upLength = 1;
        while (upLength < path.length && getAnswer(path[upLength - 1], path[upLength]) != Answer.NOT_PROVIDER) {
            upLength++;
        }
        int downLength = leak.update().role == Role.PROVIDER ? 1 : 0;
        while (downLength > 0
                && downLength < path.length
                && getAnswer(path[path.length - downLength], path[path.length - downLength - 1])
                        != Answer.NOT_PROVIDER) {
            downLength++;
        }
        return upLength + downLength < path.length;
    }

    private Answer getAnswer(int asn, int subjectAsn) {
        int index = topology.findIndex(asn);
        if (!members.get(index)) {
            return Answer.NONE;
        }
        return topology.getPolicy(index).getRelation(subjectAsn) == Relation.PROVIDER
                ? Answer.PROVIDER
                : Answer.NOT_PROVIDER;
    }
}
