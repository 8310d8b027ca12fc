package org.hopproof.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.net.TaskGuard;
import org.hopproof.verifier.SavedLinks;

/**
 * Restores a host's verified links after its first sync, and saves them periodically and when it is closed. Nothing is
 * saved before that, which would replace the file with less. Thread-safe.
 */
final class CacheSaver implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMinutes(10);

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cache-saver", true));
    private final LogMirror mirror;
    private final SavedLinks links;
    private final CompletableFuture<Void> restored;
    private boolean isRestored;
    private boolean isClosed;

    @SuppressWarnings("FutureReturnValueIgnored")
    CacheSaver(LogMirror mirror, SavedLinks links) {
        this.mirror = mirror;
        this.links = links;
        restored = mirror.whenSynced().thenRunAsync(TaskGuard.guardTask(this::restoreCaches), executor);
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::saveCaches), INTERVAL.toSeconds(), INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    /** Completes once the links are restored, and at once while the log is unreachable. */
    CompletableFuture<Void> whenRestored() {
        return mirror.getView().directory().getHeight() > 0 ? restored.copy() : CompletableFuture.completedFuture(null);
    }

    private synchronized void restoreCaches() {
        if (!isClosed) {
            links.restoreLinks();
            isRestored = true;
        }
    }

    private synchronized void saveCaches() {
        if (isRestored && !isClosed) {
            links.saveLinks();
        }
    }

    @Override
    public synchronized void close() {
        executor.shutdown();
        saveCaches();
        isClosed = true;
    }
}
