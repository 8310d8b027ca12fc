package org.hopproof.leaks;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenCustomHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one network's routers received through one leaking link. It is open while one of its {@link
 * #clients} may have such a route, can resume during the hold-down after that, and is then closed. Confined to the tracker's thread, except for
 * {@link #findRoute} under {@link IncidentTable#routeLock}.
 */
final class Incident {
    private static final int MAX_NEIGHBOR_COUNT = 64;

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
    boolean isStartNotificationDue;
    boolean isEndNotificationDue;

    private final Instant start;
    private final IntSet neighbors = new IntLinkedOpenCustomHashSet(2, SecretHash.INT_STRATEGY);
    /** Evaluated for each report, since a mass reset starts thousands of incidents at once. */
    private Supplier<IncidentReport.Example> example;

    private Prefix examplePrefix;
    private @Nullable Instant end;
    private boolean isExampleOutdated;
    private int heldRouteCount;
    private int prefixCount;
    private int peakPrefixCount;

    Incident(long id, Link link, LeakedPath path, Prefix prefix, RouteRecords records, long nowMillis) {
        routes = new SortedRoutes(records);
        this.id = id;
        this.link = link;
        start = Instant.ofEpochMilli(nowMillis);
        example = () -> createExample(path, prefix);
        examplePrefix = prefix;
    }

    /** Restores a stored incident. One that was open has lost all its clients. */
    Incident(IncidentStore.Entry entry, RouteRecords records, long nowNanos) {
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
        example = report::example;
        String prefixText = report.example().route().path("prefix").textValue();
        examplePrefix = prefixText == null ? Prefix.of(new Update()) : Prefix.parse(prefixText);
        isClosed = entry.isClosed();
        isStartNotificationDue = entry.isStartNotificationDue();
        isEndNotificationDue = entry.isEndNotificationDue();
    }

    private static IncidentReport.Example createExample(LeakedPath leakedPath, Prefix prefix) {
        DecodedPath path = leakedPath.decode();
        return new IncidentReport.Example(
                JsonValues.buildObject(generator -> path.writeRouteFields(generator, prefix)),
                path.describeLeak(),
                path.isLeakerCertain(),
                path.findPossiblyIncompletePolicies(),
                path.createEvidence());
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
        if (neighbors.size() < MAX_NEIGHBOR_COUNT) {
            neighbors.add(route.path().getNeighbor());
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

    /** The example of an incident with listed routes is one of them. */
    IncidentReport createReport() {
        if (hasRoutes() && isExampleOutdated) {
            LeakedRoute best = selectExampleRoute();
            examplePrefix = best.key().prefix();
            example = () -> createExample(best.path(), best.key().prefix());
            isExampleOutdated = false;
        }
        return new IncidentReport(
                id,
                Asn.toLong(link.verifier()),
                Asn.toLong(link.leaker()),
                Asn.toLong(link.receiver()),
                start.toString(),
                end == null ? null : end.toString(),
                getState(),
                heldRouteCount > 0,
                prefixCount,
                peakPrefixCount,
                routes.getSize(),
                neighbors.intStream().mapToObj(Asn::toLong).toList(),
                example.get());
    }

    IncidentStore.Entry createEntry() {
        return new IncidentStore.Entry(
                createReport(),
                isClosed,
                isStartNotificationDue,
                isEndNotificationDue,
                notifiedState,
                clients.listKeys());
    }
}
