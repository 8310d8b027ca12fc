package org.hopproof.leaks;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.hopproof.core.crypto.SecretHash;
import org.jspecify.annotations.Nullable;

/**
 * One network's leaking routes, by session and by incident. Confined to the tracker's thread, except that any thread
 * may call {@link #getCounts} and {@link #getChangeCount}.
 */
final class LeakIndex {
    private static final int ABSENT = -1;

    /** An entry of a hash table at its lowest load, and its copy in {@link #listRouteIds}. */
    private static final int BYTES_PER_UNLISTED_ROUTE = 56;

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

    /** Why a route is no longer listed. */
    enum EndCause {
        /** It was withdrawn or replaced, or its leak refuted. */
        OBSERVED,
        LAPSE,
        SESSION_END
    }

    /** The leaking routes of one session. */
    private static final class Session {
        /** The indices of their {@link RouteRecords}, by route id. */
        final Long2IntOpenHashMap routes = new Long2IntOpenHashMap(0);

        /** The leaks that the queue had accepted when the memory limit was reached. They are only counted. */
        final LongOpenHashSet unindexedRouteIds = new LongOpenHashSet(0);

        /** The indexed leaks whose newest report was omitted from the queue. They stay listed with the report before. */
        final LongOpenHashSet outdatedRouteIds = new LongOpenHashSet(0);

        /** The incidents of the routes whose leak has lapsed, by route id. */
        final Long2ObjectOpenHashMap<Incident> lapsedIncidents = new Long2ObjectOpenHashMap<>(0);

        /** From {@link ClientMonitor#getClientKey}; empty until a route is indexed. */
        String clientKey = "";

        int heldCount;

        Session() {
            routes.defaultReturnValue(ABSENT);
        }
    }

    /** The leaks that the verifier has omitted. Thread-safe. */
    final AtomicLong omittedCount = new AtomicLong();

    private final int verifier;
    private final IncidentTable incidents;
    private final LeakEventLog events;
    private final AtomicLong usedBytes;
    private final AtomicLong unlistedBytes;
    private final BooleanSupplier hasCapacity;
    private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>(0);
    private final Map<byte[], LeakedPath> paths = new Object2ObjectOpenCustomHashMap<>(0, PATH_STRATEGY);
    private final Set<Incident> openIncidents = new HashSet<>(0);
    private final LongOpenHashSet markedSessionIds = new LongOpenHashSet(0);
    private long routeCount;
    private long unindexedRouteCount;
    private final AtomicLong changeCount = new AtomicLong();
    private volatile LeakCounts counts = LeakCounts.NONE;

