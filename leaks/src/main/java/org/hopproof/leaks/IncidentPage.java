package org.hopproof.leaks;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** Incidents, newest first. {@code nextCursor} is null on the last page. */
public record IncidentPage(
        List<IncidentReport> incidents, @Nullable String nextCursor) {
    /** Exceeds every id. The cursor is the sort key of the next incident. */
    private static final long OPEN_KEY_OFFSET = 1_000_000_000_000L;

    /** @param isOpenFirst sorts those with a listed route first, and the ended ones last */
    static IncidentPage select(Collection<Incident> incidents, LeakQuery query, boolean isOpenFirst) {
        String cursor = query.cursor();
        if (cursor != null && !cursor.matches("\\d{1,18}")) {
            throw new BadInputException("cursor is not the next_cursor of a page of incidents");
        }
        long firstKey = cursor == null ? Long.MAX_VALUE : Long.parseLong(cursor);
        List<Incident> matches = incidents.stream()
                .filter(incident -> getSortKey(incident, isOpenFirst) <= firstKey && query.matchesIncident(incident))
                .sorted(Comparator.comparingLong(incident -> -getSortKey(incident, isOpenFirst)))
                .toList();
        return new IncidentPage(
                matches.stream()
                        .limit(query.limit())
                        .map(Incident::createReport)
                        .toList(),
                matches.size() > query.limit()
                        ? Long.toString(getSortKey(matches.get(query.limit()), isOpenFirst))
                        : null);
    }

    private static long getSortKey(Incident incident, boolean isOpenFirst) {
        int rank = incident.hasRoutes() ? 2 : incident.isOpen() ? 1 : 0;
        return incident.id + (isOpenFirst ? rank * OPEN_KEY_OFFSET : 0);
    }
}
