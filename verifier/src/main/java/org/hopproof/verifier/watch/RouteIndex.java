package org.hopproof.verifier.watch;

import static org.hopproof.verifier.watch.WatchedPaths.NO_ROUTE;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Maps a client's route ids to routes. Ids that count up from 0, as those of BGP and BMP sessions do, are held in an
 * array, which saves a cache miss for each route. The array grows only while it is at least half full and no id is in
 * the hash map, so each id has one location. Not thread-safe.
 */
final class RouteIndex {
    private final HashIndex sparseRoutes;
    private int[] denseRoutes = {NO_ROUTE, NO_ROUTE};
    private int denseCount;

    RouteIndex(IntToLongFunction idsByRoute) {
        sparseRoutes = new HashIndex(idsByRoute);
    }

    int size() {
        return denseCount + sparseRoutes.getSize();
    }

    boolean containsKey(long routeId) {
        return get(routeId) != NO_ROUTE;
    }

    /** Returns the route, or {@link WatchedPaths#NO_ROUTE}. */
    int get(long routeId) {
        return isDense(routeId) ? denseRoutes[(int) routeId] : sparseRoutes.findId(routeId);
    }

    /** Returns the replaced route, or {@link WatchedPaths#NO_ROUTE}. */
    int put(long routeId, int route) {
        int length = denseRoutes.length;
        if (routeId >= length && routeId < 2L * length && denseCount >= length / 2 && sparseRoutes.getSize() == 0) {
            denseRoutes = Arrays.copyOf(denseRoutes, 2 * length);
            Arrays.fill(denseRoutes, length, 2 * length, NO_ROUTE);
        }
        return isDense(routeId) ? replaceDense((int) routeId, route) : sparseRoutes.putId(routeId, route);
    }

    /** Returns the removed route, or {@link WatchedPaths#NO_ROUTE}. */
    int remove(long routeId) {
        return isDense(routeId) ? replaceDense((int) routeId, NO_ROUTE) : sparseRoutes.removeId(routeId);
    }

    private boolean isDense(long routeId) {
        return routeId >= 0 && routeId < denseRoutes.length;
    }

    private int replaceDense(int routeId, int route) {
        int previous = denseRoutes[routeId];
        denseRoutes[routeId] = route;
        denseCount += (route == NO_ROUTE ? 0 : 1) - (previous == NO_ROUTE ? 0 : 1);
        return previous;
    }
}
