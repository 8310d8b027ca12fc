package org.hopproof.lab.workload;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamListener;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop of a {@link LoadDriver}, with its own connection to each host. Its routers are fixed once connected; all else runs on that loop. */
final class DriverThread {
    private static final Logger LOG = LoggerFactory.getLogger(DriverThread.class);
    private static final int CHECK_INTERVAL_MILLIS = 100;

    final EventLoop eventLoop;
    final long sendIntervalNanos;
    ChangeInspector changeInspector = ChangeInspector.NONE;
    private final Transport transport;
    private final Duration timeout;
    private final Map<Address, HostConnection> connections = new HashMap<>();
    private final List<SimulatedRouter> routers = new ArrayList<>();

    /** A request's tag is its sender's key in the upper half and the update's index in the lower. */
    private final Int2ObjectOpenHashMap<Sender> senders = new Int2ObjectOpenHashMap<>();

    private int nextSenderKey;
    private boolean isClosed;

    DriverThread(Transport transport, EventLoop eventLoop, Duration timeout, Duration sendInterval) {
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.timeout = timeout;
        sendIntervalNanos = sendInterval.toNanos();
    }

    /**
     * Creates one router for each element of {@code profilesBySlot}. The future completes when each host has opened its
     * sessions or has been found unreachable.
     */
    CompletableFuture<Void> connectHosts(List<List<ClientProfile>> profilesBySlot) {
        for (List<ClientProfile> profiles : profilesBySlot) {
            SimulatedRouter router = new SimulatedRouter(profiles.get(0).asn());
            Listener listener = new Listener(router.asn, routers.size());
            routers.add(router);
            profiles.forEach(profile -> router.addHost(profile, getConnection(profile), listener));
        }
        eventLoop.scheduleWithFixedDelay(
                this::checkConnections, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return CompletableFuture.allOf(connections.values().stream()
                .map(connection -> connection.openSessions().exceptionally(DriverThread::logFailure))
                .toArray(CompletableFuture<?>[]::new));
    }

    private HostConnection getConnection(ClientProfile profile) {
        return connections.computeIfAbsent(
                profile.streamAddress(),
                address -> new HostConnection(
                        () -> new StreamClient(transport, eventLoop, address, profile.hostFingerprint(), timeout)));
    }

    private void checkConnections() {
        if (!isClosed) {
            connections.values().forEach(HostConnection::checkConnection);
        }
    }

    private static @Nullable Void logFailure(Throwable failure) {
        Throwable cause = failure.getCause() == null ? failure : failure.getCause();
        LOG.warn("a host has no session: {}", cause.getMessage());
        return null;
    }

    int getRouterCount() {
        return routers.size();
    }

    SimulatedRouter getRouter(int slot) {
        return routers.get(slot);
    }

    boolean isConnected() {
        return routers.stream().allMatch(router -> router.selectSession().isOpen());
    }

    int[] findWarmVerifiers() {
        return routers.stream()
                .filter(SimulatedRouter::isWarm)
                .mapToInt(router -> router.asn)
                .toArray();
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
        connections.values().forEach(HostConnection::close);
        IOException failure = new IOException("the load driver was closed during the run");
        senders.values().forEach(sender -> sender.completion.completeExceptionally(failure));
    }

    private final class Listener implements StreamListener {
        private final int asn;
        private final int routerSlot;

        Listener(int asn, int routerSlot) {
            this.routerSlot = routerSlot;
            this.asn = asn;
        }

        @Override
        public void onResult(long tag, Result result) {
            senders.get((int) (tag >>> 32)).onResult(routerSlot, (int) tag, result);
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
