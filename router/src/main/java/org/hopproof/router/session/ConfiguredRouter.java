package org.hopproof.router.session;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenCustomHashMap;
import java.net.InetAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.router.facts.FilteringRouter;
import org.jspecify.annotations.Nullable;

/** One address in a listener's {@code routers}, with its open connections. {@link #getStatus} is thread-safe. */
public final class ConfiguredRouter {
    /** A router needs two connections at most, and leaves others half open when it loses power. */
    static final int MAX_CONNECTION_COUNT = 8;

    final AtomicInteger socketCount = new AtomicInteger();
    final RouterContext context;
    final WarningLog warnings;
    private final String protocol;
    private final InetAddress address;
    private final List<RouterConnection> connections = new ArrayList<>();
    volatile ListenerSettings settings;
    private int establishedCount;
    private long lostSessionCount;
    private long firstAsMismatchCount;
    private long memoryResetCount;
    private Instant since = Instant.now();

    public ConfiguredRouter(String protocol, InetAddress address, ListenerSettings settings, RouterContext context) {
        this.protocol = protocol;
        this.address = address;
        this.settings = settings;
        this.context = context;
        warnings = new WarningLog(context.log());
    }

    public InetAddress getAddress() {
        return address;
    }

    int getMaxRouteCount() {
        return ListenerSettings.getMaxRouteCount(settings);
    }

    synchronized void recordMemoryLimit() {
        memoryResetCount++;
        context.counters().memoryResets().incrementAndGet();
    }

    String describeSession() {
        return describeSession(protocol, NetUtil.toAddressString(address));
    }

    static String describeSession(String protocol, String address) {
        return protocol + " session with " + address;
    }

    synchronized void addConnection(RouterConnection connection) {
        connections.add(connection);
        if (connections.size() > MAX_CONNECTION_COUNT) {
            connections.get(0).onResourceLimit("the router has more than " + MAX_CONNECTION_COUNT + " connections");
        }
    }

    /** A router that has lost power begins a session while its earlier one still counts as established. */
    synchronized void addEstablishedSession() {
        establishedCount++;
        since = Instant.now();
    }

    synchronized void removeConnection(RouterConnection connection, boolean wasEstablished) {
        connections.remove(connection);
        if (wasEstablished) {
            if (!RouterSockets.isClosedByListener(connection.getChannel())) {
                lostSessionCount++;
                context.counters().lostSessions().incrementAndGet();
            }
            if (--establishedCount == 0) {
                since = Instant.now();
            }
        }
    }

    synchronized void countFirstAsMismatch() {
        firstAsMismatchCount++;
        context.counters().firstAsMismatches().incrementAndGet();
    }

    synchronized boolean takesRejections() {
        return connections.stream().anyMatch(connection -> connection.isEstablished() && connection.takesRejections());
    }

    /** Returns null unless the router has a session. */
    synchronized @Nullable FilteringRouter findInspectedRouter() {
        return connections.stream()
                .filter(RouterConnection::isEstablished)
                .reduce((older, newer) -> newer)
                .map(connection -> new InspectedRouter(this, connection))
                .orElse(null);
    }

    /** An older connection may be one that the router has left half open. */
    private RouterStatus.TableState getTableState() {
        return connections.stream()
                .map(RouterConnection::getTableState)
                .filter(state -> state != RouterStatus.TableState.ABSENT)
                .reduce(RouterStatus.TableState.ABSENT, (older, newer) -> newer);
    }

    public synchronized RouterStatus getStatus() {
        Long2LongMap routeCounts = new Long2LongOpenCustomHashMap(SecretHash.LONG_STRATEGY);
        connections.forEach(connection -> connection.neighbors.addCountsTo(routeCounts));
        return new RouterStatus(
                protocol.toLowerCase(Locale.ROOT),
                settings.asn(),
                NetUtil.toAddressString(address),
                establishedCount > 0,
                getTableState(),
                since,
                lostSessionCount,
                firstAsMismatchCount,
                memoryResetCount,
                routeCounts.values().longStream().sum(),
                // An older connection may be one that the router has left half open.
                connections.isEmpty()
                        ? null
                        : connections.get(connections.size() - 1).findWarning(),
                routeCounts
                        .keySet()
                        .longStream()
                        .sorted()
                        .mapToObj(key -> NeighborCounts.createNeighbor(key, routeCounts.get(key)))
                        .toList());
    }
}
