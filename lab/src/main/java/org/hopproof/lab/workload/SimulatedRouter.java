package org.hopproof.lab.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamListener;
import org.hopproof.gateway.client.StreamSession;
import org.jspecify.annotations.Nullable;

/**
 * One network's router, with a session on each of the network's hosts. It keeps to one host until that fails. Runs on
 * its driver thread.
 */
final class SimulatedRouter {
    final int asn;
    private final List<Endpoint> endpoints = new ArrayList<>(1);
    private int activeIndex;

    /** The router's session on one host. While the host is away the old session stays, and refuses each update. */
    static final class Endpoint {
        final ClientProfile profile;
        final HostConnection connection;
        final StreamListener listener;

        @Nullable
        StreamSession session;

        Endpoint(ClientProfile profile, HostConnection connection, StreamListener listener) {
            this.profile = profile;
            this.connection = connection;
            this.listener = listener;
        }

        boolean isOpen() {
            return session != null && session.isOpen();
        }
    }

    SimulatedRouter(int asn) {
        this.asn = asn;
    }

    /** Adds a host, after those that the router prefers. */
    void addHost(ClientProfile profile, HostConnection connection, StreamListener listener) {
        Endpoint endpoint = new Endpoint(profile, connection, listener);
        endpoints.add(endpoint);
        connection.addEndpoint(endpoint);
        if (endpoints.size() > 1) {
            endpoints.forEach(each -> each.connection.enableStallDetection());
        }
    }

    StreamSession selectSession() {
        if (endpoints.size() > 1 && rankHost(activeIndex) < 2) {
            for (int index = 0; index < endpoints.size(); index++) {
                if (rankHost(index) > rankHost(activeIndex)) {
                    activeIndex = index;
                }
            }
        }
        return requireNonNull(endpoints.get(activeIndex).session);
    }

    /** Returns 2 for a host that reports itself as serving, 1 for another open session, and 0 otherwise. */
    private int rankHost(int index) {
        Endpoint endpoint = endpoints.get(index);
        return !endpoint.isOpen() ? 0 : endpoint.connection.isServing() ? 2 : 1;
    }

    /** Returns whether another host can take an update whose session has ended. */
    boolean canResend() {
        return endpoints.size() > 1 && selectSession().isOpen();
    }

    /** Returns whether the verifier on any of the hosts had asked a question before its session was opened. */
    boolean isWarm() {
        return endpoints.stream().anyMatch(endpoint -> endpoint.session != null && endpoint.session.isWarm());
    }
}
