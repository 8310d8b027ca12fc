package org.hopproof.prover.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves records to a {@link StateCache} on another thread, and waits for that. The records are on a majority of the replicas,
 * so a host whose disk fails or hangs goes on, like one on an old disk. One thread may save at a time.
 */
final class CacheWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheWriter.class);

    /** Well below the 25 s after which a host without a sync is stale. */
    private static final int SAVE_TIMEOUT_SECONDS = 10;

    private final StateCache cache;
    private final Map<Integer, byte[]> unsaved = new HashMap<>();
    private @Nullable FutureTask<?> lastSave;
    private volatile @Nullable String failure;

    CacheWriter(StateCache cache) {
        this.cache = cache;
    }

    /** Saves {@code ciphertexts} and those of failed calls, or only the uptime if there are none and {@code isUptimeDue}. */
    void saveRecords(Map<Integer, byte[]> ciphertexts, boolean isUptimeDue) {
        unsaved.putAll(ciphertexts);
        if ((unsaved.isEmpty() && !isUptimeDue && failure == null) || (lastSave != null && !lastSave.isDone())) {
            return;
        }
        Map<Integer, byte[]> batch = Map.copyOf(unsaved);
        lastSave = new FutureTask<>(() -> {
            cache.saveRecords(batch);
            return batch;
        });
        TaskGuard.createThread("cache-writer", lastSave).start();
        try {
            lastSave.get(SAVE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            unsaved.clear();
            failure = null;
        } catch (ExecutionException e) {
            recordFailure(
                    Objects.toString(e.getCause() == null ? null : e.getCause().getMessage(), e.toString()));
        } catch (TimeoutException e) {
            recordFailure("a write of " + StateCache.FILE_NAME + " took over " + SAVE_TIMEOUT_SECONDS + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void recordFailure(String cause) {
        if (failure == null) {
            LOGGER.error("Cannot save the cache, which restores records after a forced recovery: {}", cause);
        }
        failure = cause;
    }

    /** Returns why the cache may lack a record that is in effect, or nothing. Thread-safe. */
    Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }
}
