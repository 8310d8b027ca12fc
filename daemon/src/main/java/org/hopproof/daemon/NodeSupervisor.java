package org.hopproof.daemon;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.client.ForkSupervisor;

/** Runs a {@link NodeDaemon}, and replaces it after a fork of the log. Thread-safe. */
public final class NodeSupervisor extends ForkSupervisor<NodeDaemon> {
    private NodeSupervisor(Starter<NodeDaemon> starter) throws IOException {
        super(starter);
    }

    public static NodeSupervisor start(Starter<NodeDaemon> starter) throws IOException {
        NodeSupervisor supervisor = new NodeSupervisor(starter);
        supervisor.watchMirror();
        return supervisor;
    }

    @Override
    protected CompletableFuture<Void> whenForked(NodeDaemon daemon) {
        return daemon.getHost().getMirror().whenForked();
    }

    @Override
    protected void closeDaemon(NodeDaemon daemon, boolean isDrained) {
        if (isDrained) {
            daemon.drainAndClose();
        } else {
            daemon.close();
        }
    }
}
