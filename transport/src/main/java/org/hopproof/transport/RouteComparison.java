package org.hopproof.transport;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.AlternateRouteSearch.Route;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a slow route from a busy host, whose replies are late on every route. The routes get an empty message at the
 * same time, that of the questions included. A {@link AlternateRouteSearch} cannot do this, since any late reply ends it. Confined to
 * one event loop.
 */
final class RouteComparison {
    final List<Route> probedRoutes = new ArrayList<>();

    /** In the order of their empty replies. */
    private final List<Route> answeredRoutes = new ArrayList<>();

    private final Route initialRoute;
    private int leadMillis;

    /** {@code initialRoute} carries the questions at the start. */
    RouteComparison(Route initialRoute) {
        this.initialRoute = initialRoute;
    }

    void recordEmptyReply(Route route) {
        if (probedRoutes.remove(route)) {
            answeredRoutes.add(route);
        }
    }

    boolean hasReply(Route route) {
        return answeredRoutes.contains(route);
    }

    /** Returns whether the first reply is older than a retry, after {@code elapsedMillis} more. */
    boolean advanceTime(int elapsedMillis) {
        leadMillis += answeredRoutes.isEmpty() ? 0 : elapsedMillis;
        return leadMillis > Timing.RETRY_MILLIS;
    }

    /**
     * Returns the route of the first reply if the probe of {@code currentRoute} has no reply yet, and otherwise null. If a
     * retry has moved the questions to a route without a probe, their initial route decides.
     */
    @Nullable
    Route findAlternateRoute(Route currentRoute) {
        boolean isSlow = probedRoutes.contains(currentRoute)
                || (!answeredRoutes.contains(currentRoute) && probedRoutes.contains(initialRoute));
        return isSlow ? answeredRoutes.get(0) : null;
    }
}
