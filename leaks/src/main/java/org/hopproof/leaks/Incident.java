package org.hopproof.leaks;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenCustomHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one network's routers received through one leaking link. It is open while one of its {@link
 * #clients} may have such a route, can resume during the hold-down after that, and is then closed. Confined to the tracker's thread, except for
 * {@link #findRoute} under {@link IncidentTable#routeLock}.
 */
final class Incident {
    private static final int MAX_NEIGHBOR_COUNT = 64;

    /** The objects of an incident, and its entries in the tables and queues, without its example and its routes. */
    private static final int FIXED_BYTES = 1024;

    private static final int BYTES_PER_NEIGHBOR = 32;

    /** Identifies an incident that is not closed. */
    record Link(int verifier, int leaker, int receiver) {
        @Override
        public int hashCode() {
            return (int) SecretHash.hashInts(new int[] {verifier, leaker, receiver}, 0, 3);
        }
    }

    final long id;
    final Link link;
    final IncidentClients clients = new IncidentClients();

    /** The routes with a proven or held leak. */
    final SortedRoutes routes;

    /** The state that the webhook was last given. */
    IncidentState notifiedState = IncidentState.LEAKING;

    /** The monotonic time at which the hold-down ends; meaningful while no route is listed. */
    long closeNanos;

    boolean isClosed;

    /** It has left the history. */
    boolean isEvicted;

    boolean mayHaveEvidence;
    boolean isStartNotificationDue;
    boolean isEndNotificationDue;

    private final Instant start;
    private final IntSet neighbors = new IntLinkedOpenCustomHashSet(2, SecretHash.INT_STRATEGY);
    private final AtomicLong usedBytes;
    private IncidentExample example;
    private Prefix examplePrefix;
    private @Nullable Instant end;
    private boolean isExampleOutdated;
    private int heldRouteCount;
    private int prefixCount;
    private int peakPrefixCount;

    /** The incident keeps its memory in {@code usedBytes} up to date until {@link #evict}. */
    Incident(
            long id,
            Link link,
            LeakedPath path,
            Prefix prefix,
            RouteRecords records,
            AtomicLong usedBytes,
            long nowMillis) {
        this.usedBytes = usedBytes;
        routes = new SortedRoutes(records);
        this.id = id;
        this.link = link;
        start = Instant.ofEpochMilli(nowMillis);
        example = IncidentExample.ofRoute(path, prefix);
        examplePrefix = prefix;
        usedBytes.addAndGet(estimateBytes());
    }

    /** Restores a stored incident. One that was open has lost all its clients. */
    Incident(IncidentStore.Entry entry, RouteRecords records, AtomicLong usedBytes, long nowNanos) {
        this.usedBytes = usedBytes;
        routes = new SortedRoutes(records);
        IncidentReport report = entry.report();
        id = report.id();
        link = new Link((int) report.verifier(), (int) report.leaker(), (int) report.receiver());
        start = Instant.parse(report.start());
        end = report.end() == null ? null : Instant.parse(report.end());
        if (end == null) {
            Objects.requireNonNullElse(entry.clients(), List.of(ClientMonitor.ALL_ROUTERS))
                    .forEach(clientKey -> clients.addLostClient(clientKey, nowNanos));
        }
        clients.hasTimedOut = end != null && report.state() == IncidentState.UNKNOWN;
        notifiedState = Objects.requireNonNullElse(entry.notifiedState(), IncidentState.LEAKING);
        peakPrefixCount = report.peakPrefixCount();
        report.neighbors().forEach(neighbor -> neighbors.add(neighbor.intValue()));
        example = IncidentExample.ofStored(report.example());
        String prefixText = report.example().route().path("prefix").textValue();
        examplePrefix = prefixText == null ? Prefix.of(new Update()) : Prefix.parse(prefixText);
        isClosed = entry.isClosed();
        isStartNotificationDue = entry.isStartNotificationDue();
        isEndNotificationDue = entry.isEndNotificationDue();
        mayHaveEvidence = true;
        usedBytes.addAndGet(estimateBytes());
    }

    private int estimateBytes() {
        return FIXED_BYTES + BYTES_PER_NEIGHBOR * neighbors.size() + example.estimateBytes();
    }

    /** The incident must be closed. */
    void evict() {
        isEvicted = true;
        usedBytes.addAndGet(-estimateBytes());
    }

    Instant getStart() {
        return start;
    }

    @Nullable
    Instant getEnd() {
        return end;
    }

    boolean isOpen() {
        return end == null;
    }

    boolean hasRoutes() {
        return routes.getSize() > 0;
    }

    IncidentState getState() {
        if (hasRoutes()) {
            return heldRouteCount == routes.getSize() ? IncidentState.HELD : IncidentState.LEAKING;
        }
        return isOpen() || clients.hasTimedOut ? IncidentState.UNKNOWN : IncidentState.ENDED;
    }

    /** Opens or ends the incident after a change of its {@link #clients}. */
    void updateEnd(long nowMillis) {
        end = !clients.isEmpty() ? null : end != null ? end : Instant.ofEpochMilli(nowMillis);
    }

    void holdRoute(int index) {
        routes.records.setHeld(index);
        heldRouteCount++;
    }

    void addRoute(LeakedRoute route, int index) {
        if (routes.addRoute(route.key(), index)) {
            peakPrefixCount = Math.max(peakPrefixCount, ++prefixCount);
        }
        if (neighbors.size() < MAX_NEIGHBOR_COUNT && neighbors.add(route.path().getNeighbor())) {
            usedBytes.addAndGet(BYTES_PER_NEIGHBOR);
        }
        isExampleOutdated = true;
    }

    void removeRoute(LeakedRoute route) {
        prefixCount -= routes.removeRoute(route.key()) ? 1 : 0;
        heldRouteCount -= route.isHeld() ? 1 : 0;
        isExampleOutdated = true;
    }

    /** Returns the key of the first present route with the prefix and the path of {@code update}, or null. */
    @Nullable
    RouteKey findRoute(Update update) {
        Prefix prefix = Prefix.of(update);
        RouteRecords records = routes.records;
        int index = routes.findRoute(
                RouteKey.createLowerBound(prefix),
                candidate -> !records.getKey(candidate).prefix().equals(prefix)
                        || records.getPath(candidate).hasPathOf(update));
        return index >= 0 && records.getKey(index).prefix().equals(prefix) ? records.getKey(index) : null;
    }

    /** An incident without a listed route keeps only its example. */
    boolean hasRouteWithin(Prefix prefix) {
        return hasRoutes() ? routes.testFirstPrefix(prefix, prefix::contains) : prefix.contains(examplePrefix);
    }

    /** Returns true for every ASN once the set of neighbors is full. */
    boolean mayHaveNeighbor(int asn) {
        return neighbors.size() == MAX_NEIGHBOR_COUNT || neighbors.contains(asn);
    }

    /** Returns the first of the listed routes that show the leaker best. */
    private LeakedRoute selectExampleRoute() {
        RouteRecords records = routes.records;
        int[] bestIndex = {-1};
        routes.findRoute(RouteKey.FIRST, index -> {
            LeakedPath.Attribution attribution = records.getPath(index).getAttribution();
            if (bestIndex[0] < 0
                    || attribution.compareTo(records.getPath(bestIndex[0]).getAttribution()) < 0) {
                bestIndex[0] = index;
            }
            return attribution == LeakedPath.Attribution.CERTAIN;
        });
        return records.getRoute(bestIndex[0]);
    }

    IncidentReport createReport() {
        return createSnapshot().get().report();
    }

    /**
     * Returns the present state, which any thread may then evaluate. That defers the decoding of the example, which is one of the
     * listed routes if there are any.
     */
    Supplier<IncidentStore.Entry> createSnapshot() {
        if (hasRoutes() && isExampleOutdated) {
            LeakedRoute best = selectExampleRoute();
            int oldBytes = example.estimateBytes();
            examplePrefix = best.key().prefix();
            example = IncidentExample.ofRoute(best.path(), examplePrefix);
            usedBytes.addAndGet(example.estimateBytes() - oldBytes);
            isExampleOutdated = false;
        }
        return new Snapshot(this);
    }

    private static final class Snapshot implements Supplier<IncidentStore.Entry> {
        private final long id;
        private final Link link;
        private final Instant start;
        private final @Nullable Instant end;
        private final IncidentState state;
        private final boolean isHeld;
        private final int prefixCount;
        private final int peakPrefixCount;
        private final int routeCount;
        private final int[] neighbors;
        private final IncidentExample example;
        private final boolean isClosed;
        private final boolean isStartNotificationDue;
        private final boolean isEndNotificationDue;
        private final IncidentState notifiedState;
        private final List<String> clientKeys;

        Snapshot(Incident incident) {
            id = incident.id;
            link = incident.link;
            start = incident.start;
            end = incident.end;
            state = incident.getState();
            isHeld = incident.heldRouteCount > 0;
            prefixCount = incident.prefixCount;
            peakPrefixCount = incident.peakPrefixCount;
            routeCount = incident.routes.getSize();
            neighbors = incident.neighbors.toIntArray();
            example = incident.example;
            isClosed = incident.isClosed;
            isStartNotificationDue = incident.isStartNotificationDue;
            isEndNotificationDue = incident.isEndNotificationDue;
            notifiedState = incident.notifiedState;
            clientKeys = incident.clients.listKeys();
        }

        @Override
        public IncidentStore.Entry get() {
            IncidentReport report = new IncidentReport(
                    id,
                    Asn.toLong(link.verifier()),
                    Asn.toLong(link.leaker()),
                    Asn.toLong(link.receiver()),
                    start.toString(),
                    end == null ? null : end.toString(),
                    state,
                    isHeld,
                    prefixCount,
                    peakPrefixCount,
                    routeCount,
                    Arrays.stream(neighbors).mapToObj(Asn::toLong).toList(),
                    example.decode());
            return new IncidentStore.Entry(
                    report, isClosed, isStartNotificationDue, isEndNotificationDue, notifiedState, clientKeys);
        }
    }
}
