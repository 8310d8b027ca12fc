package org.hopproof.lab.workload;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamListener;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop of a {@link LoadDriver}, with its own connection to each host. Every method runs on that loop. */
final class DriverThread {
    private static final Logger LOG = LoggerFactory.getLogger(DriverThread.class);
    private static final int RECONNECT_INTERVAL_MILLIS = 100;

    final EventLoop eventLoop;
    ChangeInspector changeInspector = ChangeInspector.NONE;
    private final Transport transport;
    private final Duration timeout;
    private final List<HostConnection> connections = new ArrayList<>();
    private final Int2ObjectOpenHashMap<StreamSession> sessions = new Int2ObjectOpenHashMap<>();

    /** A request's tag is its sender's key in the upper half and the update's index in the lower. */
    private final Int2ObjectOpenHashMap<Sender> senders = new Int2ObjectOpenHashMap<>();

    private int nextSenderKey;
    private boolean isClosed;

    DriverThread(Transport transport, EventLoop eventLoop, Duration timeout) {
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.timeout = timeout;
    }

    /** The future completes when each host has opened its sessions or has been found unreachable. */
    CompletableFuture<Void> connectHosts(List<ClientProfile> profiles) {
        Map<Address, List<ClientProfile>> byHost =
                profiles.stream().collect(Collectors.groupingBy(ClientProfile::streamAddress));
        byHost.values().forEach(hostProfiles -> connections.add(new HostConnection(hostProfiles)));
        eventLoop.scheduleWithFixedDelay(
                () -> connections.forEach(HostConnection::reconnectIfClosed),
                RECONNECT_INTERVAL_MILLIS,
                RECONNECT_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        return CompletableFuture.allOf(connections.stream()
                .map(connection -> connection.openSessions().exceptionally(DriverThread::logFailure))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static @Nullable Void logFailure(Throwable failure) {
        Throwable cause = failure.getCause() == null ? failure : failure.getCause();
        LOG.warn("updates will be refused: {}", cause.getMessage());
        return null;
    }

    @Nullable
    StreamSession findSession(int asn) {
        return sessions.get(asn);
    }

    long addSender(Sender sender) {
        senders.put(nextSenderKey, sender);
        return (long) nextSenderKey++ << 32;
    }

    void removeSender(long tagBase) {
        senders.remove((int) (tagBase >>> 32));
    }

    void close() {
        isClosed = true;
        connections.forEach(connection -> connection.client.close());
        IOException failure = new IOException("the load driver was closed during the run");
        senders.values().forEach(sender -> sender.completion.completeExceptionally(failure));
    }

    /** While a host is away its old sessions stay in use, and refuse each update at once. */
    private final class HostConnection {
        private final List<ClientProfile> profiles;
        private StreamClient client;

        HostConnection(List<ClientProfile> profiles) {
            this.profiles = profiles;
            client = createClient();
        }

        private StreamClient createClient() {
            ClientProfile first = profiles.get(0);
            return new StreamClient(transport, eventLoop, first.streamAddress(), first.hostFingerprint(), timeout);
        }

        CompletableFuture<Void> openSessions() {
            CompletableFuture<?>[] opened = new CompletableFuture<?>[profiles.size()];
            for (int index = 0; index < opened.length; index++) {
                ClientProfile profile = profiles.get(index);
                StreamSession session =
                        client.openSession(profile.asn(), profile.credential(), new SessionListener(profile.asn()));
                sessions.put(profile.asn(), session);
                opened[index] = session.whenOpen();
            }
            return CompletableFuture.allOf(opened);
        }

        void reconnectIfClosed() {
            if (client.isClosed() && !isClosed) {
                client = createClient();
                ClientProfile first = profiles.get(0);
                StreamSession probe = client.openSession(first.asn(), first.credential(), (tag, result) -> {});
                probe.whenOpen().thenRun(() -> {
                    probe.close();
                    openSessions();
                });
            }
        }
    }

    private final class SessionListener implements StreamListener {
        private final int asn;

        SessionListener(int asn) {
            this.asn = asn;
        }

        @Override
        public void onResult(long tag, Result result) {
            senders.get((int) (tag >>> 32)).recordResult((int) tag, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            changeInspector.onVerdictChange(asn, routeId, result);
        }

        @Override
        public void onSessionLost(String cause) {
            if (!isClosed) {
                changeInspector.onRoutesLost(asn);
            }
        }
    }
}
