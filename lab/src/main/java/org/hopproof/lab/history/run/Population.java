package org.hopproof.lab.history.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;

/**
 * The networks of a run and their parts in it.
 *
 * @param topology the networks that carry traffic
 * @param changing the largest transit networks of each host, whose policies change
 * @param resetTargets for each host, a network that is asked guesses and resets its budget after every step
 * @param fixedTargets for each host, a network that is asked guesses and never resets its budget
 */
record Population(Topology topology, List<Policy> changing, List<Policy> resetTargets, List<Policy> fixedTargets) {
    /** The share of stubs that run no node. A verdict rule that mishandles a missing answer needs them to show. */
    private static final double NON_MEMBER_SHARE = 0.04;

    private static final int CHANGING_COUNT_PER_HOST = 4;

    static Population create(int networkCount, int hostCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Policy> members = new ArrayList<>();
        List<Policy> nonMembers = new ArrayList<>();
        for (Policy policy : TopologyGenerator.generate(networkCount, seed).getMemberPolicies()) {
            (policy.customers().length == 0 && random.nextDouble() < NON_MEMBER_SHARE ? nonMembers : members)
                    .add(policy);
        }
        Topology topology = new Topology(members, nonMembers);
        Population population = new Population(topology, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
            int ownIndex = hostIndex;
            List<Policy> bySize = members.stream()
                    .filter(policy -> topology.getHostIndex(policy.asn(), hostCount) == ownIndex)
                    .sorted(Comparator.comparingInt(policy -> -policy.customers().length))
                    .toList();
            population.changing.addAll(bySize.subList(0, CHANGING_COUNT_PER_HOST));
            population.resetTargets.add(bySize.get(CHANGING_COUNT_PER_HOST));
            population.fixedTargets.add(bySize.get(CHANGING_COUNT_PER_HOST + 1));
        }
        return population;
    }

    /** Returns {@link #topology} with the coalition's ASNs listed. */
    Topology createLabTopology() {
        List<Policy> nonMembers = new ArrayList<>();
        IntStream.range(0, topology.getSize())
                .filter(index -> !topology.isMember(index))
                .forEach(index -> nonMembers.add(topology.getPolicy(index)));
        IntStream.of(Coalition.QUERIERS)
                .forEach(asn -> nonMembers.add(new Policy(asn, new int[0], new int[0], new int[0])));
        return new Topology(topology.getMemberPolicies(), nonMembers);
    }

    List<Policy> getTargets() {
        List<Policy> targets = new ArrayList<>(resetTargets);
        targets.addAll(fixedTargets);
        return targets;
    }
}
