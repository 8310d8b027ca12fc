package org.hopproof.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.MirrorFile;
import org.hopproof.net.TaskGuard;
import org.hopproof.verifier.SavedLinks;

/**
 * Restores a host's verified links after its first sync, and saves them and its mirror periodically and when it is closed. Nothing is
 * saved before that, which would replace the file with less. Thread-safe.
 */
final class CacheSaver implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMinutes(10);

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cache-saver", true));
    private final LogMirror mirror;
    private final MirrorFile mirrorFile;
    private final SavedLinks links;
    private final CompletableFuture<Void> restored;
    private boolean isRestored;
    private boolean isClosed;

    @SuppressWarnings("FutureReturnValueIgnored")
    CacheSaver(LogMirror mirror, MirrorFile mirrorFile, SavedLinks links) {
        this.mirror = mirror;
        this.mirrorFile = mirrorFile;
        this.links = links;
        restored = mirror.whenSynced().thenRunAsync(TaskGuard.guardTask(this::restoreCaches), executor);
        executor.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::saveCaches), INTERVAL.toSeconds(), INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    /**
     * Refreshes the links once they are restored; call it when the relays are connected. The result completes then, and at
     * once while the log is unreachable.
     */
    CompletableFuture<Void> refreshLinks() {
        CompletableFuture<Void> started = restored.thenRun(links::refreshLinks);
        return mirror.getView().directory().getHeight() > 0 ? started : CompletableFuture.completedFuture(null);
    }

    private synchronized void restoreCaches() {
        if (!isClosed) {
            links.restoreLinks();
            isRestored = true;
        }
    }

    synchronized void saveCaches() {
        if (isRestored && !isClosed) {
            mirrorFile.saveDirectory(mirror.getView().directory());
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
