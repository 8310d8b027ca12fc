package org.hopproof.leaks.filter;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Asn;
import org.hopproof.net.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file for each network whose filter a watcher has followed, so that a watcher that does not return after the host's
 * restart is noticed. It writes on its own thread, since no filter may wait for the disk. Thread-safe.
 */
final class WatcherMarkers implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WatcherMarkers.class);
    private static final long RETRY_SECONDS = 60;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watcher-markers", true));
    private final Set<Integer> markedAsns = ConcurrentHashMap.newKeySet();
    private final Path dataDirectory;

    WatcherMarkers(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    private Path getFile(int asn) {
        return dataDirectory.resolve("filter-watcher-" + Asn.toLong(asn));
    }

    /** Reads the disk. */
    boolean hasMarker(int asn) {
        return Files.exists(getFile(asn));
    }

    void addMarker(int asn) {
        if (markedAsns.add(asn)) {
            executor.execute(() -> writeMarker(asn));
        }
    }

    private void writeMarker(int asn) {
        try {
            DurableFiles.writeSecret(getFile(asn), new byte[0]);
        } catch (IOException e) {
            LOGGER.warn("cannot write {}, and will try again in {} s: {}", getFile(asn), RETRY_SECONDS, e.toString());
            executor.schedule(() -> writeMarker(asn), RETRY_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
