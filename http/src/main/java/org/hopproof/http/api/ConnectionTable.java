package org.hopproof.http.api;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the number of connections without refusing a new one. At the limit it closes an idle connection, meaning one
 * with no authenticated request in progress: the oldest of the address that has the most. Thread-safe.
 */
final class ConnectionTable {
    static final int MAX_CONNECTION_COUNT = 1024;

    private final Map<Channel, InetAddress> addresses = new HashMap<>();
    private final Map<InetAddress, Set<Channel>> idleByAddress = new HashMap<>();

    synchronized void addConnection(Channel channel) {
        if (addresses.size() >= MAX_CONNECTION_COUNT) {
            Channel evicted = Collections.max(idleByAddress.values(), Comparator.comparingInt(Set::size))
                    .iterator()
                    .next();
            removeConnection(evicted);
            evicted.close();
        }
        addresses.put(channel, ((InetSocketAddress) channel.remoteAddress()).getAddress());
        markIdle(channel);
        channel.closeFuture().addListener(ignored -> removeConnection(channel));
    }

    synchronized void markIdle(Channel channel) {
        InetAddress address = addresses.get(channel);
        if (address != null) {
            idleByAddress
                    .computeIfAbsent(address, ignored -> new LinkedHashSet<>())
                    .add(channel);
        }
    }

    synchronized void markBusy(Channel channel) {
        idleByAddress.computeIfPresent(addresses.get(channel), (address, channels) -> {
            channels.remove(channel);
            return channels.isEmpty() ? null : channels;
        });
    }

    private synchronized void removeConnection(Channel channel) {
        markBusy(channel);
        addresses.remove(channel);
    }
}
