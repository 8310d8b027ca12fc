package org.hopproof.transport;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Finds a working route to a silent host when the route of the repeated questions is slow or cut too. The round trips
 * would show that only after seconds, so the remaining routes get an empty message. Confined to one event loop.
 */
final class AlternateRouteSearch {
    /** The indexes of this host's relay and of the other host's. */
    record Route(int localRelay, int remoteRelay) {
        boolean hasRelays(int localRelayIndex, int remoteRelayIndex) {
            return localRelay == localRelayIndex && remoteRelay == remoteRelayIndex;
        }
    }

    final Route overdueRoute;

    /** Empty until the questions have been repeated. */
    final List<Route> probedRoutes = new ArrayList<>();

    private @Nullable Route fastestRoute;
    private int leadMillis;

    AlternateRouteSearch(Route overdueRoute) {
        this.overdueRoute = overdueRoute;
    }

    /** Returns false if the reply came over a route of the questions, which then need no alternate route. */
    boolean recordReply(Route route) {
        if (fastestRoute == null) {
            fastestRoute = route;
        }
        return probedRoutes.contains(route);
    }

    /** Returns the route of the first reply once the questions' routes lag behind it by a retry, and otherwise null. */
    @Nullable
    Route pollAlternateRoute(int elapsedMillis) {
        leadMillis += fastestRoute == null ? 0 : elapsedMillis;
        return leadMillis > Timing.RETRY_MILLIS ? fastestRoute : null;
    }
}
