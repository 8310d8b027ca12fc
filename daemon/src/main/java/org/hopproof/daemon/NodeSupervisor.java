package org.hopproof.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.hopproof.net.TaskGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link NodeDaemon}, and replaces it when the log has dropped blocks that its mirror has, as in a forced recovery.
 * Answers, routes and sessions all refer to directory indexes and epochs that the log may now assign again, so the new
 * daemon inherits nothing but the files. Thread-safe.
 */
public final class NodeSupervisor implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);

    /** Starts a daemon from its files. */
    @FunctionalInterface
    public interface Starter {
        NodeDaemon startDaemon() throws IOException;
    }

    private final Starter starter;
    private volatile NodeDaemon daemon;
    private boolean isClosed;

    private NodeSupervisor(Starter starter, NodeDaemon daemon) {
        this.starter = starter;
        this.daemon = daemon;
    }

    public static NodeSupervisor start(Starter starter) throws IOException {
        NodeSupervisor supervisor = new NodeSupervisor(starter, starter.startDaemon());
        supervisor.watchMirror();
        return supervisor;
    }

    /** Returns the present daemon, which is closed during a restart. */
    public NodeDaemon getDaemon() {
        return daemon;
    }

    private void watchMirror() {
        daemon.getHost()
                .getMirror()
                .whenForked()
                .thenRun(TaskGuard.createThread("restart", this::restartDaemon)::start);
    }

    /** A failure to start is fatal for the process, like that of any guarded thread. */
    private synchronized void restartDaemon() {
        if (isClosed) {
            return;
        }
        LOG.error("the log has lost blocks that this node has seen, as after a forced recovery; the node restarts");
        daemon.close();
        try {
            daemon = starter.startDaemon();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watchMirror();
    }

    /** See {@link NodeDaemon#drainAndClose}. */
    public synchronized void drainAndClose() {
        isClosed = true;
        daemon.drainAndClose();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        daemon.close();
    }
}
