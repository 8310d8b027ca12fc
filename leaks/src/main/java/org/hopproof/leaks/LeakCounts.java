package org.hopproof.leaks;

/**
 * What leaks now.
 *
 * @param routeCount the watched routes with a proven leak
 * @param unindexedRouteCount those of them that no listing shows, because the index was at its memory limit
 */
public record LeakCounts(long routeCount, long unindexedRouteCount, int openIncidentCount) {
    static final LeakCounts NONE = new LeakCounts(0, 0, 0);

    LeakCounts add(LeakCounts other) {
        return new LeakCounts(
                routeCount + other.routeCount,
                unindexedRouteCount + other.unindexedRouteCount,
                openIncidentCount + other.openIncidentCount);
    }
}
