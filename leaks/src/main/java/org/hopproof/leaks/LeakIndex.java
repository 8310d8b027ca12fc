package org.hopproof.leaks;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.hopproof.core.crypto.SecretHash;
import org.jspecify.annotations.Nullable;

/**
 * One network's leaking routes, by session and by incident. Confined to the tracker's thread, except that any thread
 * may call {@link #getCounts}.
 */
final class LeakIndex {
    private static final int ABSENT = -1;

    private static final Hash.Strategy<byte[]> PATH_STRATEGY = new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] encodedPath) {
            return (int) SecretHash.hashBytes(encodedPath);
        }

        @Override
        public boolean equals(byte @Nullable [] first, byte @Nullable [] second) {
            return Arrays.equals(first, second);
        }
    };

    /** The leaking routes of one session. */
    private static final class Session {
        /** The indices of their {@link RouteRecords}, by route id. */
        final Long2IntOpenHashMap routes = new Long2IntOpenHashMap(0);

        /** The leaks that started while the memory limit was reached. They are only counted. */
        final LongOpenHashSet unindexedRouteIds = new LongOpenHashSet(0);

        /** The indexed leaks whose newest report was omitted from the queue. They stay listed with the report before. */
        final LongOpenHashSet outdatedRouteIds = new LongOpenHashSet(0);

        Session() {
            routes.defaultReturnValue(ABSENT);
        }
    }

    private final int verifier;
    private final IncidentTable incidents;
    private final LeakEventLog events;
    private final AtomicLong usedBytes;
    private final BooleanSupplier hasCapacity;
    private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>(0);
    private final Map<byte[], LeakedPath> paths = new Object2ObjectOpenCustomHashMap<>(0, PATH_STRATEGY);
    private long routeCount;
    private long unindexedRouteCount;
    private int openIncidentCount;
    private volatile LeakCounts counts = LeakCounts.NONE;

    /**
     * @param usedBytes the memory of all indexes of the host, which this one keeps up to date
     * @param hasCapacity whether a further route may be indexed
     */
    LeakIndex(
            int verifier,
            IncidentTable incidents,
            LeakEventLog events,
            AtomicLong usedBytes,
            BooleanSupplier hasCapacity) {
        this.verifier = verifier;
        this.incidents = incidents;
        this.events = events;
        this.usedBytes = usedBytes;
        this.hasCapacity = hasCapacity;
    }

    /** Adds a leak, or replaces the report of the same route, even at the memory limit. {@code encodedPath} is from {@link LeakedPath#encode}. */
    void addLeak(RouteKey key, byte[] encodedPath, String clientName, long nowMillis) {
        Session session = sessions.computeIfAbsent(key.sessionId(), ignored -> new Session());
        int previousIndex = session.routes.get(key.routeId());
        if (previousIndex == ABSENT && !hasCapacity.getAsBoolean()) {
            addOmittedLeak(key.sessionId(), key.routeId());
            return;
        }
        LeakedPath path = paths.get(encodedPath);
        if (path == null) {
            path = new LeakedPath(encodedPath);
            paths.put(encodedPath, path);
        }
        usedBytes.addAndGet(RouteRecords.BYTES_PER_ROUTE + (path.routeCount++ == 0 ? path.estimateBytes() : 0));
        Incident incident = incidents.selectIncident(path.createLink(verifier), path, key.prefix());
        LeakedRoute previous = previousIndex == ABSENT ? null : incidents.records.getRoute(previousIndex);
        boolean isSameLeak = previous != null
                && previous.incidentId() == incident.id
                && previous.key().equals(key);
        removeRoute(session, key.routeId(), nowMillis, !isSameLeak);
        long sinceMillis = isSameLeak ? Objects.requireNonNull(previous).sinceMillis() : nowMillis;
        LeakedRoute route = new LeakedRoute(key, path, incident.id, clientName, sinceMillis);
        int index = incidents.records.addRoute(route);
        session.routes.put(key.routeId(), index);
        routeCount++;
        openIncidentCount += incident.isOpen() ? 0 : 1;
        incident.addRoute(route, index);
        incidents.changedIncidents.add(incident);
        if (!isSameLeak) {
            events.addEvent(verifier, nowMillis, LeakEventLog.Type.LEAK, route);
        }
    }

    void reportMalformedRoute(RouteKey key, byte[] encodedPath, String clientName, long nowMillis) {
        LeakedRoute route =
                new LeakedRoute(key, new LeakedPath(encodedPath), LeakedRoute.NO_INCIDENT, clientName, nowMillis);
        events.addEvent(verifier, nowMillis, LeakEventLog.Type.MALFORMED, route);
    }

    /** Returns a copy of the ids of a session's leaks. */
    LongArrayList listRouteIds(long sessionId) {
        LongArrayList routeIds = new LongArrayList();
        Session session = sessions.get(sessionId);
        if (session != null) {
            routeIds.addAll(session.routes.keySet());
            routeIds.addAll(session.unindexedRouteIds);
        }
        return routeIds;
    }

    /**
     * Asks the verifier to report up to {@code maxCount} leaks again: the outdated ones, and the unindexed ones unless
     * the index is full. Returns their number.
     */
    int requestOmittedLeaks(LeakTracker.ReportRequester requester, int maxCount) {
        int count = 0;
        for (Long2ObjectMap.Entry<Session> session : sessions.long2ObjectEntrySet()) {
            long[] routeIds = LongStream.concat(
                            session.getValue().outdatedRouteIds.longStream(),
                            hasCapacity.getAsBoolean()
                                    ? session.getValue().unindexedRouteIds.longStream()
                                    : LongStream.empty())
                    .limit(maxCount - count)
                    .toArray();
            if (routeIds.length > 0) {
                requester.repeatLeakReports(verifier, session.getLongKey(), routeIds);
                count += routeIds.length;
            }
        }
        return count;
    }

    /** Records that a route leaks, without its report. */
    void addOmittedLeak(long sessionId, long routeId) {
        Session session = sessions.computeIfAbsent(sessionId, ignored -> new Session());
        if (session.routes.containsKey(routeId)) {
            session.outdatedRouteIds.add(routeId);
        } else if (session.unindexedRouteIds.add(routeId)) {
            unindexedRouteCount++;
        }
    }

    void removeLeak(long sessionId, long routeId, long nowMillis) {
        Session session = sessions.get(sessionId);
        if (session != null) {
            removeRoute(session, routeId, nowMillis, true);
            if (session.routes.isEmpty() && session.unindexedRouteIds.isEmpty()) {
                sessions.remove(sessionId);
            }
        }
    }

    private void removeRoute(Session session, long routeId, long nowMillis, boolean isEnd) {
        unindexedRouteCount -= session.unindexedRouteIds.remove(routeId) ? 1 : 0;
        session.outdatedRouteIds.remove(routeId);
        int index = session.routes.remove(routeId);
        if (index == ABSENT) {
            return;
        }
        LeakedRoute route = incidents.records.getRoute(index);
        routeCount--;
        usedBytes.addAndGet(-RouteRecords.BYTES_PER_ROUTE);
        if (--route.path().routeCount == 0) {
            paths.remove(route.path().getEncoded());
            usedBytes.addAndGet(-route.path().estimateBytes());
        }
        Incident incident =
                Objects.requireNonNull(incidents.getIncidents(verifier).get(route.incidentId()));
        incident.removeRoute(route, nowMillis);
        incidents.records.removeRoute(index);
        incidents.changedIncidents.add(incident);
        if (!incident.isOpen()) {
            openIncidentCount--;
            incidents.startHoldDown(incident);
        }
        if (isEnd) {
            events.addEvent(verifier, nowMillis, LeakEventLog.Type.LEAK_END, route);
        }
    }

    void publishCounts() {
        counts = new LeakCounts(routeCount + unindexedRouteCount, unindexedRouteCount, openIncidentCount);
    }

    /** Returns the counts as of the last {@link #publishCounts}. */
    LeakCounts getCounts() {
        return counts;
    }
}
