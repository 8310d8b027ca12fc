package org.hopproof.lab.topology;

import java.util.Random;
import org.hopproof.core.path.Update;
import org.hopproof.core.proof.ShapeRanking;

/** Derives a lab's tree shape as a federation operator does: from a few networks' routes, and from no policy. */
public final class ShapeSample {
    private static final int TABLE_COUNT = 5;

    /** No benchmark's seed, so the measured routes are not those that the shape was derived from. */
    private static final long SEED = 0x5ca1ab1eL;

    private ShapeSample() {}

    /** Returns the likeliest providers on the full tables of five random networks, the likeliest first. */
    public static int[] rankProviders(Topology topology) {
        RoutePlanner planner = new RoutePlanner(topology, SEED, 0);
        ShapeRanking ranking = new ShapeRanking();
        Update update = new Update();
        for (int verifier :
                new Random(SEED).ints(TABLE_COUNT, 0, topology.getSize()).toArray()) {
            UpdatePlan table = new InternetTable(planner, verifier).planRoutes(false);
            for (int route = 0; route < table.getSize(); route++) {
                table.readUpdate(route, update);
                ranking.addPath(update.path, update.pathLength);
            }
        }
        return ranking.rankAsns(asn -> topology.findIndex(asn) >= 0);
    }
}
