package org.hopproof.leaks;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BinaryOperator;
import org.hopproof.core.path.Update;
import org.hopproof.leaks.Notification.Event;
import org.hopproof.net.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The incidents of all networks of a host, and which of them are not saved yet. Confined to the tracker's thread, except
 * for {@link #findRoute}.
 */
final class IncidentTable {
    /** Past it, the leaks through further links form one incident for each network. */
    static final int MAX_UNCLOSED_COUNT = 10_000;

    static final int MAX_CLOSED_COUNT = 10_000;

    /** A router that has reconnected has this many hold-downs to send its table. */
    private static final int TABLE_HOLD_DOWN_FACTOR = 5;

    /** The incidents that changed, and those that left the history, since the tracker last saved. */
    final Set<Incident> changedIncidents = new LinkedHashSet<>();

    final List<Incident> evictedIncidents = new ArrayList<>();

    /** The notifications that the webhook has not been given yet, in the order of their events. */
    final List<Notification> newNotifications = new ArrayList<>();

    /** The routes of all incidents. */
    final RouteRecords records = new RouteRecords();

    /**
     * The tracker's thread holds it to change routes or {@link #unclosedIncidents}.
     * It is fair, so {@link #findRoute} waits for at most one slice of changes.
     */
    final Lock routeLock = new ReentrantLock(true);

    /** The memory of the incidents, without their routes. Thread-safe. */
    final AtomicLong usedBytes = new AtomicLong();

    private final Clock clock;
    private final long holdDownNanos;
    private final boolean hasWebhook;
    private final Map<Integer, NavigableMap<Long, Incident>> incidentsByNetwork = new HashMap<>();
    private final Map<Incident.Link, Incident> unclosedIncidents = new HashMap<>();
    private final Queue<Incident> closedIncidents = new ArrayDeque<>();
    private final List<Incident> startedIncidents = new ArrayList<>();
    private long lastId;

    IncidentTable(LeakSettings settings, Clock clock) {
        this.clock = clock;
        holdDownNanos = TimeUnit.SECONDS.toNanos(settings.holdDownSeconds());
        hasWebhook = settings.webhookUrl() != null;
    }

    /** Adds the stored incidents before any new one. If an entry is damaged, it throws and adds none. */
    void restoreIncidents(IncidentStore store) throws IOException {
        List<Incident> restored;
        try {
            restored = store.loadEntries(entry -> new Incident(entry, records, usedBytes, clock.getMonotonicNanos()));
        } catch (IOException | RuntimeException e) {
            usedBytes.set(0);
            throw e;
        }
        for (Incident incident : restored) {
            incident.closeNanos = clock.getMonotonicNanos() + TABLE_HOLD_DOWN_FACTOR * holdDownNanos;
            addIncident(incident);
            if (incident.isStartNotificationDue) {
                newNotifications.add(new Notification(incident, Event.INCIDENT_STARTED));
            }
            if (incident.isEndNotificationDue) {
                newNotifications.add(new Notification(incident, Event.INCIDENT_ENDED));
            }
        }
        sortRestoredNotifications();
    }

    /**
     * Sorts {@link #newNotifications}, which are in order of id, by their estimated times. Those of one link keep their order,
     * since an incident is closed before the next one of its link starts.
     */
    private void sortRestoredNotifications() {
        Map<Incident.Link, Instant> laterTimes = new HashMap<>();
        Map<Notification, Instant> times = new HashMap<>();
        for (int index = newNotifications.size() - 1; index >= 0; index--) {
            Notification notification = newNotifications.get(index);
            Instant time = notification.computeTime(Duration.ofNanos(holdDownNanos));
            times.put(
                    notification,
                    laterTimes.merge(
                            notification.incident().link, time, BinaryOperator.minBy(Comparator.naturalOrder())));
        }
        // The sort is stable, so equal times stay in order of id.
        newNotifications.sort(Comparator.comparing(times::get));
    }

    private void addIncident(Incident incident) {
        lastId = incident.id;
        getIncidents(incident.link.verifier()).put(incident.id, incident);
        if (incident.isClosed) {
            closedIncidents.add(incident);
        } else {
            unclosedIncidents.put(incident.link, incident);
        }
    }

    /** Returns the incidents of one network by id. */
    NavigableMap<Long, Incident> getIncidents(int verifier) {
        return incidentsByNetwork.computeIfAbsent(verifier, ignored -> new TreeMap<>());
    }

    /** Returns the key of a listed route of {@code verifier} with the prefix and the path of {@code update}, or null. Thread-safe. */
    @Nullable
    RouteKey findRoute(int verifier, Update update) {
        routeLock.lock();
        try {
            return unclosedIncidents.values().stream()
                    .filter(incident -> incident.link.verifier() == verifier)
                    .map(incident -> incident.findRoute(update))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        } finally {
            routeLock.unlock();
        }
    }

    /** Returns the incident that a route on {@code path} belongs to, which may be a new one. */
    Incident selectIncident(Incident.Link pathLink, LeakedPath path, Prefix prefix) {
        Incident.Link link = pathLink;
        if (unclosedIncidents.size() >= MAX_UNCLOSED_COUNT && !unclosedIncidents.containsKey(link)) {
            link = new Incident.Link(link.verifier(), 0, 0);
        }
        Incident incident = unclosedIncidents.get(link);
        if (incident == null) {
            incident = new Incident(lastId + 1, link, path, prefix, records, usedBytes, clock.getWallMillis());
            incident.isStartNotificationDue = hasWebhook;
            addIncident(incident);
            startedIncidents.add(incident);
            newNotifications.add(new Notification(incident, Event.INCIDENT_STARTED));
        }
        return incident;
    }

    /** Returns the incidents that have started since the last call. */
    List<Incident> takeStartedIncidents() {
        List<Incident> started = List.copyOf(startedIncidents);
        startedIncidents.clear();
        return started;
    }

    long getLastId() {
        return lastId;
    }

    Collection<Incident> getUnclosedIncidents() {
        return unclosedIncidents.values();
    }

    /** Follows each change of the routes or the clients of {@code incident}. */
    void updateIncident(Incident incident, long nowMillis) {
        changedIncidents.add(incident);
        incident.updateEnd(nowMillis);
        if (!incident.hasRoutes()) {
            incident.closeNanos = clock.getMonotonicNanos() + holdDownNanos;
        }
    }

    void addLostClient(Incident incident, String clientKey) {
        incident.clients.addLostClient(clientKey, clock.getMonotonicNanos());
    }

    /** Returns the incidents that no longer wait for one of their lost clients. That wait has replaced the hold-down. */
    List<Incident> resolveLostClients(ClientMonitor monitor) {
        long nowNanos = clock.getMonotonicNanos();
        Map<Map.Entry<Integer, String>, ClientMonitor.Visibility> visibilities = new HashMap<>();
        List<Incident> resolved = new ArrayList<>();
        for (Incident incident : unclosedIncidents.values()) {
            int asn = incident.link.verifier();
            if (incident.clients.resolveLostClients(
                    key -> visibilities.computeIfAbsent(Map.entry(asn, key), unused -> monitor.getVisibility(asn, key)),
                    key -> monitor.mayHaveUnansweredRoute(incident.link, key),
                    nowNanos,
                    TABLE_HOLD_DOWN_FACTOR * holdDownNanos)) {
                changedIncidents.add(incident);
                incident.updateEnd(clock.getWallMillis());
                resolved.add(incident);
            }
        }
        return resolved;
    }

    /** Notifies the new states. Like an end, the state {@code unknown} waits for the hold-down. */
    void notifyStateChanges() {
        long nowNanos = clock.getMonotonicNanos();
        for (Incident incident : unclosedIncidents.values()) {
            IncidentState state = incident.getState();
            if (state != incident.notifiedState
                    && state != IncidentState.ENDED
                    && (incident.hasRoutes() || nowNanos - incident.closeNanos >= 0)) {
                incident.notifiedState = state;
                changedIncidents.add(incident);
                newNotifications.add(new Notification(
                        incident, Event.INCIDENT_UPDATED, Instant.ofEpochMilli(clock.getWallMillis())));
            }
        }
    }

    /** Closes the incidents whose hold-down has ended, and evicts the oldest closed ones past the limit. */
    void closeExpiredIncidents() {
        long nowNanos = clock.getMonotonicNanos();
        List<Incident> expired = unclosedIncidents.values().stream()
                .filter(incident -> !incident.isOpen() && nowNanos - incident.closeNanos >= 0)
                .sorted(Comparator.<Incident>comparingLong(incident -> incident.closeNanos - nowNanos)
                        .thenComparingLong(incident -> incident.id))
                .toList();
        routeLock.lock();
        try {
            expired.forEach(incident -> unclosedIncidents.remove(incident.link));
        } finally {
            routeLock.unlock();
        }
        for (Incident incident : expired) {
            incident.isClosed = true;
            if (incident.getState() == IncidentState.ENDED) {
                incident.isEndNotificationDue = hasWebhook;
                newNotifications.add(new Notification(incident, Event.INCIDENT_ENDED));
            }
            closedIncidents.add(incident);
            changedIncidents.add(incident);
        }
        while (closedIncidents.size() > MAX_CLOSED_COUNT) {
            Incident evicted = closedIncidents.remove();
            getIncidents(evicted.link.verifier()).remove(evicted.id);
            changedIncidents.remove(evicted);
            evicted.evict();
            evictedIncidents.add(evicted);
        }
    }
}
