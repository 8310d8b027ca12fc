package org.hopproof.prover.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RegisterClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link StateSynchronizer} of each of a writer's networks against the log and the cache. Thread-safe; no method
 * but {@link #close} blocks.
 *
 * <p>One thread owns the synchronizers and the cache, and all other threads queue tasks for it. It has one sync in flight,
 * for all networks, and saves the records of one sync in one transaction. Writes are planned on an executor, so a large
 * tree delays no other network. A sync visits only the networks that have changed or have work, and all once a second.
 */
public final class StateDriver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateDriver.class);
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final long UPTIME_SAVE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** How often a network that has not changed renews its lease, refills its budget and checks its timers. */
    private static final long VISIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A sync with more changed networks decrypts their records in parallel. */
    private static final int MAX_SERIAL_COUNT = 16;

    /** Keeps a host of many networks from queueing more writes than the log takes before they time out. */
    private static final int MAX_CONCURRENT_WRITE_COUNT = 256;

    /** The driver's thread calls it, so it must not block for long. */
    public interface Listener {
        /** Gets a network's view after each change and every second or sync, before the changes that it shows are acknowledged. */
        void applyView(int asn, StateView view);

        /** Completes once a relay has the bundle of the uncommitted {@code state}, and fails if none takes it in time. */
        CompletableFuture<?> publishBundle(NetworkState state, Directory directory);
    }

    private final LocalWriter writer;
    private final RegisterClient client;
    private final @Nullable StateCache cache;
    private final Listener listener;
    private final Executor planningExecutor;
    private final Map<Integer, StateSynchronizer> networks;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Thread thread = TaskGuard.createThread("state-driver", this::runLoop);

    /** The networks that may have something to write, in the order of their turns. */
    private final Set<StateSynchronizer> active = new LinkedHashSet<>();

    private final Map<Integer, byte[]> unsaved = new HashMap<>();
    private final List<CompletableFuture<LogView>> syncRequests = new ArrayList<>();
    private List<CompletableFuture<LogView>> sentSyncRequests = List.of();
    private Directory directory;
    private boolean isSyncing;
    private long nextSyncNanos;
    private long uptimeSavedNanos;
    private long visitNanos;
    private int writeCount;
    private String syncFailure = "";
    private volatile String cacheFailure = "";

    /** Written under the lock of {@link #tasks}, so that no task is queued after the last has run. */
    private volatile boolean isClosed;

    /**
     * Decrypts the cached records. Closing the driver leaves {@code client} and {@code cache} open.
     *
     * @param cache null for a command, which keeps none
     */
    public StateDriver(
            LocalWriter writer,
            List<NetworkOrigin> origins,
            RegisterClient client,
            @Nullable StateCache cache,
            Listener listener,
            Executor planningExecutor) {
        this.planningExecutor = planningExecutor;
        this.writer = writer;
        this.client = client;
        this.cache = cache;
        this.listener = listener;
        Map<Integer, StateCache.Entry> entries = cache == null ? Map.of() : cache.takeEntries();
        networks = origins.parallelStream()
                .collect(Collectors.toMap(
                        NetworkOrigin::asn,
                        origin -> new StateSynchronizer(
                                writer,
                                origin,
                                entries.get(origin.asn()),
                                view -> listener.applyView(origin.asn(), view))));
        directory = Directory.createEmpty(writer.federation());
        nextSyncNanos = writer.clock().getMonotonicNanos();
        uptimeSavedNanos = nextSyncNanos;
        visitNanos = nextSyncNanos;
    }

    /** The listener first gets a view of each cached record, which is not current. */
    public void start() {
        thread.start();
    }

    /** See {@link StateSynchronizer#submitChange}. The future completes on one of the driver's threads. */
    public CompletableFuture<Change.Receipt> submitChange(int asn, Change change) {
        StateSynchronizer network = networks.get(asn);
        if (network == null) {
            throw new IllegalArgumentException("this host does not run " + Asn.format(asn));
        }
        CompletableFuture<CompletableFuture<Change.Receipt>> submitted = new CompletableFuture<>();
        boolean isQueued = queueTask(() -> {
            submitted.complete(network.submitChange(change));
            active.add(network);
        });
        return isQueued
                ? submitted.thenCompose(Function.identity())
                : CompletableFuture.failedFuture(new ChangeFailedException(asn, "the node is stopping", false));
    }

    /** Completes once the listener has all that a sync shows which is sent after this call: a linearizable read. */
    public CompletableFuture<LogView> syncNow() {
        CompletableFuture<LogView> request = new CompletableFuture<>();
        return queueTask(() -> syncRequests.add(request))
                ? request
                : CompletableFuture.failedFuture(new IOException("the node is stopping"));
    }

    /** Returns why the cache lacks a record that is in effect, or nothing. */
    public Optional<String> findCacheFailure() {
        return Optional.of(cacheFailure).filter(failure -> !failure.isEmpty());
    }

    private boolean queueTask(Runnable task) {
        synchronized (tasks) {
            return !isClosed && tasks.add(task);
        }
    }

    private void runLoop() {
        publishViews(networks.values());
        try {
            while (!isClosed) {
                beginWrites();
                sendSyncIfDue();
                long timeoutNanos = active.isEmpty() && !isSyncing
                        ? nextSyncNanos - writer.clock().getMonotonicNanos()
                        : TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS);
                runTasks(tasks.poll(timeoutNanos, TimeUnit.NANOSECONDS));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        runTasks(tasks.poll());
        networks.values().forEach(StateSynchronizer::abandonChanges);
        Stream.concat(syncRequests.stream(), sentSyncRequests.stream())
                .forEach(request -> request.completeExceptionally(new IOException("the node is stopping")));
        saveRecords();
    }

    private void runTasks(@Nullable Runnable first) {
        List<Runnable> batch = new ArrayList<>();
        Optional.ofNullable(first).ifPresent(batch::add);
        tasks.drainTo(batch);
        batch.forEach(Runnable::run);
    }

    private void beginWrites() {
        active.removeIf(network -> !network.hasWork());
        for (StateSynchronizer network : List.copyOf(active)) {
            WriteDraft draft = writeCount < MAX_CONCURRENT_WRITE_COUNT ? network.pollDraft() : null;
            if (draft != null) {
                writeCount++;
                active.remove(network);
                active.add(network);
                planningExecutor.execute(() -> {
                    draft.planWrite();
                    queueTask(() -> sendWrite(network, network.finishDraft(draft)));
                });
            }
        }
    }

    private void sendWrite(StateSynchronizer network, @Nullable StateWrite write) {
        if (write == null) {
            writeCount--;
            return;
        }
        CompletableFuture<?> published = write.awaitsBundle()
                ? listener.publishBundle(write.getState(), directory)
                : CompletableFuture.completedFuture(null);
        published.whenComplete((unused, bundleFailure) -> {
            if (bundleFailure != null) {
                finishWrite(() -> network.cancelWrite(write, describeFailure(bundleFailure)));
                return;
            }
            client.submit(write.getTransaction())
                    .whenComplete((outcome, failure) -> finishWrite(
                            failure == null
                                    ? () -> network.handleOutcome(write, outcome)
                                    : () -> network.handleFailure(write, describeFailure(failure))));
        });
    }

    private void finishWrite(Runnable handler) {
        queueTask(() -> {
            writeCount--;
            handler.run();
        });
    }

    private static String describeFailure(Throwable failure) {
        return String.valueOf(RpcException.from(failure).getMessage());
    }

    private void sendSyncIfDue() {
        long sendNanos = writer.clock().getMonotonicNanos();
        boolean isRequested = !syncRequests.isEmpty()
                || (syncFailure.isEmpty() && active.stream().anyMatch(StateSynchronizer::needsSync));
        if (isSyncing || (!isRequested && sendNanos - nextSyncNanos < 0)) {
            return;
        }
        isSyncing = true;
        sentSyncRequests = List.copyOf(syncRequests);
        syncRequests.clear();
        long sendMillis = writer.clock().getWallMillis();
        client.sync(
                        directory,
                        networks.values().stream()
                                .map(StateSynchronizer::beginSync)
                                .toList())
                .whenComplete((sync, failure) -> queueTask(() -> {
                    isSyncing = false;
                    nextSyncNanos = writer.clock().getMonotonicNanos()
                            + TimeUnit.MILLISECONDS.toNanos(LogMirror.getIntervalMillis(directory.getHostCount()));
                    if (failure == null) {
                        applySync(sync, new LogView(sync.directory(), sendNanos, sendMillis));
                    } else {
                        handleSyncFailure(failure);
                    }
                }));
    }

    private void applySync(RegisterSync sync, LogView view) {
        Collection<StateSynchronizer> visited = selectVisited(sync, view.syncSendMonotonicNanos());
        directory = sync.directory();
        syncFailure = "";
        unsaved.putAll((sync.changes().size() > MAX_SERIAL_COUNT ? visited.parallelStream() : visited.stream())
                .flatMap(network -> Stream.ofNullable(
                                network.handleSync(view, sync.changes().get(network.getAsn())))
                        .map(ciphertext -> Map.entry(network.getAsn(), ciphertext)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        if (!unsaved.isEmpty() || view.syncSendMonotonicNanos() - uptimeSavedNanos >= UPTIME_SAVE_INTERVAL_NANOS) {
            saveRecords();
        }
        publishViews(visited);
        sentSyncRequests.forEach(request -> request.complete(view));
    }

    private Collection<StateSynchronizer> selectVisited(RegisterSync sync, long sendNanos) {
        if (sendNanos - visitNanos >= 0 || !syncFailure.isEmpty()) {
            visitNanos = sendNanos + VISIT_INTERVAL_NANOS;
            return networks.values();
        }
        Set<StateSynchronizer> visited = new LinkedHashSet<>(active);
        Stream.concat(
                        sync.changes().keySet().stream(),
                        sync.directory().findChangedAsns(directory).intStream().boxed())
                .map(networks::get)
                .filter(Objects::nonNull)
                .forEach(visited::add);
        return visited;
    }

    private void publishViews(Collection<StateSynchronizer> visited) {
        for (StateSynchronizer network : visited) {
            network.publishView();
            if (network.hasWork()) {
                active.add(network);
            }
        }
    }

    /** The records are on a majority of the replicas, so a host whose disk fails goes on, like one on an old disk. */
    private void saveRecords() {
        uptimeSavedNanos = writer.clock().getMonotonicNanos();
        try {
            if (cache != null) {
                cache.saveRecords(unsaved);
            }
            unsaved.clear();
            cacheFailure = "";
        } catch (IOException e) {
            if (cacheFailure.isEmpty()) {
                LOGGER.error(
                        "Cannot save the cache, which restores records after a forced recovery: {}", e.getMessage());
            }
            cacheFailure = Objects.toString(e.getMessage(), e.toString());
        }
    }

    private void handleSyncFailure(Throwable failure) {
        String message = describeFailure(failure);
        if (!message.equals(syncFailure)) {
            LOGGER.warn("The sync of the records failed: {}", message);
        }
        syncFailure = message;
        if (RpcException.from(failure).getCode() == RpcException.Code.DENIED) {
            networks.values().forEach(StateSynchronizer::handleAccessDenial);
            publishViews(networks.values());
        } else if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(ForkException.class::isInstance)) {
            // The log was rolled back. The write ids show what the records have lost.
            directory = Directory.createEmpty(writer.federation());
            nextSyncNanos = writer.clock().getMonotonicNanos();
        }
        sentSyncRequests.forEach(request -> request.completeExceptionally(failure));
    }

    /** Fails the changes that are not acknowledged, and waits for the driver's thread. */
    @Override
    public void close() {
        synchronized (tasks) {
            tasks.add(() -> {});
            isClosed = true;
        }
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
