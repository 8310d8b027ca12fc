package org.hopproof.http.leak;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * Leaking routes, by incident (newest first) and then by prefix. The cursor is the position of the next route, so a
 * route that leaks throughout the paging is on exactly one page. Immutable once selected.
 */
public final class RoutePage extends JsonSerializable.Base {
    /** Ends a page of long paths early, at a few MiB of JSON. */
    private static final int MAX_HOP_COUNT = 40_000;

    private static final int CURSOR_LENGTH = 43;

    private record Position(long incidentId, RouteKey key) {
        static Position parse(String cursor) {
            if (!cursor.matches("\\p{XDigit}{" + 2 * CURSOR_LENGTH + "}")) {
                throw new BadInputException("cursor is not the next_cursor of a page of routes");
            }
            ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(cursor));
            long incidentId = bytes.getLong();
            Prefix prefix = new Prefix(bytes.get(), bytes.getLong(), bytes.getLong(), bytes.getShort());
            if (prefix.ipVersion() != 0 && prefix.ipVersion() != 4 && prefix.ipVersion() != 6) {
                throw new BadInputException("cursor has the IP version " + prefix.ipVersion());
            }
            return new Position(incidentId, new RouteKey(prefix, bytes.getLong(), bytes.getLong()));
        }

        String format() {
            ByteBuffer bytes = ByteBuffer.allocate(CURSOR_LENGTH)
                    .putLong(incidentId)
                    .put(key.prefix().ipVersion())
                    .putLong(key.prefix().high())
                    .putLong(key.prefix().low())
                    .putShort(key.prefix().length())
                    .putLong(key.sessionId())
                    .putLong(key.routeId());
            return HexFormat.of().formatHex(bytes.array());
        }
    }

    private final int verifier;
    private final List<LeakedRoute> routes = new ArrayList<>();
    private int hopCount;
    private @Nullable Position next;

    RoutePage(int verifier, NavigableMap<Long, Incident> incidents, LeakQuery query) {
        this.verifier = verifier;
        Position start = query.cursor() == null ? null : Position.parse(query.cursor());
        long firstId = start == null ? Long.MAX_VALUE : start.incidentId();
        for (Incident incident :
                incidents.headMap(firstId, true).descendingMap().values()) {
            if (next == null && query.matchesIncident(incident)) {
                addRoutes(incident, query, start != null && incident.id == firstId ? start.key() : null);
            }
        }
    }

    private void addRoutes(Incident incident, LeakQuery query, @Nullable RouteKey startKey) {
        Prefix prefix = query.prefix();
        RouteRecords records = incident.routes.records;
        RouteKey lowerBound = prefix == null ? RouteKey.FIRST : RouteKey.createLowerBound(prefix);
        incident.routes.findRoute(startKey == null ? lowerBound : startKey, index -> {
            if (prefix != null && !prefix.contains(records.getKey(index).prefix())) {
                return true;
            }
            if (query.matchesPath(incident, records.getPath(index))) {
                if (routes.size() == query.limit() || hopCount >= MAX_HOP_COUNT) {
                    next = new Position(incident.id, records.getKey(index));
                    return true;
                }
                routes.add(records.getRoute(index));
                hopCount += records.getPath(index).getHopCount();
            }
            return false;
        });
    }

    /** Writes an object with {@code routes} and {@code next_cursor}, which is null on the last page. */
    @Override
    public void serialize(JsonGenerator generator, SerializerProvider serializers) throws IOException {
        generator.writeStartObject();
        generator.writeArrayFieldStart("routes");
        for (LeakedRoute route : routes) {
            generator.writeStartObject();
            route.writeFields(generator, verifier);
            generator.writeEndObject();
        }
        generator.writeEndArray();
        generator.writeStringField("next_cursor", next == null ? null : next.format());
        generator.writeEndObject();
    }

    @Override
    public void serializeWithType(JsonGenerator generator, SerializerProvider serializers, TypeSerializer types)
            throws IOException {
        serialize(generator, serializers);
    }
}
