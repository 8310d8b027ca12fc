package org.hopproof.leaks;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.RejectedRoute;
import org.jspecify.annotations.Nullable;

/**
 * Leaking routes in the order of their keys, which do not change when a route moves to another incident. The cursor is the
 * key of the next route, so a route that leaks throughout the paging is on exactly one page. Thread-safe.
 */
public final class RoutePage extends JsonSerializable.Base {
    /** Ends a page of long paths early, at a few MiB of JSON. */
    private static final int MAX_HOP_COUNT = 40_000;

    private static final int CURSOR_LENGTH = 35;

    /** The first matching route of an incident that is not on the page yet. */
    private record Candidate(Incident incident, int index, RouteKey key) {}

    private final int verifier;
    private final List<LeakedRoute> routes = new ArrayList<>();
    private final @Nullable RouteKey next;

    /** By position on the page. */
    private final Map<Integer, RejectedRoute> rejectedRoutes = new ConcurrentHashMap<>();

    /** All leaks of a session that passes {@code isSessionMarkedStale} count as held. */
    RoutePage(int verifier, Collection<Incident> incidents, LeakQuery query, LongPredicate isSessionMarkedStale) {
        this.verifier = verifier;
        Prefix prefix = query.prefix();
        RouteKey startKey = query.cursor() != null
                ? parseCursor(query.cursor())
                : prefix == null ? RouteKey.FIRST : RouteKey.createLowerBound(prefix);
        Queue<Candidate> candidates = new PriorityQueue<>(Comparator.comparing(Candidate::key));
        for (Incident incident : incidents) {
            if (query.matchesIncident(incident)) {
                addCandidate(candidates, incident, query, startKey, -1);
            }
        }
        for (int hopCount = 0; !candidates.isEmpty() && routes.size() < query.limit() && hopCount < MAX_HOP_COUNT; ) {
            Candidate first = candidates.remove();
            LeakedRoute route = first.incident().routes.records.getRoute(first.index());
            routes.add(isSessionMarkedStale.test(route.key().sessionId()) ? route.asHeld() : route);
            hopCount += route.path().getHopCount();
            addCandidate(candidates, first.incident(), query, first.key(), first.index());
        }
        next = candidates.isEmpty() ? null : candidates.remove().key();
    }

    /** Adds the first matching route of {@code incident} from {@code startKey} on, other than {@code skippedIndex}. */
    private static void addCandidate(
            Queue<Candidate> candidates, Incident incident, LeakQuery query, RouteKey startKey, int skippedIndex) {
        Prefix prefix = query.prefix();
        RouteRecords records = incident.routes.records;
        incident.routes.findRoute(startKey, index -> {
            if (prefix != null && !prefix.contains(records.getKey(index).prefix())) {
                return true;
            }
            boolean isMatch = index != skippedIndex && query.matchesPath(incident, records.getPath(index));
            if (isMatch) {
                candidates.add(new Candidate(incident, index, records.getKey(index)));
            }
            return isMatch;
        });
    }

    /** Asks the BGP routers what they do with their routes on this page, and completes with the page. */
    public CompletableFuture<RoutePage> addActions(List<EnforcedRouter> routers) {
        return CompletableFuture.allOf(routes.stream()
                        .map(LeakedRoute::clientName)
                        .distinct()
                        .flatMap(clientName -> routers.stream().map(router -> addActions(router, clientName)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(unused -> this);
    }

    private CompletableFuture<Void> addActions(EnforcedRouter router, String clientName) {
        List<Integer> positions = IntStream.range(0, routes.size())
                .filter(position -> routes.get(position).clientName().equals(clientName))
                .boxed()
                .toList();
        return router.findRejectedRoutes(
                        clientName,
                        positions.stream()
                                .map(position -> routes.get(position).decodeRoute())
                                .toList())
                .thenAccept(found -> found.forEach((index, route) -> rejectedRoutes.put(positions.get(index), route)));
    }

    private static RouteKey parseCursor(String cursor) {
        if (!cursor.matches("\\p{XDigit}{" + 2 * CURSOR_LENGTH + "}")) {
            throw new BadInputException("cursor is not the next_cursor of a page of routes");
        }
        ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(cursor));
        Prefix prefix = new Prefix(bytes.get(), bytes.getLong(), bytes.getLong(), bytes.getShort());
        if (prefix.ipVersion() != 0 && prefix.ipVersion() != 4 && prefix.ipVersion() != 6) {
            throw new BadInputException("cursor has the IP version " + prefix.ipVersion());
        }
        return new RouteKey(prefix, bytes.getLong(), bytes.getLong());
    }

    private static String formatCursor(RouteKey key) {
        ByteBuffer bytes = ByteBuffer.allocate(CURSOR_LENGTH)
                .put(key.prefix().ipVersion())
                .putLong(key.prefix().high())
                .putLong(key.prefix().low())
                .putShort(key.prefix().length())
                .putLong(key.sessionId())
                .putLong(key.routeId());
        return HexFormat.of().formatHex(bytes.array());
    }

    /** Writes an object with {@code routes} and {@code next_cursor}, which is null on the last page. */
    @Override
    public void serialize(JsonGenerator generator, SerializerProvider serializers) throws IOException {
        generator.writeStartObject();
        generator.writeArrayFieldStart("routes");
        for (int position = 0; position < routes.size(); position++) {
            generator.writeStartObject();
            routes.get(position).writeFields(generator, verifier);
            RejectedRoute rejected = rejectedRoutes.get(position);
            if (rejected != null) {
                generator.writeStringField("action", rejected.action().getLabel());
                generator.writeStringField("exemption", rejected.exemption());
            }
            generator.writeEndObject();
        }
        generator.writeEndArray();
        generator.writeStringField("next_cursor", next == null ? null : formatCursor(next));
        generator.writeEndObject();
    }

    @Override
    public void serializeWithType(JsonGenerator generator, SerializerProvider serializers, TypeSerializer types)
            throws IOException {
        serialize(generator, serializers);
    }
}
