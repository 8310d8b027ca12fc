package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;

/**
 * Hands out verifiers that have had no traffic, by network index, in an order that every worker derives from the
 * seed. Consecutive verifiers are on different hosts, as they would be with one network per host. One verifier of each
 * host that has several is reserved for warm-up. Not thread-safe.
 */
final class VerifierPool {
    private final int[] warmUpVerifiers;
    private final int[] measuredVerifiers;
    private int takenCount;

    VerifierPool(Topology topology, int hostCount, SplittableRandom random, int skippedCount) {
        int[] members = topology.getMemberIndices();
        Shuffles.shufflePrefix(members, members.length, random);
        Map<Integer, IntArrayList> membersByHost = new LinkedHashMap<>();
        for (int member : members) {
            membersByHost
                    .computeIfAbsent(
                            topology.getHostIndex(topology.getAsn(member), hostCount), host -> new IntArrayList())
                    .add(member);
        }
        IntArrayList reserved = new IntArrayList();
        IntArrayList measured = new IntArrayList();
        for (int rank = 0; reserved.size() + measured.size() < members.length; rank++) {
            for (IntArrayList hostMembers : membersByHost.values()) {
                if (rank < hostMembers.size()) {
                    (rank == 1 ? reserved : measured).add(hostMembers.getInt(rank));
                }
            }
        }
        warmUpVerifiers = reserved.toIntArray();
        measuredVerifiers = measured.toIntArray();
        takenCount = Math.min(skippedCount, measuredVerifiers.length);
    }

    int[] getWarmUpVerifiers() {
        return warmUpVerifiers;
    }

    /** Includes the skipped ones. */
    int getTakenCount() {
        return takenCount;
    }

    private int getRemainingCount() {
        return measuredVerifiers.length - takenCount;
    }

    /** Takes up to {@code maxCount} verifiers, and at most an equal share of those left for {@code phaseCount} phases. */
    int[] takeVerifiers(int maxCount, int phaseCount) {
        int count = Math.min(maxCount, getRemainingCount() / phaseCount);
        if (count == 0) {
            throw new BadInputException("the topology has " + getRemainingCount() + " cold verifiers left for "
                    + phaseCount + " phases; use more networks, or fewer rates and variants");
        }
        takenCount += count;
        return Arrays.copyOfRange(measuredVerifiers, takenCount - count, takenCount);
    }
}
