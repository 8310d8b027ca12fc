package org.hopproof.lab.workload;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.FailoverClient;
import org.hopproof.gateway.client.FailoverListener;
import org.hopproof.gateway.client.FailoverSession;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop of a {@link LoadDriver}, with its own {@link FailoverClient}. Its routers are fixed once connected; all else runs on that loop. */
final class DriverThread {
    private static final Logger LOG = LoggerFactory.getLogger(DriverThread.class);

    final EventLoop eventLoop;
    final long sendIntervalNanos;
    final FailoverClient client;
    ChangeInspector changeInspector = ChangeInspector.NONE;
    private final List<Router> routers = new ArrayList<>();
    private final Set<String> loggedFailures = new TreeSet<>();

    /** A request's tag is its sender's key in the upper half and the update's index in the lower. */
    private final Int2ObjectOpenHashMap<Sender> senders = new Int2ObjectOpenHashMap<>();

    private int nextSenderKey;
    private boolean isClosed;

    DriverThread(Transport transport, EventLoop eventLoop, Duration timeout, Duration sendInterval) {
        this.eventLoop = eventLoop;
        sendIntervalNanos = sendInterval.toNanos();
        client = CompletableFuture.supplyAsync(() -> new FailoverClient(transport, eventLoop, timeout), eventLoop)
                .join();
    }

    /**
     * Creates one router for each element of {@code profilesBySlot}. The future completes when each host has opened its
     * sessions or has been found unreachable.
     */
    CompletableFuture<Void> connectHosts(List<List<ClientProfile>> profilesBySlot) {
        profilesBySlot.forEach(profiles -> routers.add(new Router(profiles, routers.size())));
        return CompletableFuture.allOf(routers.stream()
                .flatMap(router -> router.session.whenOpen().stream())
                .map(opened -> opened.exceptionally(this::logFailure))
                .toArray(CompletableFuture<?>[]::new));
    }

    private @Nullable Void logFailure(Throwable failure) {
        if (loggedFailures.add(String.valueOf(failure.getMessage()))) {
            LOG.warn("a host has no session: {}", failure.getMessage());
        }
        return null;
    }

    int getRouterCount() {
        return routers.size();
    }

    Router getRouter(int slot) {
        return routers.get(slot);
    }

    boolean isConnected() {
        return routers.stream().allMatch(router -> router.session.isOpen());
    }

    int[] findWarmVerifiers() {
        return routers.stream()
                .filter(router -> router.session.isWarm())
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
        client.close();
        IOException failure = new IOException("the load driver was closed during the run");
        senders.values().forEach(sender -> sender.completion.completeExceptionally(failure));
    }

    /** One network's router. */
    final class Router implements FailoverListener {
        final int asn;
        final FailoverSession session;
        final RouteTable table;
        private final int slot;

        private Router(List<ClientProfile> profiles, int slot) {
            this.slot = slot;
            asn = profiles.get(0).asn();
            // Only a standby takes over routes that have replaced others.
            table = new RouteTable(profiles.size() > 1);
            session = client.openSession(profiles, this);
        }

        @Override
        public void readRoute(long routeId, Update update) {
            table.readRoute(routeId, update);
        }

        @Override
        public void onResult(long tag, Result result) {
            senders.get((int) (tag >>> 32)).recordResult(slot, (int) tag, result);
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
