package org.hopproof.router.session;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** One address in a listener's {@code routers}, with its open connections. {@link #getStatus} is thread-safe. */
public final class ConfiguredRouter {
    /** A router needs two connections at most, and leaves others half open when it loses power. */
    static final int MAX_CONNECTION_COUNT = 8;

    final ListenerSettings settings;
    final RouterContext context;
    final WarningLog warnings;
    private final String protocol;
    private final InetAddress address;
    private final List<RouterConnection> connections = new ArrayList<>();
    private int establishedCount;
    private long lostSessionCount;
    private long firstAsMismatchCount;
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

    void recordMemoryLimit() {}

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

    synchronized void addEstablishedSession() {
        if (establishedCount++ == 0) {
            since = Instant.now();
        }
    }

    synchronized void removeConnection(RouterConnection connection, boolean wasEstablished) {
        connections.remove(connection);
        if (wasEstablished) {
            lostSessionCount++;
            if (--establishedCount == 0) {
                since = Instant.now();
            }
        }
    }

    synchronized void countFirstAsMismatch() {
        firstAsMismatchCount++;
    }

    public synchronized RouterStatus getStatus() {
        Map<Long, Long> routeCounts = new TreeMap<>();
        connections.forEach(connection -> connection.neighbors.addCountsTo(routeCounts));
        return new RouterStatus(
                protocol.toLowerCase(Locale.ROOT),
                settings.asn(),
                NetUtil.toAddressString(address),
                establishedCount > 0,
                since,
                lostSessionCount,
                firstAsMismatchCount,
                routeCounts.values().stream().mapToLong(Long::longValue).sum(),
                // An older connection may be one that the router has left half open.
                connections.isEmpty()
                        ? null
                        : connections.get(connections.size() - 1).findWarning(),
                routeCounts.entrySet().stream()
                        .map(entry -> NeighborCounts.createNeighbor(entry.getKey(), entry.getValue()))
                        .toList());
    }
}
