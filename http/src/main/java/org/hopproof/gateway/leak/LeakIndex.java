package org.hopproof.gateway.leak;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One network's leaking routes, by session and by incident. Confined to the tracker's thread, except that any thread
 * may call {@link #getCounts}.
 */
final class LeakIndex {
    /** The leaking routes of one session, by route id. */
    private static final class Session {
        final Long2ObjectOpenHashMap<LeakedRoute> routes = new Long2ObjectOpenHashMap<>();

        /** The leaks that started while the memory limit was reached. They are only counted. */
        final LongOpenHashSet unindexedRouteIds = new LongOpenHashSet(0);
    }

    private static final class SharedPath {
        final LeakedPath path;
        final Incident.Link link;
        int routeCount;

        SharedPath(LeakedPath path, int verifier) {
            link = path.findLink(verifier);
            this.path = path;
        }
    }

    private final int verifier;
    private final IncidentTable incidents;
    private final LeakEventLog events;
    private final AtomicLong usedBytes;
    private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>(0);
    private final Map<LeakedPath, SharedPath> paths = new HashMap<>();
    private long routeCount;
    private long unindexedRouteCount;
    private int openIncidentCount;
    private volatile LeakCounts counts = LeakCounts.NONE;

    /** @param usedBytes the memory of all indexes of the host, which this one keeps up to date */
    LeakIndex(int verifier, IncidentTable incidents, LeakEventLog events, AtomicLong usedBytes) {
        this.verifier = verifier;
        this.incidents = incidents;
        this.events = events;
        this.usedBytes = usedBytes;
    }

    /** Adds a leak, or replaces the report of the same route. */
    void addLeak(RouteKey key, LeakedPath path, String clientName, long nowMillis) {
        Session session = sessions.computeIfAbsent(key.sessionId(), ignored -> new Session());
        SharedPath shared = paths.computeIfAbsent(path, added -> new SharedPath(added, verifier));
        usedBytes.addAndGet(LeakedRoute.BYTES + (shared.routeCount++ == 0 ? shared.path.estimateBytes() : 0));
        Incident incident = incidents.selectIncident(shared.link, shared.path, key.prefix());
        LeakedRoute previous = session.routes.get(key.routeId());
        boolean isSameLeak = previous != null
                && previous.incidentId() == incident.id
                && previous.key().equals(key);
        removeRoute(session, key.routeId(), nowMillis, !isSameLeak);
        long sinceMillis = isSameLeak ? Objects.requireNonNull(previous).sinceMillis() : nowMillis;
        LeakedRoute route = new LeakedRoute(key, shared.path, incident.id, clientName, sinceMillis);
        session.routes.put(key.routeId(), route);
        routeCount++;
        openIncidentCount += incident.isOpen() ? 0 : 1;
        incident.addRoute(route);
        incidents.changedIncidents.add(incident);
        if (!isSameLeak) {
            events.addEvent(verifier, nowMillis, true, route);
        }
    }

    void addUnindexedLeak(long sessionId, long routeId, long nowMillis) {
        Session session = sessions.computeIfAbsent(sessionId, ignored -> new Session());
        removeRoute(session, routeId, nowMillis, false);
        session.unindexedRouteIds.add(routeId);
        unindexedRouteCount++;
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
        LeakedRoute route = session.routes.remove(routeId);
        if (route == null) {
            return;
        }
        routeCount--;
        usedBytes.addAndGet(-LeakedRoute.BYTES);
        if (--Objects.requireNonNull(paths.get(route.path())).routeCount == 0) {
            paths.remove(route.path());
            usedBytes.addAndGet(-route.path().estimateBytes());
        }
        Incident incident =
                Objects.requireNonNull(incidents.getIncidents(verifier).get(route.incidentId()));
        incident.removeRoute(route, nowMillis);
        incidents.changedIncidents.add(incident);
        if (!incident.isOpen()) {
            openIncidentCount--;
            incidents.startHoldDown(incident);
        }
        if (isEnd) {
            events.addEvent(verifier, nowMillis, false, route);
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
