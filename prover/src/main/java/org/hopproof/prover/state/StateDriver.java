package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.Collection;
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
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RegisterClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link StateSynchronizer} of each of a writer's networks against the log and the cache. Thread-safe; no method
 * but {@link #close} blocks.
 *
 * <p>One lock guards the synchronizers and the cache, and two threads take it. The thread of the driver's {@link LogMirror}
 * runs the syncs, each for all networks, and saves the records of one in one transaction. The driver's own thread runs the
 * writes, and the tasks that all other threads queue. Writes are planned on an executor, so a large tree delays no other
 * network. A sync visits only the networks that have changed or have work, and all once a second.
 */
public final class StateDriver implements AutoCloseable {
    /** A change that has had no result for this long cannot take effect after the next acknowledged one. */
    public static final int CHANGE_TIMEOUT_SECONDS = ChangeQueue.TIMEOUT_SECONDS;

    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final long UPTIME_SAVE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** How often a network that has not changed renews its lease, refills its budget and checks its timers. */
    private static final long VISIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a write that awaits its bundle delays the network's other changes. After that it must be planned again. */
    private static final long MAX_BUNDLE_WAIT_MILLIS = 250;

    /** A sync with more changed networks decrypts their records in parallel. */
    private static final int MAX_SERIAL_COUNT = 16;

    /** Keeps a host of many networks from queueing more writes than the log takes before they time out. */
    private static final int MAX_CONCURRENT_WRITE_COUNT = 256;

    /** It is called under the driver's lock, so it must not block for long. */
    public interface Listener {
        /** Precedes the views of one sync. Returns whether every network needs one. */
        default boolean beginViews(Directory directory) {
            return false;
        }

        /**
         * Gets a network's view after each change and every second or sync, before the changes that it shows are
         * acknowledged. Several threads may call it at once, for different networks.
         */
        void applyView(int asn, StateView view);

        /** Follows the views of one sync, and precedes the mirror's. */
        default void finishViews() {}

        /**
         * Completes once the uncommitted {@code state} may be sent. If {@code isRequired}, that needs a relay to have its
         * bundle, and the future fails if none takes it in time.
         */
        default CompletableFuture<?> publishBundle(NetworkState state, boolean isRequired) {
            return CompletableFuture.completedFuture(null);
        }
    }

    private final LocalWriter writer;
    private final RegisterClient client;
    private final LogMirror mirror;
    private final Lock lock = new ReentrantLock(true);
    private final @Nullable CacheWriter cacheWriter;
    private final Listener listener;
    private final Executor planningExecutor;
    private final Map<Integer, StateSynchronizer> networks;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Thread thread = TaskGuard.createThread("state-driver", this::runLoop);

    /** The networks that may have something to write, in the order of their turns. */
    private final Set<StateSynchronizer> active = new LinkedHashSet<>();

    private Directory directory;
    private boolean isSyncRequested;

    /** Whether a sync has begun and has had no response. */
    private boolean isSyncOpen;

    private long uptimeSavedNanos;
    private long visitNanos;
    private int writeCount;

    /** Why the driver only reads, or nothing. */
    private volatile String stopCause = "";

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
            LogClient client,
            @Nullable StateCache cache,
            Listener listener,
            Executor planningExecutor) {
        this.planningExecutor = planningExecutor;
        this.writer = writer;
        this.client = client.getRegisterClient(writer.key().getFingerprint());
        mirror = new LogMirror(client, this.client, new SyncHandler(), writer.clock());
        cacheWriter = cache == null ? null : new CacheWriter(cache);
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
        uptimeSavedNanos = writer.clock().getMonotonicNanos();
        visitNanos = uptimeSavedNanos;
    }

    /** The listener gets a view of each cached record, which is not current, before this returns. */
    public void start() {
        publishViews(networks.values(), true);
        thread.start();
        mirror.start();
    }

    public LogMirror getMirror() {
        return mirror;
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
        return mirror.syncNow();
    }

    /** Fails all present and later changes with {@code cause}, and ends automatic writes. Syncs go on. */
    public void stopWriting(String cause) {
        stopCause = cause;
        queueTask(() -> {});
    }

    /** Returns why the cache lacks a record that is in effect, or nothing. */
    public Optional<String> findCacheFailure() {
        return Optional.ofNullable(cacheWriter).flatMap(CacheWriter::findFailure);
    }

    private boolean queueTask(Runnable task) {
        synchronized (tasks) {
            return !isClosed && tasks.add(task);
        }
    }

    private void runLoop() {
        try {
            for (boolean isActive = true; !isClosed; ) {
                isActive = runTasks(isActive ? tasks.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS) : tasks.take());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        stopCause = "the node is stopping";
        runTasks(null);
        runLocked(() -> saveRecords(Map.of(), true));
    }

    /** Returns whether a network still has work. */
    private boolean runTasks(@Nullable Runnable first) {
        lock.lock();
        try {
            List<Runnable> batch = new ArrayList<>();
            Optional.ofNullable(first).ifPresent(batch::add);
            tasks.drainTo(batch);
            batch.forEach(Runnable::run);
            if (!stopCause.isEmpty()) {
                List.copyOf(active).forEach(network -> network.abandonChanges(stopCause));
                active.clear();
            }
            beginWrites();
            // A sync costs time for each network, so a host with a backlog of writes leaves them to the periodic ones.
            if (!isSyncRequested
                    && writeCount < MAX_CONCURRENT_WRITE_COUNT
                    && active.stream().anyMatch(StateSynchronizer::needsSync)) {
                isSyncRequested = true;
                mirror.syncNow();
            }
            return !active.isEmpty();
        } finally {
            lock.unlock();
        }
    }

    private void runLocked(Runnable task) {
        lock.lock();
        try {
            task.run();
        } finally {
            lock.unlock();
        }
    }

    private void beginWrites() {
        active.removeIf(network -> !network.hasWork());
        List<StateSynchronizer> started = new ArrayList<>();
        for (StateSynchronizer network : active) {
            if (writeCount == MAX_CONCURRENT_WRITE_COUNT) {
                break;
            }
            WriteDraft draft = network.pollDraft();
            if (draft != null) {
                writeCount++;
                started.add(network);
                planningExecutor.execute(() -> {
                    draft.planWrite();
                    queueTask(() -> sendWrite(network, network.finishDraft(draft)));
                });
            }
        }
        started.forEach(active::remove);
        active.addAll(started);
    }

    private void sendWrite(StateSynchronizer network, @Nullable StateWrite write) {
        if (write == null || isClosed) {
            writeCount--;
            return;
        }
        boolean isBundleRequired = write.awaitsBundle();
        CompletableFuture<?> publication = listener.publishBundle(write.getState(), isBundleRequired);
        if (!isBundleRequired) {
            publication.whenComplete((unused, failure) -> submitWrite(network, write));
            return;
        }
        publication
                .thenApply(unused -> true)
                .completeOnTimeout(false, MAX_BUNDLE_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .whenComplete((isStored, failure) -> {
                    if (failure != null) {
                        finishWrite(() -> network.cancelWrite(write, describeFailure(failure)));
                    } else if (isStored) {
                        submitWrite(network, write);
                    } else {
                        finishWrite(() -> network.suspendWrite(write));
                        publication.whenComplete((unused, lateFailure) -> queueTask(() -> network.finishSuspension(
                                write, lateFailure == null ? null : describeFailure(lateFailure))));
                    }
                });
    }

    private void submitWrite(StateSynchronizer network, StateWrite write) {
        client.submit(write.getTransaction())
                .whenComplete((outcome, failure) -> finishWrite(
                        failure == null
                                ? () -> network.handleOutcome(write, outcome)
                                : () -> network.handleFailure(write, describeFailure(failure))));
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

    /** Runs on the mirror's thread. */
    private final class SyncHandler implements LogMirror.Subscriber {
        @Override
        public List<RegisterQuery> beginSync() {
            List<RegisterQuery> queries = new ArrayList<>(networks.size());
            runLocked(() -> {
                if (isSyncOpen) {
                    visitNanos = writer.clock().getMonotonicNanos() - VISIT_INTERVAL_NANOS;
                }
                isSyncOpen = true;
                isSyncRequested = false;
                networks.values().forEach(network -> queries.add(network.beginSync()));
            });
            return queries;
        }

        @Override
        public void applySync(LogView view, Map<Integer, RegisterRead> changes, Runnable publishView) {
            runLocked(() -> {
                if (!isClosed) {
                    isSyncOpen = false;
                    Collection<StateSynchronizer> visited = handleSync(view, changes);
                    publishView.run();
                    deliverResults(visited);
                }
            });
        }

        @Override
        public void handleDenial() {
            runLocked(() -> {
                networks.values().forEach(StateSynchronizer::handleAccessDenial);
                publishViews(networks.values(), false);
                deliverResults(networks.values());
            });
        }
    }

    /** Returns the networks that it has visited. */
    private Collection<StateSynchronizer> handleSync(LogView view, Map<Integer, RegisterRead> changes) {
        boolean needsAll = listener.beginViews(view.directory());
        Collection<StateSynchronizer> visited = needsAll ? networks.values() : selectVisited(view, changes.keySet());
        boolean isParallel = changes.size() > MAX_SERIAL_COUNT || (needsAll && visited.size() > MAX_SERIAL_COUNT);
        directory = view.directory();
        Map<Integer, byte[]> ciphertexts = (isParallel ? visited.parallelStream() : visited.stream())
                .flatMap(network -> Stream.ofNullable(network.handleSync(view, changes.get(network.getAsn())))
                        .map(ciphertext -> Map.entry(network.getAsn(), ciphertext)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        boolean isUptimeDue = view.syncSendMonotonicNanos() - uptimeSavedNanos >= UPTIME_SAVE_INTERVAL_NANOS;
        uptimeSavedNanos = isUptimeDue ? view.syncSendMonotonicNanos() : uptimeSavedNanos;
        saveRecords(ciphertexts, isUptimeDue);
        publishViews(visited, isParallel);
        return visited;
    }

    private Collection<StateSynchronizer> selectVisited(LogView view, Set<Integer> changedAsns) {
        if (view.syncSendMonotonicNanos() - visitNanos >= 0) {
            visitNanos = view.syncSendMonotonicNanos() + VISIT_INTERVAL_NANOS;
            return networks.values();
        }
        Set<StateSynchronizer> visited = new LinkedHashSet<>(active);
        Stream.concat(
                        changedAsns.stream(),
                        view.directory().findChangedAsns(directory).intStream().boxed())
                .map(networks::get)
                .filter(Objects::nonNull)
                .forEach(visited::add);
        return visited;
    }

    private void publishViews(Collection<StateSynchronizer> visited, boolean isParallel) {
        (isParallel ? visited.parallelStream() : visited.stream()).forEach(StateSynchronizer::publishView);
        listener.finishViews();
    }

    private void deliverResults(Collection<StateSynchronizer> visited) {
        for (StateSynchronizer network : visited) {
            network.deliverResults();
            if (network.hasWork()) {
                active.add(network);
            }
        }
        if (!active.isEmpty()) {
            queueTask(() -> {});
        }
    }

    private void saveRecords(Map<Integer, byte[]> ciphertexts, boolean isUptimeDue) {
        if (cacheWriter != null) {
            cacheWriter.saveRecords(ciphertexts, isUptimeDue);
        }
    }

    /** Fails the changes that are not acknowledged, closes the mirror, and waits for the driver's thread. */
    @Override
    public void close() {
        mirror.close();
        synchronized (tasks) {
            isClosed = true;
            tasks.add(() -> {});
        }
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