    /**
     * @param usedBytes the memory of all indexes of the host, which this one keeps up to date
     * @param unlistedBytes the same for lapsed and unindexed routes, which must not prevent their own listing
     * @param hasCapacity whether a further route may be indexed
     */
    LeakIndex(
            int verifier,
            IncidentTable incidents,
            LeakEventLog events,
            AtomicLong usedBytes,
            AtomicLong unlistedBytes,
            BooleanSupplier hasCapacity) {
        this.verifier = verifier;
        this.incidents = incidents;
        this.events = events;
        this.usedBytes = usedBytes;
        this.unlistedBytes = unlistedBytes;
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
        if (session.clientKey.isEmpty()) {
            session.clientKey = ClientMonitor.getClientKey(clientName);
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
        removeRoute(session, key.routeId(), isSameLeak ? null : LeakEventLog.Type.LEAK_END, nowMillis);
        long sinceMillis = isSameLeak ? Objects.requireNonNull(previous).sinceMillis() : nowMillis;
        LeakedRoute route = new LeakedRoute(key, path, incident.id, clientName, sinceMillis, false);
        int index = incidents.records.addRoute(route);
        session.routes.put(key.routeId(), index);
        routeCount++;
        incident.addRoute(route, index);
        incident.clients.addRoute(session.clientKey);
        updateIncident(incident, nowMillis);
        if (!isSameLeak || Objects.requireNonNull(previous).isHeld()) {
            events.addEvent(verifier, nowMillis, LeakEventLog.Type.LEAK, route);
        }
    }

    void reportMalformedRoute(RouteKey key, byte[] encodedPath, String clientName, long nowMillis) {
        LeakedRoute route = new LeakedRoute(
                key, new LeakedPath(encodedPath), LeakedRoute.NO_INCIDENT, clientName, nowMillis, false);
        events.addEvent(verifier, nowMillis, LeakEventLog.Type.MALFORMED, route);
    }

    /** Returns a copy of the ids of a session's leaks, lapsed ones included. */
    LongArrayList listRouteIds(long sessionId) {
        LongArrayList routeIds = new LongArrayList();
        Session session = sessions.get(sessionId);
        if (session != null) {
            routeIds.addAll(session.routes.keySet());
            routeIds.addAll(session.unindexedRouteIds);
            routeIds.addAll(session.lapsedIncidents.keySet());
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
            unlistedBytes.addAndGet(BYTES_PER_UNLISTED_ROUTE);
        }
    }

    void holdLeak(long sessionId, long routeId, long nowMillis) {
        Session session = sessions.get(sessionId);
        int index = session == null ? ABSENT : session.routes.get(routeId);
        if (session == null
                || index == ABSENT
                || incidents.records.getRoute(index).isHeld()) {
            return;
        }
        LeakedRoute route = incidents.records.getRoute(index).asHeld();
        getIncident(route).holdRoute(index);
        session.heldCount++;
        incidents.updateIncident(getIncident(route), nowMillis);
        events.addEvent(verifier, nowMillis, LeakEventLog.Type.LEAK_HELD, route);
    }

    void setStaleMark(long sessionId, boolean isSet) {
        if (isSet) {
            markedSessionIds.add(sessionId);
        } else {
            markedSessionIds.remove(sessionId);
        }
    }

    boolean isSessionMarkedStale(long sessionId) {
        return markedSessionIds.contains(sessionId);
    }

    /** Removes a route that is listed, unindexed or lapsed. */
    void removeLeak(long sessionId, long routeId, EndCause cause, long nowMillis) {
        Session session = sessions.get(sessionId);
        if (session == null) {
            return;
        }
        int index = session.routes.get(routeId);
        Incident incident =
                index == ABSENT ? session.lapsedIncidents.get(routeId) : getIncident(incidents.records.getRoute(index));
        removeRoute(
                session,
                routeId,
                cause == EndCause.OBSERVED ? LeakEventLog.Type.LEAK_END : LeakEventLog.Type.LEAK_UNKNOWN,
                nowMillis);
        if (incident != null && cause != EndCause.OBSERVED) {
            if (cause == EndCause.LAPSE) {
                session.lapsedIncidents.put(routeId, incident);
                unlistedBytes.addAndGet(BYTES_PER_UNLISTED_ROUTE);
                incident.clients.addRoute(session.clientKey);
            } else {
                incidents.addLostClient(incident, session.clientKey);
            }
            updateIncident(incident, nowMillis);
        }
        if (session.routes.isEmpty() && session.unindexedRouteIds.isEmpty() && session.lapsedIncidents.isEmpty()) {
            sessions.remove(sessionId);
        }
    }

    private void removeRoute(Session session, long routeId, LeakEventLog.@Nullable Type eventType, long nowMillis) {
        if (session.unindexedRouteIds.remove(routeId)) {
            unindexedRouteCount--;
            unlistedBytes.addAndGet(-BYTES_PER_UNLISTED_ROUTE);
        }
        session.outdatedRouteIds.remove(routeId);
        Incident incident = session.lapsedIncidents.remove(routeId);
        if (incident != null) {
            unlistedBytes.addAndGet(-BYTES_PER_UNLISTED_ROUTE);
        }
        int index = session.routes.remove(routeId);
        if (index != ABSENT) {
            LeakedRoute route = incidents.records.getRoute(index);
            routeCount--;
            session.heldCount -= route.isHeld() ? 1 : 0;
            usedBytes.addAndGet(-RouteRecords.BYTES_PER_ROUTE);
            if (--route.path().routeCount == 0) {
                paths.remove(route.path().getEncoded());
                usedBytes.addAndGet(-route.path().estimateBytes());
            }
            incident = getIncident(route);
            incident.removeRoute(route);
            incidents.records.removeRoute(index);
            if (eventType != null) {
                events.addEvent(verifier, nowMillis, eventType, route);
            }
        }
        if (incident != null) {
            incident.clients.removeRoute(session.clientKey);
            updateIncident(incident, nowMillis);
        }
    }

    private Incident getIncident(LeakedRoute route) {
        return Objects.requireNonNull(incidents.getIncidents(verifier).get(route.incidentId()));
    }

    private void updateIncident(Incident incident, long nowMillis) {
        incidents.updateIncident(incident, nowMillis);
        countIncident(incident);
    }

    /** Follows each change of whether {@code incident} is open. */
    void countIncident(Incident incident) {
        if (incident.isOpen()) {
            openIncidents.add(incident);
        } else {
            openIncidents.remove(incident);
        }
    }

    void publishCounts() {
        changeCount.incrementAndGet();
        long heldCount = 0;
        for (Long2ObjectMap.Entry<Session> entry : sessions.long2ObjectEntrySet()) {
            Session session = entry.getValue();
            heldCount += isSessionMarkedStale(entry.getLongKey()) ? session.routes.size() : session.heldCount;
        }
        int unknownCount = (int)
                openIncidents.stream().filter(incident -> !incident.hasRoutes()).count();
        counts = new LeakCounts(
                routeCount + unindexedRouteCount, heldCount, unindexedRouteCount, openIncidents.size(), unknownCount);
    }

    long getChangeCount() {
        return changeCount.get();
    }

    /** Returns the counts as of the last {@link #publishCounts}, with the leaks that are omitted now. */
    LeakCounts getCounts() {
        long count = omittedCount.get();
        return counts.add(new LeakCounts(count, 0, count, 0, 0));
    }
}
