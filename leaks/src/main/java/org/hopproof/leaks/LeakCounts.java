package org.hopproof.leaks;

/**
 * What leaks now.
 *
 * @param routeCount the watched routes with a proven or held leak
 * @param heldRouteCount those of them that are only held
 * @param unindexedRouteCount those of them that no listing shows, because the index was at its memory limit
 * @param openIncidentCount the incidents that have not ended
 * @param unknownIncidentCount those of them without a listed route, which a router may still use
 */
public record LeakCounts(
        long routeCount,
        long heldRouteCount,
        long unindexedRouteCount,
        int openIncidentCount,
        int unknownIncidentCount) {
    static final LeakCounts NONE = new LeakCounts(0, 0, 0, 0, 0);

    LeakCounts add(LeakCounts other) {
        return new LeakCounts(
                routeCount + other.routeCount,
                heldRouteCount + other.heldRouteCount,
                unindexedRouteCount + other.unindexedRouteCount,
                openIncidentCount + other.openIncidentCount,
                unknownIncidentCount + other.unknownIncidentCount);
    }
}
