package org.hopproof.gateway.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.hopproof.gateway.client.Repeater.HostState;

/** A {@link FailoverClient}'s connection to one host. After a failure it connects and opens its sessions again. */
final class HostConnection {
    /** Three heartbeats. */
    private static final int MAX_SILENCE_MILLIS = 3 * Frames.HEARTBEAT_INTERVAL_MILLIS;

    /** One network's session on this host. While the host is away the old session stays, and refuses each request. */
    final class Endpoint implements Repeater.Host {
        StreamSession session;
        private final ClientProfile profile;
        private final StreamListener listener;
        private final Runnable stateListener;

        private Endpoint(ClientProfile profile, StreamListener listener, Runnable stateListener) {
            this.profile = profile;
            this.listener = listener;
            this.stateListener = stateListener;
            session = openSession(profile, listener);
        }

        @Override
        public HostState getState() {
            return !session.isOpen() ? HostState.DOWN : isServing() ? HostState.SERVING : HostState.OPEN;
        }

        @Override
        public HostLoad getLoad() {
            return client.getLoad();
        }

        @Override
        public void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int start, int end) {
            session.sendEncoded(isAnnounce, tag, routeId, bytes, start, end);
        }

        @Override
        public void withdraw(long routeId) {
            session.withdraw(routeId);
        }

        private void reopenSession() {
            session = openSession(profile, listener);
            session.whenOpen().thenRun(stateListener);
        }
    }

    private final Supplier<StreamClient> clientFactory;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private StreamClient client;
    private boolean wasServing;

    HostConnection(Supplier<StreamClient> clientFactory) {
        this.clientFactory = clientFactory;
        client = clientFactory.get();
    }

    /** {@code stateListener} runs after a change of the endpoint's state. */
    Endpoint addEndpoint(ClientProfile profile, StreamListener listener, Runnable stateListener) {
        Endpoint endpoint = new Endpoint(profile, listener, stateListener);
        endpoints.add(endpoint);
        return endpoint;
    }

    private StreamSession openSession(ClientProfile profile, StreamListener listener) {
        return client.openSession(profile.asn(), profile.credential(), listener, true);
    }

    private boolean isServing() {
        return client.isServing() && client.getSilenceMillis() <= MAX_SILENCE_MILLIS;
    }

    void checkConnection() {
        if (wasServing != isServing()) {
            wasServing = !wasServing;
            endpoints.forEach(endpoint -> endpoint.stateListener.run());
        }
        if (client.isClosed()) {
            reconnect();
        }
    }

    /** One session goes first, since there may be thousands and the host may stay away. */
    private void reconnect() {
        StreamClient created = clientFactory.get();
        client = created;
        List<Endpoint> closedEndpoints = List.copyOf(endpoints);
        StreamSession probe = openSession(closedEndpoints.get(0).profile, (tag, result) -> {});
        probe.whenOpen().whenComplete((opened, failure) -> {
            if (!created.isClosed()) {
                probe.close();
                closedEndpoints.forEach(Endpoint::reopenSession);
            }
        });
    }

    void close() {
        client.close();
    }
}
