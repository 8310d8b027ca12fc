package org.hopproof.router.bgp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the routes to return for a prefix with a rejected route. The router selects among them itself, but sees all
 * as iBGP routes from one peer. So the steps of RFC 4271, section 9.1.2.2, that depend on a route's session are taken
 * here: eBGP before iBGP, the last tie-break, and no multipath over a peer's own session and a route server's. A route
 * excludes another only if the router would prefer it, so an unresolvable or a stale one (RFC 9494) ranks last.
 */
final class Alternatives {
    /**
     * A route that is not rejected. {@code index} identifies it to the caller. A route from another member of a
     * confederation ranks as internal (RFC 5065, section 5.3), but is not reflected: it is announced like an eBGP route.
     */
    record Alternative(
            int index,
            boolean isUnresolvable,
            boolean isStale,
            boolean hasGracefulShutdown,
            boolean isInternal,
            boolean isReflected,
            boolean isFromRouteServer,
            long localPreference,
            int pathLength,
            int origin,
            int firstAsn,
            long multiExitDiscriminator,
            byte[] nextHop) {}

    private static final Comparator<Alternative> BEST_FIRST = Comparator.comparing(Alternative::isUnresolvable)
            .thenComparing(Alternative::isStale)
            .thenComparingLong(route -> -route.localPreference)
            .thenComparingInt(Alternative::pathLength)
            .thenComparingInt(Alternative::origin);

    private Alternatives() {}

    /** Returns the routes to return, ordered by next hop, which stands in for the neighbor's unknown router id. */
    static List<Alternative> selectRoutes(List<Alternative> candidates) {
        if (candidates.size() < 2) {
            return candidates;
        }
        List<Alternative> routes = removeDrainedRoutes(candidates);
        Alternative best = Collections.min(routes, BEST_FIRST);
        Map<Integer, Long> lowestDiscriminators = new HashMap<>();
        for (Alternative route : routes) {
            if (BEST_FIRST.compare(route, best) == 0) {
                lowestDiscriminators.merge(route.firstAsn, route.multiExitDiscriminator, Math::min);
            }
        }
        List<Alternative> selected = new ArrayList<>(routes);
        // FRR's copy of a stale route lacks the community that would rank it last.
        selected.removeIf(route -> route.isStale && !best.isStale);
        selected.removeIf(route -> BEST_FIRST.compare(route, best) == 0
                && route.multiExitDiscriminator > lowestDiscriminators.getOrDefault(route.firstAsn, 0L));
        if (selected.stream().anyMatch(route -> !route.isInternal && BEST_FIRST.compare(route, best) == 0)) {
            selected.removeIf(Alternative::isInternal);
        } else if (selected.stream().anyMatch(route -> !route.isReflected && BEST_FIRST.compare(route, best) == 0)) {
            // Another member's route. With multipath a router would install an equal iBGP copy beside it, and two
            // routers would forward to each other.
            selected.removeIf(Alternative::isReflected);
        }
        selected.sort(Comparator.comparing(Alternative::nextHop, Arrays::compareUnsigned));
        Alternative first = Collections.min(selected, BEST_FIRST);
        selected.removeIf(route -> !route.isInternal
                && BEST_FIRST.compare(route, first) == 0
                && route.firstAsn == first.firstAsn
                && route.isFromRouteServer != first.isFromRouteServer);
        return selected;
    }

    /**
     * FRR in graceful shutdown (RFC 8326) gives its eBGP routes that community and the local preference 0. It prefers an
     * iBGP route without the community, but sends the node every route with the local preference 0.
     */
    private static List<Alternative> removeDrainedRoutes(List<Alternative> routes) {
        boolean hasOtherExit = routes.stream()
                .anyMatch(route ->
                        route.isInternal && !route.hasGracefulShutdown && !route.isStale && !route.isUnresolvable);
        return hasOtherExit && routes.stream().allMatch(route -> route.localPreference == 0)
                ? routes.stream().filter(route -> !route.hasGracefulShutdown).toList()
                : routes;
    }
}
