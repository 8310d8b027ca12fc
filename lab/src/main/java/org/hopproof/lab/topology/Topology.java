package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;

/**
 * The ground truth of a simulated federation: every listed ASN, its policy, and whether it runs a node. Networks are
 * indexed in ascending order of ASN, so neither an index nor a host placement depends on a network's neighbors.
 *
 * <p>Immutable and thread-safe.
 */
public final class Topology {
    private static final int[] NO_ASNS = {};

    private final Policy[] policies;
    private final Int2IntOpenHashMap indexByAsn = new Int2IntOpenHashMap();

    /** For each index, the number of members before it, or -1 for a non-member. */
    private final int[] memberRanks;

    private final int memberCount;

    /** The member that has the last host to itself, or 0. */
    private final int dedicatedAsn;

    /** Builds a topology of members. An ASN that occurs only as a neighbor becomes a non-member. */
    public Topology(Collection<Policy> memberPolicies) {
        this(memberPolicies, List.of());
    }

    /** The policies of non-members shape routes but are never committed. */
    public Topology(Collection<Policy> memberPolicies, Collection<Policy> nonMemberPolicies) {
        this(memberPolicies, nonMemberPolicies, 0);
    }

    private Topology(Collection<Policy> memberPolicies, Collection<Policy> nonMemberPolicies, int dedicatedAsn) {
        this.dedicatedAsn = dedicatedAsn;
        List<Collection<Policy>> groups = List.of(memberPolicies, nonMemberPolicies);
        IntSet listed = new IntOpenHashSet();
        groups.forEach(group -> group.forEach(policy -> {
            listed.add(policy.asn());
            for (int[] neighbors : new int[][] {policy.providers(), policy.peers(), policy.customers()}) {
                IntStream.of(neighbors).forEach(listed::add);
            }
        }));
        listed.intStream()
                .mapToLong(Asn::toLong)
                .sorted()
                .forEachOrdered(asn -> indexByAsn.put((int) asn, indexByAsn.size()));
        indexByAsn.defaultReturnValue(-1);

        policies = new Policy[listed.size()];
        for (Collection<Policy> group : groups) {
            for (Policy policy : group) {
                int index = indexByAsn.get(policy.asn());
                if (policies[index] != null) {
                    throw new BadInputException(Asn.format(policy.asn()) + " has more than one policy");
                }
                policies[index] = policy;
            }
        }
        for (int asn : listed.toIntArray()) {
            if (policies[indexByAsn.get(asn)] == null) {
                policies[indexByAsn.get(asn)] = new Policy(asn, NO_ASNS, NO_ASNS, NO_ASNS);
            }
        }

        int[] memberIndices = memberPolicies.stream()
                .mapToInt(policy -> indexByAsn.get(policy.asn()))
                .sorted()
                .toArray();
        memberCount = memberIndices.length;
        memberRanks = new int[policies.length];
        Arrays.fill(memberRanks, -1);
        for (int rank = 0; rank < memberCount; rank++) {
            memberRanks[memberIndices[rank]] = rank;
        }
    }

    /** Returns the number of listed ASNs, members and non-members. */
    public int getSize() {
        return policies.length;
    }

    public int getMemberCount() {
        return memberCount;
    }

    public int getAsn(int index) {
        return policies[index].asn();
    }

    /** Returns the index of {@code asn}, or -1 if it is not listed. */
    public int findIndex(int asn) {
        return indexByAsn.get(asn);
    }

    public boolean isMember(int index) {
        return memberRanks[index] >= 0;
    }

    public Policy getPolicy(int index) {
        return policies[index];
    }

    /** Returns every listed ASN in index order, which is also the directory order. */
    public int[] getAsns() {
        return Arrays.stream(policies).mapToInt(Policy::asn).toArray();
    }

    public int[] getMemberIndices() {
        return IntStream.range(0, policies.length).filter(this::isMember).toArray();
    }

    public List<Policy> getMemberPolicies() {
        return IntStream.of(getMemberIndices()).mapToObj(this::getPolicy).toList();
    }

    /** Returns which of {@code hostCount} hosts runs {@code asn}, round robin, or -1 if it is not a member. */
    public int getHostIndex(int asn, int hostCount) {
        int index = findIndex(asn);
        if (index < 0 || !isMember(index)) {
            return -1;
        }
        return asn == dedicatedAsn ? hostCount - 1 : memberRanks[index] % (hostCount - (dedicatedAsn == 0 ? 0 : 1));
    }

    /** Returns a copy in which the member {@code asn} has the last of two or more hosts to itself. */
    public Topology withDedicatedHost(int asn) {
        List<Policy> nonMemberPolicies = IntStream.range(0, getSize())
                .filter(index -> !isMember(index))
                .mapToObj(this::getPolicy)
                .toList();
        return new Topology(getMemberPolicies(), nonMemberPolicies, asn);
    }
}
