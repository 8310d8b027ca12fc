package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.topology.UpdatePlan;

/** Finds the update that a pushed verdict is about, in a plan with one update for each verifier and prefix. Thread-safe. */
final class RouteVersions {
    private final UpdatePlan plan;
    private final Long2IntOpenHashMap indicesByRoute;

    RouteVersions(UpdatePlan plan) {
        this.plan = plan;
        indicesByRoute = new Long2IntOpenHashMap(plan.getSize());
        indicesByRoute.defaultReturnValue(-1);
        for (int index = 0; index < plan.getSize(); index++) {
            indicesByRoute.put(createKey(plan.getVerifier(index), plan.getPrefix(index)), index);
        }
    }

    private static long createKey(int verifierAsn, long prefix) {
        return (long) verifierAsn << Integer.SIZE | prefix;
    }

    boolean hasRoute(int verifierAsn, int prefix) {
        return indicesByRoute.containsKey(createKey(verifierAsn, prefix));
    }

    /** Returns the index of the route's update, or -1 if the plan has none or {@code result} is about another path. */
    int findIndex(int verifierAsn, long prefix, Result result, Update scratch) {
        int index = indicesByRoute.get(createKey(verifierAsn, prefix));
        if (index < 0) {
            return -1;
        }
        plan.readUpdate(index, scratch);
        // The hops run from the origin to the verifier, without prepends.
        int hop = 0;
        for (int position = scratch.pathLength - 1; position >= 0; position--) {
            boolean isPrepend = position > 0 && scratch.path[position] == scratch.path[position - 1];
            if (!isPrepend && (hop >= result.hopCount || result.asns[hop++] != scratch.path[position])) {
                return -1;
            }
        }
        return hop == result.hopCount ? index : -1;
    }
}
