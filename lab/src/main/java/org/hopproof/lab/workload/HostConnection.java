package org.hopproof.lab.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.lab.workload.SimulatedRouter.Endpoint;

/** A driver thread's connection to one host, which it opens again after a failure. Runs on that thread. */
final class HostConnection {
    /** Three heartbeats. Routers that have a standby leave a host that has been silent for longer. */
    private static final int STALL_MILLIS = 600;

    private final Supplier<StreamClient> clientFactory;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private StreamClient client;
    private boolean detectsStalls;

    HostConnection(Supplier<StreamClient> clientFactory) {
        this.clientFactory = clientFactory;
        client = clientFactory.get();
    }

    void addEndpoint(Endpoint endpoint) {
        endpoints.add(endpoint);
    }

    void enableStallDetection() {
        detectsStalls = true;
    }

    boolean isServing() {
        return client.isServing();
    }

    CompletableFuture<Void> openSessions() {
        CompletableFuture<?>[] opened = new CompletableFuture<?>[endpoints.size()];
        for (int index = 0; index < opened.length; index++) {
            Endpoint endpoint = endpoints.get(index);
            StreamSession session =
                    client.openSession(endpoint.profile.asn(), endpoint.profile.credential(), endpoint.listener);
            endpoint.session = session;
            opened[index] = session.whenOpen();
        }
        return CompletableFuture.allOf(opened);
    }

    /** Closing a stalled connection refuses its pending updates, which their routers then send to a standby. */
    void checkConnection() {
        Endpoint first = endpoints.get(0);
        if (detectsStalls && first.isOpen() && client.getSilenceMillis() > STALL_MILLIS) {
            client.close();
        }
        if (client.isClosed()) {
            client = clientFactory.get();
            StreamSession probe =
                    client.openSession(first.profile.asn(), first.profile.credential(), (tag, result) -> {});
            probe.whenOpen().thenRun(() -> {
                probe.close();
                openSessions();
            });
        }
    }

    void close() {
        client.close();
    }
}
