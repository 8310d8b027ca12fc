package org.hopproof.leaks;

import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves incidents on a thread of its own, with one write in flight, so that the tracker's thread never waits for the disk. The
 * queue has each incident once, and so is bounded however long a write takes. Confined to the tracker's thread, except for
 * {@link #getFailure}.
 */
final class IncidentWriter {
    /** The longest wait of {@link #runAfterSave}. A write that takes longer is reported. */
    static final int SAVE_TIMEOUT_SECONDS = 5;

    static final int CLOSE_TIMEOUT_SECONDS = 30;

    private static final Logger LOG = LoggerFactory.getLogger(IncidentWriter.class);
    private static final int MAX_BATCH_SIZE = 1000;
    private static final long CLOSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** @param error completes with the cause of a failure, or with nothing */
    private record Write(
            List<Incident> incidents,
            LongArrayList deletedIds,
            long firstPosition,
            long startNanos,
            CompletableFuture<Optional<String>> error) {}

    private record Waiter(long position, long startNanos, Runnable task) {}

    private final @Nullable IncidentStore store;
    private final Clock clock;
    private final Executor trackerExecutor;
    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("incident-writer", true));

    /** The incidents to save, with ascending positions. */
    private final Object2LongLinkedOpenHashMap<Incident> queue = new Object2LongLinkedOpenHashMap<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private LongArrayList deletedIds = new LongArrayList();
    private List<Path> deletedFiles = new ArrayList<>();
    private @Nullable Write currentWrite;
    private long endPosition;

    /** No incident with a higher id has a row, except for those of {@link #currentWrite}. */
    private long maxSavedId;

    private volatile @Nullable String failure;

    /** Without a {@code store} it only deletes files. */
    IncidentWriter(@Nullable IncidentStore store, long maxSavedId, Clock clock, Executor trackerExecutor) {
        this.store = store;
        this.maxSavedId = maxSavedId;
        this.clock = clock;
        this.trackerExecutor = trackerExecutor;
    }

    /** Also repeats a failed write. Returns the position for {@link #runAfterSave}. */
    long saveIncidents(Collection<Incident> incidents) {
        if (store != null) {
            incidents.forEach(this::enqueueIncident);
        }
        startWrite();
        return endPosition;
    }

    private void enqueueIncident(Incident incident) {
        if (!incident.isEvicted && !queue.containsKey(incident)) {
            queue.put(incident, endPosition++);
        }
    }

    /** The next write deletes the row of an evicted {@code incident}. */
    void deleteIncident(Incident incident) {
        queue.removeLong(incident);
        if (incident.id <= maxSavedId
                || (currentWrite != null && currentWrite.incidents().contains(incident))) {
            deletedIds.add(incident.id);
        }
    }

    void deleteFile(Path file) {
        deletedFiles.add(file);
    }

    /**
     * Runs {@code task} once the incidents before {@code position} are saved, the disk has failed or the timeout has passed. Tasks
     * with ascending positions keep their order.
     */
    void runAfterSave(long position, Runnable task) {
        waiters.add(new Waiter(position, clock.getMonotonicNanos(), task));
        pollWrite();
    }

    /** Applies the result or the timeout of the write in flight, and runs the tasks that are due. */
    void pollWrite() {
        Write write = currentWrite;
        if (write != null && write.error().isDone()) {
            finishWrite(write);
        } else if (write != null && hasElapsed(write.startNanos(), SAVE_TIMEOUT_SECONDS)) {
            setFailure("a write of " + IncidentStore.FILE_NAME + " has taken over " + SAVE_TIMEOUT_SECONDS + " s");
        }
        long savedPosition = currentWrite != null ? currentWrite.firstPosition() : getFirstPosition();
        List<Runnable> dueTasks = new ArrayList<>();
        waiters.removeIf(waiter -> (failure != null
                        || waiter.position() <= savedPosition
                        || hasElapsed(waiter.startNanos(), SAVE_TIMEOUT_SECONDS))
                && dueTasks.add(waiter.task()));
        dueTasks.forEach(task -> TaskGuard.guardTask(task).run());
    }

    private boolean hasElapsed(long startNanos, int seconds) {
        return clock.getMonotonicNanos() - startNanos >= TimeUnit.SECONDS.toNanos(seconds);
    }

    private long getFirstPosition() {
        return queue.isEmpty() ? endPosition : queue.getLong(queue.firstKey());
    }

    private void startWrite() {
        if (currentWrite != null || (queue.isEmpty() && deletedIds.isEmpty() && deletedFiles.isEmpty())) {
            return;
        }
        long firstPosition = getFirstPosition();
        List<Incident> incidents = queue.keySet().stream().limit(MAX_BATCH_SIZE).toList();
        List<Supplier<IncidentStore.Entry>> entries =
                incidents.stream().map(Incident::createSnapshot).toList();
        incidents.forEach(queue::removeLong);
        LongArrayList ids = deletedIds;
        List<Path> files = deletedFiles;
        deletedIds = new LongArrayList();
        deletedFiles = new ArrayList<>();
        CompletableFuture<Optional<String>> error =
                CompletableFuture.supplyAsync(() -> applyChanges(entries, ids, files), executor);
        currentWrite = new Write(incidents, ids, firstPosition, clock.getMonotonicNanos(), error);
        error.thenRunAsync(TaskGuard.guardTask(this::pollWrite), trackerExecutor);
    }

    /** Runs on the writer's thread. */
    private Optional<String> applyChanges(
            List<Supplier<IncidentStore.Entry>> entries, List<Long> ids, List<Path> files) {
        for (Path file : files) {
            try {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}: {}", file, e.toString());
            }
        }
        try {
            if (store != null) {
                store.applyChanges(entries, ids);
            }
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of(e instanceof IOException && e.getMessage() != null ? e.getMessage() : e.toString());
        }
    }

    private void finishWrite(Write write) {
        currentWrite = null;
        Optional<String> error = write.error().join();
        if (error.isPresent()) {
            write.incidents().forEach(this::enqueueIncident);
            write.deletedIds().longStream().filter(id -> id <= maxSavedId).forEach(deletedIds::add);
            setFailure(error.get());
        } else {
            write.incidents().forEach(incident -> maxSavedId = Math.max(maxSavedId, incident.id));
            failure = null;
            startWrite();
        }
    }

    private void setFailure(String cause) {
        if (failure == null) {
            LOG.error("Incidents are not being saved: {}", cause);
        }
        failure = cause;
    }

    /** Returns why the last write has failed or not ended, or null. Thread-safe. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Waits for the queued writes, unless one fails or takes {@link #CLOSE_TIMEOUT_SECONDS}, and runs the waiting tasks. */
    void close() {
        startWrite();
        while (currentWrite != null && !hasElapsed(currentWrite.startNanos(), CLOSE_TIMEOUT_SECONDS)) {
            LockSupport.parkNanos(CLOSE_POLL_NANOS);
            pollWrite();
        }
        pollWrite();
        // The store is closed after a write that is still in flight.
        CompletableFuture<Void> closing = CompletableFuture.runAsync(() -> closeStore(store), executor);
        executor.shutdown();
        if (currentWrite == null) {
            closing.completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
    }

    static void closeStore(@Nullable IncidentStore store) {
        try {
            if (store != null) {
                store.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close the history of incidents", e);
        }
    }
}
