package org.hopproof.log.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.hopproof.net.TaskGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a daemon, and replaces it when the log has dropped blocks that its mirror has, as in a forced recovery. Answers,
 * bundles, routes and sessions all refer to directory indexes and epochs that the log may now assign again, so the new
 * daemon inherits nothing but the files. Thread-safe.
 */
public abstract class ForkSupervisor<D> implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkSupervisor.class);

    /** Starts a daemon from its files. */
    @FunctionalInterface
    public interface Starter<D> {
        D startDaemon() throws IOException;
    }

    private final Starter<D> starter;
    private volatile D daemon;
    private boolean isClosed;

    /** Starts the first daemon. Call {@link #watchMirror} next. */
    protected ForkSupervisor(Starter<D> starter) throws IOException {
        this.starter = starter;
        daemon = starter.startDaemon();
    }

    /** Returns {@link LogMirror#whenForked} of the daemon's mirror. */
    protected abstract CompletableFuture<Void> whenForked(D running);

    protected abstract void closeDaemon(D running, boolean isDrained);

    /** Returns the present daemon, which is closed during a restart. */
    public final D getDaemon() {
        return daemon;
    }

    protected final void watchMirror() {
        whenForked(daemon).thenRun(TaskGuard.createThread("restart", this::restartDaemon)::start);
    }

    /** A failure to start is fatal for the process, like that of any guarded thread. */
    private synchronized void restartDaemon() {
        if (isClosed) {
            return;
        }
        LOGGER.error(
                "the log has lost blocks that this daemon has seen, as after a forced recovery; the daemon restarts");
        closeDaemon(daemon, false);
        try {
            daemon = starter.startDaemon();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watchMirror();
    }

    /** Lets the work in flight complete. The process may then end. */
    public final synchronized void drainAndClose() {
        isClosed = true;
        closeDaemon(daemon, true);
    }

    @Override
    public final synchronized void close() {
        isClosed = true;
        closeDaemon(daemon, false);
    }
}
