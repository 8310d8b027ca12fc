package org.hopproof.leaks;

import org.jspecify.annotations.Nullable;

/**
 * Selects one page of incidents or of leaking routes. An ASN or an id of 0 matches all.
 *
 * @param prefix matches the routes of this prefix and of more specific ones, and the incidents with one, now or as their example
 * @param isOpen matches the incidents that have not ended, or the others
 * @param cursor the {@code nextCursor} of the page before
 */
public record LeakQuery(
        long incidentId,
        int leaker,
        int neighbor,
        @Nullable Prefix prefix,
        @Nullable Boolean isOpen,
        @Nullable String cursor,
        int limit) {
    boolean matchesIncident(Incident incident) {
        return (incidentId == 0 || incident.id == incidentId)
                && (leaker == 0 || incident.link.leaker() == leaker || incident.link.leaker() == 0)
                && (neighbor == 0 || incident.mayHaveNeighbor(neighbor))
                && (isOpen == null || incident.isOpen() == isOpen)
                && (prefix == null || incident.hasRouteWithin(prefix));
    }

    /** {@code incident} must match. */
    boolean matchesPath(Incident incident, LeakedPath path) {
        return (leaker == 0 || incident.link.leaker() == leaker || path.getLeaker() == leaker)
                && (neighbor == 0 || path.getNeighbor() == neighbor);
    }
}
