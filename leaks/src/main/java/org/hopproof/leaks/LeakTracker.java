package org.hopproof.leaks;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.core.path.Update;
import org.hopproof.leaks.report.CustomerReporter;
import org.hopproof.leaks.report.HostContext;
import org.hopproof.leaks.report.ReportDigests;
import org.hopproof.leaks.report.ReportExchange;
import org.hopproof.net.Clock;
import org.hopproof.net.HttpUrls;
import org.hopproof.net.TaskGuard;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.facts.LeakGroup;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.cache.HeapBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the routes that leak now on a host, groups them into incidents, saves those and notifies the webhook.
 *
 * <p>A verifier's thread only appends to a queue, and never waits for the tracker or wakes it. One thread of the tracker
 * owns all other state, polls that queue and runs the queries. It leaves the disk to the {@link IncidentWriter}.
 * Thread-safe.
 */
public final class LeakTracker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeakTracker.class);
    private static final int POLL_MILLIS = 50;
    private static final int SAVE_MILLIS = 1000;
    private static final int REPORT_MILLIS = 1000;

    /** Each request for omitted reports makes the verifiers evaluate up to this many paths. */
    private static final int MAX_REINDEX_COUNT = 16_384;

    private static final int REINDEX_MILLIS = 3000;

    /** A query waits for at most this many changes. */
    private static final int MAX_SLICE_CHANGE_COUNT = 16_384;

    /**
     * @param maxBytes the memory of the indexes, past which a new leak is only counted
     * @param heap the budget that they and the queue share with the host's other tables
     * @param firstRetryDelay the webhook's delay after a failure, which doubles with each further one
     */
    record Limits(long maxBytes, HeapBudget heap, Duration firstRetryDelay) {
        long getFreeBytes(long usedBytes) {
            return Math.min(maxBytes - usedBytes, heap.getFreeBytes());
        }

        /** The queue has the indexes' free memory, and at least an eighth of {@code maxBytes} to update full ones. */
        boolean hasQueueCapacity(long usedBytes, long queuedBytes) {
            return queuedBytes < maxBytes / 8 || getFreeBytes(usedBytes + queuedBytes) > 0;
        }
    }

    /** @param changeCount as {@link #getChangeCount} was when the copy was made */
    public record LeakCopy(List<LeakGroup> groups, long changeCount, long durationNanos) {}

    /** Calls {@link WatchedTable#repeatLeakReports} for network {@code asn}. */
    @FunctionalInterface
    interface ReportRequester {
        void repeatLeakReports(int asn, long sessionId, long[] routeIds);
    }

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("leak-tracker", true));
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong unlistedBytes = new AtomicLong();
    private final LeakEventLog events = new LeakEventLog();
    private final Map<Integer, LeakIndex> indexes = new HashMap<>();
    private final Clock clock;
    private final Limits limits;
    private final Supplier<ClientMonitor> clientMonitors;
    final ChangeQueue changes;
    private final IncidentTable incidents;
    private final @Nullable Webhook webhook;
    private final long lastRestoredId;
    private final EvidenceArchive evidence;
    private final IncidentWriter writer;

    /** Returns the node that fetches the evidence of an incident, or null if none is saved. */
    private volatile Function<Incident, @Nullable Node> evidenceSources = incident -> null;

    private volatile @Nullable ReportExchange reports;

    /** The writer's position after the newest incident's start. */
    private long lastStartPosition;

    private boolean isSliceScheduled;

    /** Created in advance, because linking a lambda in the first large leak would discard the compiled {@link #applyChanges}. */
    @SuppressWarnings("UnnecessaryLambda")
    private final Runnable nextSliceTask = () -> {
        isSliceScheduled = false;
        TaskGuard.guardTask(this::applyChanges).run();
    };

    private volatile long startedIncidentCount;
    private volatile @Nullable String restoreError;

    /** Starts to follow the networks of {@code host}, which must have no route yet. */
    public static LeakTracker start(
            LeakSettings settings, Host host, Path dataDirectory, Supplier<List<RouterStatus>> routers) {
        List<Integer> asns = host.getNodes().stream().map(Node::getAsn).toList();
        UnansweredLinks unansweredLinks = new UnansweredLinks(
                asn -> Objects.requireNonNull(host.findNode(asn)).getWatchedTable());
        LeakTracker tracker = new LeakTracker(
                settings,
                asns,
                dataDirectory,
                host.getClock(),
                new Limits(Runtime.getRuntime().maxMemory() / 5, host.getHeapBudget(), Duration.ofSeconds(1)),
                (asn, sessionId, routeIds) -> Objects.requireNonNull(host.findNode(asn))
                        .getWatchedTable()
                        .repeatLeakReports(sessionId, routeIds),
                () -> ClientMonitor.create(host, routers, unansweredLinks));
        // A stream client can request a route's evidence when it gets the result. A BGP or BMP router cannot.
        tracker.evidenceSources =
                incident -> incident.clients.listKeys().stream().anyMatch(RouterStatus::isRouterSession)
                        ? host.findNode(incident.link.verifier())
                        : null;
        for (Node node : host.getNodes()) {
            node.getWatchedTable().setHoldDuration(Duration.ofSeconds(settings.rejectionHoldSeconds()));
            node.getWatchedTable().addListener(tracker.createListener(node.getAsn()));
        }
        tracker.executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(() -> tracker.requestUnreportedLeaks(host.getNodes())),
                REINDEX_MILLIS,
                REINDEX_MILLIS,
                TimeUnit.MILLISECONDS);
        tracker.startReports(host, settings.sendReports());
        return tracker;
    }

    private void startReports(Host host, boolean isSending) {
        ReportExchange exchange = new ReportExchange(new HostContext(host), clock, new SecureRandom());
        Accuser accuser = new Accuser(exchange, clock);
        CustomerReporter customerReporter = new CustomerReporter(host.getNodes(), exchange, clock);
        ReportDigests digests = new ReportDigests(exchange, clock);
        reports = exchange;
        host.getNotices().setHandler(exchange::receiveNotice);
        Runnable round = () -> {
            exchange.removeExpiredNotices();
            if (isSending) {
                accuser.sendAccusations(incidents.getUnclosedIncidents());
                exchange.forwardAccusations();
                customerReporter.runRound();
            }
            if (webhook != null) {
                webhook.enqueueDigests(digests.takeDueBodies());
            }
        };
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(round), REPORT_MILLIS, REPORT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns other members' reports. Only a tracker from {@link #start} has them. */
    public ReportExchange getReports() {
        return Objects.requireNonNull(reports);
    }

    /** An unreadable history does not stop the node; {@link #getStatus} reports it. */
    LeakTracker(
            LeakSettings settings,
            List<Integer> asns,
            Path dataDirectory,
            Clock clock,
            Limits limits,
            ReportRequester requester,
            Supplier<ClientMonitor> clientMonitors) {
        this.clock = clock;
        this.limits = limits;
        this.clientMonitors = clientMonitors;
        changes = new ChangeQueue(
                asn -> Objects.requireNonNull(indexes.get(asn)),
                queuedBytes -> limits.hasQueueCapacity(usedBytes.get(), queuedBytes));
        limits.heap().addUsage(usedBytes::get);
        limits.heap().addUsage(unlistedBytes::get);
        limits.heap().addUsage(changes::getQueuedBytes);
        incidents = new IncidentTable(settings, clock);
        String url = settings.webhookUrl();
        webhook = url == null
                ? null
                : new Webhook(
                        HttpUrls.parse("webhook_url", url),
                        executor,
                        limits.firstRetryDelay(),
                        incidents.changedIncidents::add);
        evidence = new EvidenceArchive(dataDirectory, this);
        IncidentStore store = restoreHistory(dataDirectory);
        lastRestoredId = incidents.getLastId();
        writer = new IncidentWriter(store, lastRestoredId, clock, executor);
        limits.heap().addUsage(incidents.usedBytes::get);
        limits.heap().addUsage(events::getUsedBytes);
        BooleanSupplier hasCapacity = () -> limits.getFreeBytes(usedBytes.get()) > 0;
        asns.forEach(
                asn -> indexes.put(asn, new LeakIndex(asn, incidents, events, usedBytes, unlistedBytes, hasCapacity)));
        countIncidents(incidents.getUnclosedIncidents());
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::applyChanges), POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::saveAndNotify), SAVE_MILLIS, SAVE_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(() -> requestOmittedLeaks(requester)),
                REINDEX_MILLIS,
                REINDEX_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** A stored incident may be of a network that has left this host. */
    private void countIncidents(Collection<Incident> changed) {
        Set<LeakIndex> changedIndexes = new HashSet<>();
        for (Incident incident : changed) {
            LeakIndex index = indexes.get(incident.link.verifier());
            if (index != null) {
                index.countIncident(incident);
                changedIndexes.add(index);
            }
        }
        changedIndexes.forEach(LeakIndex::publishCounts);
    }

    private void requestOmittedLeaks(ReportRequester requester) {
        int remainingCount = MAX_REINDEX_COUNT;
        for (LeakIndex index : indexes.values()) {
            remainingCount -= index.requestOmittedLeaks(requester, remainingCount);
        }
    }

    /** Asks for the leaks that the verifiers have omitted, once the index has memory for them. */
    private void requestUnreportedLeaks(Collection<Node> nodes) {
        long remainingCount = acceptsLeak() ? MAX_REINDEX_COUNT : 0;
        for (Node node : nodes) {
            long count = Math.min(
                    remainingCount,
                    Objects.requireNonNull(indexes.get(node.getAsn()))
                            .omittedCount
                            .get());
            if (count > 0) {
                node.getWatchedTable().reportOmittedLeaks((int) count);
                remainingCount -= count;
            }
        }
    }

    WatchedTable.Listener createListener(int asn) {
        return changes.createListener(asn, this::acceptsLeak, Objects.requireNonNull(indexes.get(asn)).omittedCount);
    }

    private boolean acceptsLeak() {
        return limits.getFreeBytes(usedBytes.get() + unlistedBytes.get() + changes.getQueuedBytes()) > 0;
    }

    /** Returns null if the history is unreadable. */
    private @Nullable IncidentStore restoreHistory(Path dataDirectory) {
        IncidentStore store = null;
        try {
            store = new IncidentStore(dataDirectory);
            incidents.restoreIncidents(store);
            return store;
        } catch (IOException | RuntimeException e) {
            String cause = e instanceof IOException
                    ? e.getMessage()
                    : dataDirectory.resolve(IncidentStore.FILE_NAME) + " has a damaged incident: " + e;
            restoreError = cause + "; move the file away and restart the node to begin a new history";
            LOG.error("Incidents will not be saved: {}", restoreError);
            IncidentWriter.closeStore(store);
            return null;
        }
    }

    /** An exception would cancel a periodic task for good. */
    private void applyChanges() {
        long nowMillis = clock.getWallMillis();
        Set<LeakIndex> changedIndexes = new HashSet<>();
        int count = 0;
        incidents.routeLock.lock();
        try {
            for (LeakIndex index;
                    count < MAX_SLICE_CHANGE_COUNT && (index = changes.applyChange(nowMillis)) != null;
                    count++) {
                changedIndexes.add(index);
            }
        } finally {
            incidents.routeLock.unlock();
        }
        List<Incident> started = incidents.takeStartedIncidents();
        if (!started.isEmpty()) {
            started.forEach(incidents.changedIncidents::remove);
            lastStartPosition = writer.saveIncidents(started);
        }
        for (Incident incident : started) {
            Node node = evidenceSources.apply(incident);
            if (node != null) {
                evidence.saveEvidence(node, incident);
            }
        }
        changedIndexes.forEach(LeakIndex::publishCounts);
        startedIncidentCount = incidents.getLastId() - lastRestoredId;
        writer.runAfterSave(lastStartPosition, events::notifySubscribers);
        if (count == MAX_SLICE_CHANGE_COUNT && !isSliceScheduled && !executor.isShutdown()) {
            isSliceScheduled = true;
            executor.execute(nextSliceTask);
        }
    }

    /** Saves first, so that no restart can notify the start of one incident under two ids. */
    private void saveAndNotify() {
        countIncidents(incidents.resolveLostClients(clientMonitors.get()));
        incidents.notifyStateChanges();
        incidents.closeExpiredIncidents();
        for (Incident incident : incidents.evictedIncidents) {
            writer.deleteIncident(incident);
            if (incident.mayHaveEvidence) {
                writer.deleteFile(evidence.getFile(incident.id, incident.getStart()));
            }
        }
        long position = writer.saveIncidents(incidents.changedIncidents);
        incidents.changedIncidents.clear();
        Webhook receiver = webhook;
        if (receiver != null) {
            List<Notification> notifications = List.copyOf(incidents.newNotifications);
            List<Incident> evicted = List.copyOf(incidents.evictedIncidents);
            writer.runAfterSave(position, () -> {
                receiver.enqueueNotifications(notifications);
                evicted.forEach(receiver::dropIncident);
            });
        }
        incidents.newNotifications.clear();
        incidents.evictedIncidents.clear();
    }

    /** Completes after the new incidents are saved, so that a crash neither loses a listed one nor gives its id to another. */
    private <T> CompletableFuture<T> createPage(Supplier<T> query) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            applyChanges();
                            T page = query.get();
                            CompletableFuture<T> savedPage = new CompletableFuture<>();
                            writer.runAfterSave(lastStartPosition, () -> savedPage.complete(page));
                            return savedPage;
                        },
                        executor)
                .thenCompose(Function.identity());
    }

    public CompletableFuture<IncidentPage> listIncidents(int asn, LeakQuery query, boolean isOpenFirst) {
        return createPage(() -> IncidentPage.select(incidents.getIncidents(asn).values(), query, isOpenFirst));
    }

    public CompletableFuture<RoutePage> listRoutes(int asn, LeakQuery query) {
        return createPage(() -> new RoutePage(
                asn,
                incidents.getIncidents(asn).values(),
                query,
                Objects.requireNonNull(indexes.get(asn))::isSessionMarkedStale));
    }

    /** Returns a number that rises whenever the listed routes of {@code asn} may have changed. */
    public long getChangeCount(int asn) {
        return Objects.requireNonNull(indexes.get(asn)).getChangeCount();
    }

    public CompletableFuture<LeakCopy> copyLeaks(int asn) {
        return CompletableFuture.supplyAsync(
                () -> {
                    long startNanos = clock.getMonotonicNanos();
                    List<LeakGroup> groups =
                            LeakGroups.collectGroups(incidents.getIncidents(asn).values(), incidents.records);
                    return new LeakCopy(groups, getChangeCount(asn), clock.getMonotonicNanos() - startNanos);
                },
                executor);
    }

    /** Returns whether an exemption of {@code rules} covers a listed route. */
    public CompletableFuture<Boolean> hasExemptRoute(int asn, EnforcementRules rules) {
        return CompletableFuture.supplyAsync(
                () -> {
                    applyChanges();
                    return incidents.getIncidents(asn).values().stream()
                            .anyMatch(incident -> incident.routes.findRoute(
                                            RouteKey.FIRST,
                                            index -> incidents
                                                    .records
                                                    .getRoute(index)
                                                    .isExempt(rules))
                                    >= 0);
                },
                executor);
    }

    /** Returns {@code update} with the link tokens of the listed leak that has its prefix and path, if there is one. */
    public CompletableFuture<Update> attachListedTokens(Node node, Update update) {
        RouteKey key = incidents.findRoute(node.getAsn(), update);
        return key == null
                ? CompletableFuture.completedFuture(update)
                : node.getWatchedTable().attachLeakTokens(key.sessionId(), key.routeId(), update);
    }

    boolean isListed(int asn, Update update) {
        return incidents.findRoute(asn, update) != null;
    }

    /** Returns the result with proofs that was saved when {@code incident} started, as one line of JSON, or null. */
    public byte @Nullable [] findEvidence(IncidentReport incident) throws IOException {
        return evidence.findEvidence(incident);
    }

    public LeakEventLog getEvents() {
        return events;
    }

    public LeakCounts getCounts(int asn) {
        return Objects.requireNonNull(indexes.get(asn)).getCounts();
    }

    public LeakStatus getStatus() {
        return new LeakStatus(
                indexes.values().stream().map(LeakIndex::getCounts).reduce(LeakCounts.NONE, LeakCounts::add),
                startedIncidentCount,
                webhook == null ? 0 : webhook.getFailureCount(),
                webhook == null ? null : webhook.getLastError(),
                restoreError != null ? restoreError : writer.getFailure());
    }

    /** Saves the incidents. Notifications that are still due are sent after the next start. */
    @Override
    public void close() {
        Runnable saveAndStop = () -> {
            applyChanges();
            writer.saveIncidents(incidents.changedIncidents);
            writer.close();
            executor.shutdownNow();
        };
        if (!executor.isShutdown()) {
            CompletableFuture.runAsync(saveAndStop, executor).join();
        }
        evidence.close();
    }
}
