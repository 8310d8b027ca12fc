package org.hopproof.router.bgp;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteVerdict;

/** Reports the routes with a rejecting verdict of the router at {@code address}. Runs on its session's event loop. */
record RejectedRouteListing(CandidateRoutes routes, String address) {
    List<RejectedRoute> listRoutes(int firstIndex, int limit) {
        return listIndices(firstIndex).limit(limit).mapToObj(this::createRoute).toList();
    }

    Map<Integer, RejectedRoute> findRoutes(List<Update> leaks) {
        Map<Integer, RejectedRoute> routesByPosition = new HashMap<>();
        for (int position = 0; position < leaks.size(); position++) {
            int firstIndex = routes.prefixes.findPrefix(leaks.get(position));
            for (int index = firstIndex; index != PrefixIndex.ABSENT; ) {
                if (routes.getVerdictCode(index) == RouteVerdict.LEAK && routes.hasPathOf(index, leaks.get(position))) {
                    routesByPosition.put(position, createRoute(index));
                }
                int nextIndex = routes.prefixes.getNextIndex(index);
                index = nextIndex == firstIndex ? PrefixIndex.ABSENT : nextIndex;
            }
        }
        return routesByPosition;
    }

    boolean hasExemptRoute(EnforcementRules rules) {
        return listIndices(0)
                .filter(index -> !routes.isRejected(index))
                .anyMatch(
                        index -> rules.findExemption(routes.readVerifiedRoute(index), routes.getLeaker(index)) != null);
    }

    private IntStream listIndices(int firstIndex) {
        return IntStream.range(firstIndex, routes.getCapacity())
                .filter(index -> RouteVerdict.isRejected(routes.getVerdictCode(index)));
    }

    private RejectedRoute createRoute(int index) {
        RejectedRoute.Action action = routes.returnedRoutes.enforcer.findAction(index);
        return RejectedRoute.create(
                address,
                index,
                routes.readVerifiedRoute(index),
                routes.getVerdictCode(index) == RouteVerdict.LEAK,
                routes.isHeld(index),
                routes.getLeaker(index),
                action,
                action == RejectedRoute.Action.EXEMPT ? routes.findExemption(index) : null,
                routes.returnedRoutes.enforcer.isUnrouted(index));
    }
}
