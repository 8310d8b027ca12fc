package org.hopproof.lab.adoption;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;

/**
 * A leaked route over real links, as its verifier receives it.
 *
 * @param path origin first, without prepends and without the verifier
 */
record PlantedLeak(int verifierAsn, Update update, int[] path) {
    /**
     * Draws {@code attemptCount} pairs of a verifier among the indices {@code verifiers} and an origin, and returns the
     * leaked routes that exist for them and are Invalid when every network of {@code topology} answers.
     */
    static List<PlantedLeak> plantLeaks(Topology topology, int[] verifiers, int attemptCount, long seed) {
        RoutePlanner planner = new RoutePlanner(topology, seed, 1);
        SplittableRandom random = new SplittableRandom(seed);
        UpdatePlan plan = planner.planRoutes(
                random.ints(attemptCount, 0, verifiers.length)
                        .map(slot -> verifiers[slot])
                        .toArray(),
                random.ints(attemptCount, 0, topology.getSize())
                        .map(planner.getPrefixTable()::getFirstPrefix)
                        .toArray());
        byte[] verdicts = plan.computeVerdicts(new Oracle(asn -> topology.getPolicy(topology.findIndex(asn))));
        return IntStream.range(0, plan.getSize())
                .filter(index -> verdicts[index] == Verdict.INVALID.ordinal())
                .mapToObj(index -> readLeak(plan, index))
                .toList();
    }

    private static PlantedLeak readLeak(UpdatePlan plan, int index) {
        Update update = new Update();
        plan.readUpdate(index, update);
        // A planned path has no loop, so only prepends repeat.
        int[] path = IntStream.range(0, update.pathLength)
                .map(position -> update.path[update.pathLength - 1 - position])
                .distinct()
                .toArray();
        return new PlantedLeak(plan.getVerifier(index), update.copy(), path);
    }
}
