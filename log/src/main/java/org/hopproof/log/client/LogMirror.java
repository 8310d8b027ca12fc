package org.hopproof.log.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.rpc.RpcException;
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

    private final LogClient client;
    private final Clock clock;
    private final Thread thread;
    private final List<Consumer<LogView>> listeners = new CopyOnWriteArrayList<>();
    private final BlockingQueue<CompletableFuture<LogView>> requests = new LinkedBlockingQueue<>();
    private final CompletableFuture<LogView> firstSync = new CompletableFuture<>();
    private volatile LogView view;
    private volatile boolean isClosed;
    private volatile boolean isDenied;
    private String lastFailure = "";

    private LogMirror(LogClient client, Clock clock) {
        this.client = client;
        this.clock = clock;
        view = LogView.createUnsynced(Directory.createEmpty(client.getFederation()));
        thread = TaskGuard.createThread("log-mirror", this::runSyncLoop);
    }

    /** Starts syncing. Closing the mirror leaves {@code client} open. */
    public static LogMirror start(LogClient client, Clock clock) {
        LogMirror mirror = new LogMirror(client, clock);
        mirror.thread.start();
        return mirror;
    }

    /** Returns the pause between syncs, which keeps the whole federation near 2,000 syncs per second. */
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

    private void runSyncLoop() {
        List<CompletableFuture<LogView>> batch = new ArrayList<>();
        try {
            while (!isClosed) {
                requests.drainTo(batch);
                syncOnce(batch);
                batch.clear();
                CompletableFuture<LogView> request =
                        requests.poll(getIntervalMillis(view.directory().getHostCount()), TimeUnit.MILLISECONDS);
                if (request != null) {
                    batch.add(request);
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
        Directory known = view.directory();
        long sendNanos = clock.getMonotonicNanos();
        long sendMillis = clock.getWallMillis();
        Directory directory;
        try {
            directory = client.sync(known).get();
        } catch (ExecutionException e) {
            reportFailure(e.getCause() == null ? e : e.getCause(), batch);
            return;
        }
        if (directory.getHeight() <= known.getHeight() && !directory.getHead().equals(known.getHead())) {
            reportFailure(new ForkException(known.getHead(), directory.getHead()), batch);
            return;
        }
        if (!lastFailure.isEmpty()) {
            LOGGER.info("log sync resumed at height {}", directory.getHeight());
            lastFailure = "";
        }
        LogView synced = new LogView(directory, sendNanos, sendMillis);
        view = synced;
        isDenied = false;
        for (Consumer<LogView> listener : listeners) {
            try {
                listener.accept(synced);
            } catch (RuntimeException e) {
                LOGGER.error("a log listener failed", e);
            }
        }
        firstSync.complete(synced);
        batch.forEach(request -> request.complete(synced));
    }

    private void reportFailure(Throwable failure, List<CompletableFuture<LogView>> batch) {
        if (RpcException.from(failure).getCode() == RpcException.Code.DENIED) {
            isDenied = true;
        }
        String message = String.valueOf(failure.getMessage());
        if (!message.equals(lastFailure)) {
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
