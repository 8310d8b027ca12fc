package org.hopproof.http.leak;

import java.util.List;
import java.util.NavigableMap;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** Incidents, newest first. {@code nextCursor} is null on the last page. */
public record IncidentPage(
        List<IncidentReport> incidents, @Nullable String nextCursor) {
    static IncidentPage select(NavigableMap<Long, Incident> incidents, LeakQuery query) {
        String cursor = query.cursor();
        if (cursor != null && !cursor.matches("\\d{1,18}")) {
            throw new BadInputException("cursor is not the next_cursor of a page of incidents");
        }
        long firstId = cursor == null ? Long.MAX_VALUE : Long.parseLong(cursor);
        List<Incident> matches = incidents.headMap(firstId, true).descendingMap().values().stream()
                .filter(query::matchesIncident)
                .limit(query.limit() + 1L)
                .toList();
        return new IncidentPage(
                matches.stream()
                        .limit(query.limit())
                        .map(Incident::createReport)
                        .toList(),
                matches.size() > query.limit() ? Long.toString(matches.get(query.limit()).id) : null);
    }
}
