package org.hopproof.log.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's copy of the directory, kept current by periodic linearizable syncs on its own thread. It never moves to a
 * lower height or to another hash at the same height; if the log does, the view ages until it is unusable. Thread-safe.
 */
public final class LogMirror implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogMirror.class);
    private static final long MIN_INTERVAL_MILLIS = 200;
    private static final long MAX_INTERVAL_MILLIS = 5000;
    private static final long SYNCS_PER_SECOND = 2000;

    /** A requested sync waits this long for a poll, which a silent relay can delay by seconds. An abandoned sync costs the subscriber work. */
    private static final long POLL_WAIT_MILLIS = 250;

    /** Reads registers in the mirror's syncs. The mirror's thread calls it, and waits for it. */
    public interface Subscriber {
        /** Returns the queries of the next sync. A sync that fails or is abandoned has no further call, unless it is denied. */
        List<RegisterQuery> beginSync();

        /** Takes the response. The mirror shows {@code view} once this method has run {@code publishView}. */
        void applySync(LogView view, Map<Integer, RegisterRead> changes, Runnable publishView);

        /** Takes the log's refusal of this host. */
        void handleDenial();
    }

    private final LogClient client;
    private final @Nullable RegisterClient registerClient;
    private final @Nullable Subscriber subscriber;
    private final Clock clock;
    private final Thread thread;
    private final List<Consumer<LogView>> listeners = new CopyOnWriteArrayList<>();
    private final BlockingQueue<CompletableFuture<LogView>> requests = new LinkedBlockingQueue<>();
    private final CompletableFuture<LogView> firstSync = new CompletableFuture<>();
    private final CompletableFuture<Void> forked = new CompletableFuture<>();

    private volatile LogView view;
    private volatile boolean isClosed;
    private volatile boolean isDenied;
    private String lastFailure = "";
    private @Nullable Directory savedDirectory;
    private CompletableFuture<?> lastPoll = CompletableFuture.completedFuture(null);

    /** The syncs since the last successful one that have shown another history. */
    private int forkCount;

    /** Creates a mirror that syncs after {@link #start()}. {@code registerClient} and {@code subscriber} go together. */
    public LogMirror(
            LogClient client, @Nullable RegisterClient registerClient, @Nullable Subscriber subscriber, Clock clock) {
        this.client = client;
        this.registerClient = registerClient;
        this.subscriber = subscriber;
        this.clock = clock;
        view = LogView.createUnsynced(Directory.createEmpty(client.getFederation()));
        thread = TaskGuard.createThread("log-mirror", this::runSyncLoop);
    }

    /** Starts syncing. Closing the mirror leaves {@code client} open. */
    public static LogMirror start(LogClient client, Clock clock) {
        LogMirror mirror = new LogMirror(client, null, null, clock);
        mirror.start();
        return mirror;
    }

    /** Precedes {@link #start()}. No view shows {@code directory} before a sync has confirmed it as an ancestor of the log. */
    public void resumeFrom(@Nullable Directory directory) {
        savedDirectory = directory;
    }

    public void start() {
        thread.start();
    }

    /**
     * Completes on the mirror's thread once the log has dropped blocks that this mirror has, as in a forced recovery. Its
     * owner must then discard the mirror and all that it has derived from it. A client leaves a replica that shows another
     * history, so this takes as many such responses in a row as there are replicas.
     */
    public CompletableFuture<Void> whenForked() {
        return forked.copy();
    }

    /** Returns the time between periodic syncs, which keeps the whole federation near 2,000 syncs per second. */
    public static long getIntervalMillis(int hostCount) {
        return Math.max(MIN_INTERVAL_MILLIS, Math.min(MAX_INTERVAL_MILLIS, hostCount * 1000L / SYNCS_PER_SECOND));
    }

    public LogClient getClient() {
        return client;
    }

    /** Returns the newest view: one volatile read. Before the first sync it is empty and not usable. */
    public LogView getView() {
        return view;
    }

    /** Returns whether the log has refused this host since the last sync: it then speaks for no member. */
    public boolean isDenied() {
        return isDenied;
    }

    /**
     * Calls {@code listener} on the mirror's thread after each later successful sync, in order, before the futures of
     * that sync complete. The directory is the same object as before if nothing changed. It must not block.
     */
    public void addListener(Consumer<LogView> listener) {
        listeners.add(listener);
    }

    public void removeListener(Consumer<LogView> listener) {
        listeners.remove(listener);
    }

    /** Returns a future for the first successful sync. It fails only if the mirror is closed. */
    public CompletableFuture<LogView> whenSynced() {
        return firstSync.copy();
    }

    /**
     * Returns the view of a sync that is sent after this call, or fails with an {@link IOException} if that sync does.
     * Concurrent calls share one sync. The future completes on the mirror's thread.
     */
    public CompletableFuture<LogView> syncNow() {
        CompletableFuture<LogView> request = new CompletableFuture<>();
        requests.add(request);
        if (isClosed) {
            request.completeExceptionally(createClosedFailure());
        }
        return request;
    }

    /** Relays carry the periodic syncs, so requested ones neither move nor replace those: that would date a write. */
    private void runSyncLoop() {
        List<CompletableFuture<LogView>> batch = new ArrayList<>();
        try {
            for (long pollNanos = System.nanoTime(); !isClosed; ) {
                long intervalNanos = TimeUnit.MILLISECONDS.toNanos(
                        getIntervalMillis(view.directory().getHostCount()));
                if (System.nanoTime() - pollNanos >= 0) {
                    if (lastPoll.isDone()) {
                        syncOnce(List.of());
                    }
                    pollNanos += ((System.nanoTime() - pollNanos) / intervalNanos + 1) * intervalNanos;
                }
                CompletableFuture<LogView> request = requests.poll(pollNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (request != null) {
                    batch.add(request);
                    requests.drainTo(batch);
                    syncOnce(batch);
                    batch.clear();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            isClosed = true;
            requests.drainTo(batch);
            batch.add(firstSync);
            batch.forEach(request -> request.completeExceptionally(createClosedFailure()));
        }
    }

    private void syncOnce(List<CompletableFuture<LogView>> batch) throws InterruptedException {
        Directory known = savedDirectory != null ? savedDirectory : view.directory();
        long sendNanos = clock.getMonotonicNanos();
        long sendMillis = clock.getWallMillis();
        RegisterSync sync;
        try {
            CompletableFuture<RegisterSync> response = sendSync(known, batch.isEmpty());
            if (batch.isEmpty() && !awaitPoll(response)) {
                return;
            }
            sync = response.get();
        } catch (ExecutionException e) {
            handleFailure(e.getCause() == null ? e : e.getCause(), batch);
            return;
        }
        Directory directory = sync.directory();
        if (directory.getHeight() <= known.getHeight() && !directory.getHead().equals(known.getHead())) {
            handleFailure(new ForkException(known.getHead(), directory.getHead()), batch);
            return;
        }
        if (!lastFailure.isEmpty()) {
            LOGGER.info("log sync resumed at height {}", directory.getHeight());
            lastFailure = "";
        }
        LogView synced = new LogView(directory, sendNanos, sendMillis);
        forkCount = 0;
        savedDirectory = null;
        if (subscriber == null) {
            publishView(synced);
        } else {
            subscriber.applySync(synced, sync.changes(), () -> publishView(synced));
        }
        firstSync.complete(synced);
        batch.forEach(request -> request.complete(synced));
    }

    /** Returns false to abandon the poll for a requested sync. Without a usable view it may be fetching a snapshot, and continues. */
    private boolean awaitPoll(CompletableFuture<?> response) throws InterruptedException, ExecutionException {
        lastPoll = response;
        while (true) {
            try {
                response.get(POLL_WAIT_MILLIS, TimeUnit.MILLISECONDS);
                return true;
            } catch (TimeoutException e) {
                if (!requests.isEmpty() && view.isUsable(clock)) {
                    return false;
                }
            }
        }
    }

    /** Nothing was derived from a saved directory, so one that the log has lost is only dropped. */
    private void handleFailure(Throwable failure, List<CompletableFuture<LogView>> batch) throws InterruptedException {
        if (savedDirectory != null && failure instanceof ForkException) {
            LOGGER.warn("discarding the saved directory: {}", failure.getMessage());
            savedDirectory = null;
            syncOnce(batch);
        } else {
            reportFailure(failure, batch);
        }
    }

    private CompletableFuture<RegisterSync> sendSync(Directory known, boolean isPeriodic) {
        if (registerClient == null || subscriber == null) {
            return (isPeriodic ? client.poll(known) : client.sync(known))
                    .thenApply(directory -> new RegisterSync(directory, Map.of()));
        }
        List<RegisterQuery> queries = subscriber.beginSync();
        return isPeriodic ? registerClient.poll(known, queries) : registerClient.sync(known, queries);
    }

    private void publishView(LogView synced) {
        view = synced;
        isDenied = false;
        for (Consumer<LogView> listener : listeners) {
            try {
                listener.accept(synced);
            } catch (RuntimeException e) {
                LOGGER.error("a log listener failed", e);
            }
        }
    }

    private void reportFailure(Throwable failure, List<CompletableFuture<LogView>> batch) {
        if (RpcException.from(failure).getCode() == RpcException.Code.DENIED) {
            isDenied = true;
            if (subscriber != null) {
                subscriber.handleDenial();
            }
        } else if (failure instanceof ForkException
                && ++forkCount >= client.getFederation().replicas().size()) {
            forked.complete(null);
        }
        String message = String.valueOf(failure.getMessage());
        if (!message.equals(lastFailure) && !isClosed) {
            LOGGER.warn("log sync failed: {}", message);
            lastFailure = message;
        }
        batch.forEach(request -> request.completeExceptionally(failure));
    }

    private static IOException createClosedFailure() {
        return new IOException("the log mirror is closed");
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }
}
