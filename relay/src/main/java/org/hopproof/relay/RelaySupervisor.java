package org.hopproof.relay;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.client.ForkSupervisor;

/** Runs a {@link RelayDaemon}, and replaces it after a fork of the log. Thread-safe. */
public final class RelaySupervisor extends ForkSupervisor<RelayDaemon> {
    private RelaySupervisor(Starter<RelayDaemon> starter) throws IOException {
        super(starter);
    }

    public static RelaySupervisor start(Starter<RelayDaemon> starter) throws IOException {
        RelaySupervisor supervisor = new RelaySupervisor(starter);
        supervisor.watchMirror();
        return supervisor;
    }

    @Override
    protected CompletableFuture<Void> whenForked(RelayDaemon daemon) {
        return daemon.getMirror().whenForked();
    }

    @Override
    protected void closeDaemon(RelayDaemon daemon, boolean isDrained) {
        if (isDrained) {
            daemon.drainLinks();
        } else {
            daemon.close();
        }
    }
}
