package org.hopproof.leaks;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenCustomHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Instant;
import java.util.function.Supplier;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one network's routers received through one leaking link. It is open while it has a route, can resume
 * during the hold-down after its last one, and is then closed. Confined to the tracker's thread, except for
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
    final SortedRoutes routes;

    /** The monotonic time at which the hold-down ends; meaningful while there is no route. */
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

    /** Restores a stored incident. One that was open ends at {@code nowMillis}, unless its routes return. */
    Incident(IncidentStore.Entry entry, RouteRecords records, long nowMillis) {
        routes = new SortedRoutes(records);
        IncidentReport report = entry.report();
        id = report.id();
        link = new Link((int) report.verifier(), (int) report.leaker(), (int) report.receiver());
        start = Instant.parse(report.start());
        end = report.end() == null ? Instant.ofEpochMilli(nowMillis) : Instant.parse(report.end());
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
        return routes.getSize() > 0;
    }

    void addRoute(LeakedRoute route, int index) {
        if (!hasPrefix(route.key().prefix())) {
            peakPrefixCount = Math.max(peakPrefixCount, ++prefixCount);
        }
        routes.addRoute(route.key(), index);
        if (neighbors.size() < MAX_NEIGHBOR_COUNT) {
            neighbors.add(route.path().getNeighbor());
        }
        end = null;
    }

    void removeRoute(LeakedRoute route, long nowMillis) {
        routes.removeRoute(route.key());
        if (!hasPrefix(route.key().prefix())) {
            prefixCount--;
        }
        if (!isOpen()) {
            end = Instant.ofEpochMilli(nowMillis);
        }
    }

    private boolean hasPrefix(Prefix prefix) {
        return routes.testFirstPrefix(prefix, prefix::equals);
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

    /** An ended incident keeps only its example route. */
    boolean hasRouteWithin(Prefix prefix) {
        return isOpen() ? routes.testFirstPrefix(prefix, prefix::contains) : prefix.contains(examplePrefix);
    }

    /** Returns true for every ASN once the set of neighbors is full. */
    boolean mayHaveNeighbor(int asn) {
        return neighbors.size() == MAX_NEIGHBOR_COUNT || neighbors.contains(asn);
    }

    /** The example of an open incident is one of its present routes. */
    IncidentReport createReport() {
        if (isOpen()) {
            LeakedRoute first = routes.getFirstRoute();
            examplePrefix = first.key().prefix();
            example = () -> createExample(first.path(), first.key().prefix());
        }
        return new IncidentReport(
                id,
                Asn.toLong(link.verifier()),
                Asn.toLong(link.leaker()),
                Asn.toLong(link.receiver()),
                start.toString(),
                end == null ? null : end.toString(),
                prefixCount,
                peakPrefixCount,
                routes.getSize(),
                neighbors.intStream().mapToObj(Asn::toLong).toList(),
                example.get());
    }

    IncidentStore.Entry createEntry() {
        return new IncidentStore.Entry(createReport(), isClosed, isStartNotificationDue, isEndNotificationDue);
    }
}
