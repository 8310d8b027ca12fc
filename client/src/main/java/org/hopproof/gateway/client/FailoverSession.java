package org.hopproof.gateway.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.HostConnection.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * One network's requests and watched routes on all of its hosts, with the methods of a {@link StreamSession}. They must be
 * called on the client's event loop.
 */
public final class FailoverSession {
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final FailoverListener listener;
    private final Endpoint firstEndpoint;
    private final FailoverScheduler scheduler;

    /** Null with one host, for which nothing is retained. */
    private final @Nullable Repeater repeater;

    FailoverSession(
            List<ClientProfile> profiles,
            Function<ClientProfile, HostConnection> connections,
            FailoverListener listener,
            FailoverScheduler scheduler) {
        this.listener = listener;
        this.scheduler = scheduler;
        for (ClientProfile profile : profiles) {
            StreamListener hostListener = profiles.size() == 1 ? listener : new HostListener(endpoints.size());
            endpoints.add(connections.apply(profile).addEndpoint(profile, hostListener, this::startScan));
        }
        firstEndpoint = endpoints.get(0);
        repeater = profiles.size() == 1 ? null : new Repeater(endpoints, listener, scheduler);
    }

    private void startScan() {
        if (repeater != null) {
            repeater.startScan();
        }
    }

    /** Returns the {@link StreamSession#whenOpen} of each host's latest session. */
    public List<CompletableFuture<Void>> whenOpen() {
        return endpoints.stream().map(endpoint -> endpoint.session.whenOpen()).toList();
    }

    /** Returns whether the session is open on any host. */
    public boolean isOpen() {
        return endpoints.stream().anyMatch(endpoint -> endpoint.session.isOpen());
    }

    /** Returns whether {@link StreamSession#isWarm} holds on any host. */
    public boolean isWarm() {
        return endpoints.stream().anyMatch(endpoint -> endpoint.session.isWarm());
    }

    public void verify(long tag, Update update, boolean withEvidence) {
        sendUpdate(false, tag, 0, update, withEvidence);
    }

    public void announce(long tag, long routeId, Update update) {
        sendUpdate(true, tag, routeId, update, false);
    }

    private void sendUpdate(boolean isAnnounce, long tag, long routeId, Update update, boolean withEvidence) {
        String problem = UpdateCodec.checkSize(update);
        if (problem == null) {
            byte[] bytes = UpdateCodec.encodeUpdate(update, withEvidence);
            sendEncoded(isAnnounce, tag, routeId, bytes, 0, bytes.length);
            return;
        }
        if (repeater != null) {
            if (isAnnounce) {
                repeater.withdraw(routeId);
            }
            scheduler.ownResults.addResult(listener, tag, Result.refuse(Reason.MALFORMED_PATH, problem));
        } else if (isAnnounce) {
            firstEndpoint.session.announce(tag, routeId, update);
        } else {
            firstEndpoint.session.verify(tag, update, withEvidence);
        }
    }

    public void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int startOffset, int endOffset) {
        if (repeater == null) {
            firstEndpoint.sendEncoded(isAnnounce, tag, routeId, bytes, startOffset, endOffset);
        } else {
            repeater.sendEncoded(isAnnounce, tag, routeId, bytes, startOffset, endOffset);
        }
    }

    public void withdraw(long routeId) {
        if (repeater == null) {
            firstEndpoint.withdraw(routeId);
        } else {
            repeater.withdraw(routeId);
        }
    }

    private final class HostListener implements FailoverListener {
        private final int host;

        HostListener(int host) {
            this.host = host;
        }

        @Override
        public void onResult(long tag, Result result) {
            requireNonNull(repeater).handleResult(host, tag, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            requireNonNull(repeater).handleChange(host, routeId, result);
        }

        @Override
        public void readRoute(long routeId, Update update) {
            listener.readRoute(routeId, update);
        }

        @Override
        public void onSessionLost(String cause) {
            requireNonNull(repeater).handleLoss(host);
        }
    }
}
