package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Fingerprint;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/** This host's message key, and its {@link Peer}s by the newest directory. Thread-safe. */
final class PeerTable {
    /** The peers whose reply is missing, for the {@link HealthMonitor}. */
    final Queue<Peer> probeRequests = new ConcurrentLinkedQueue<>();

    /** By relay index, the round trip to each relay. */
    final Map<Integer, RoundTripEstimator> relayRoundTrips = new ConcurrentHashMap<>();

    /** The relays that the {@link RelayFailover} has chosen in place of those of the host's route, or null. */
    volatile int @Nullable [] substituteRelays;

    /** The relays to which none of this host's relays has a link, by their reports. Nobody probes these. */
    final Set<Integer> unlinkedRelays = ConcurrentHashMap.newKeySet();

    /** Added to the event loops' time, it gives the clock on which this host states and checks expiries. */
    volatile int clockOffsetMillis;

    private record RelayPair(int localRelay, int remoteRelay) {}

    private final Map<RelayPair, RoundTripEstimator> routeRoundTrips = new ConcurrentHashMap<>();
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final Supplier<Directory> directorySupplier;
    private final Fingerprint fingerprint;
    private final MessageKeys ownKeys = new MessageKeys();

    PeerTable(Supplier<Directory> directorySupplier, Fingerprint fingerprint) {
        this.directorySupplier = directorySupplier;
        this.fingerprint = fingerprint;
    }

    Directory getDirectory() {
        return directorySupplier.get();
    }

    /** The iterator tolerates concurrent changes. */
    Iterator<Peer> iteratePeers() {
        return peers.values().iterator();
    }

    MessageKeys getOwnKeys() {
        return ownKeys;
    }

    int findOwnIndex(Directory directory) {
        return directory.findHostIndex(fingerprint);
    }

    RoundTripEstimator getRelayRoundTrip(int relayIndex) {
        return relayRoundTrips.computeIfAbsent(relayIndex, unused -> new RoundTripEstimator());
    }

    /** Returns the round trip to {@code remoteRelay} over this host's link to {@code localRelay}. */
    RoundTripEstimator getRouteRoundTrip(int localRelay, int remoteRelay) {
        return routeRoundTrips.computeIfAbsent(
                new RelayPair(localRelay, remoteRelay), unused -> new RoundTripEstimator());
    }

    /** Returns whether the host's last question or probe was answered or, if it has had none, one of its relays replies. */
    boolean isReachable(Directory directory, int hostIndex) {
        HostRoute route = findRoute(directory, hostIndex);
        if (route == null) {
            return false;
        }
        Peer peer = peers.get(hostIndex);
        if (peer != null && Arrays.equals(peer.route.messageKey(), route.messageKey())) {
            if (peer.getHealth().compareTo(Health.SUSPECT) >= 0) {
                return false;
            } else if (peer.hasReplied()) {
                return true;
            }
        }
        return Arrays.stream(route.relayIndexes())
                .anyMatch(index -> getRelayRoundTrip(index).isCurrent());
    }

    /** Returns the sender to whose share of the work {@code message} counts. A relay cannot use that of other relays' hosts. */
    int getFlowId(ByteBuf message) {
        int sourceHost = message.getInt(Frames.SOURCE_HOST);
        int sourceRelay = message.getInt(Frames.SOURCE_RELAY);
        HostRoute route = findRoute(getDirectory(), sourceHost);
        return route != null && route.hasRelay(sourceRelay) ? sourceHost : Frames.getRelayFlowId(sourceRelay);
    }

    /** Returns this host's route, or null unless the directory has one with this process's key. */
    @Nullable
    HostRoute findOwnRoute(Directory directory) {
        HostRoute route = findRoute(directory, findOwnIndex(directory));
        return route != null && ownKeys.hasPublicKey(route.messageKey()) ? route : null;
    }

    /** Returns null if either host has no route. {@code hostIndex} may be any number. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    Peer findPeer(int hostIndex) {
        HostRoute route = findRoute(directorySupplier.get(), hostIndex);
        Peer peer = route == null ? null : peers.get(hostIndex);
        return route == null || (peer != null && peer.route == route) ? peer : updatePeer(hostIndex);
    }

    /** Reads the directory under the lock, so that a peer never returns to an older key. */
    private synchronized @Nullable Peer updatePeer(int hostIndex) {
        Directory directory = directorySupplier.get();
        HostRoute route = findRoute(directory, hostIndex);
        int ownIndex = findOwnIndex(directory);
        if (route == null || ownIndex < 0) {
            return null;
        }
        RoundTripEstimator[] roundTrips = Arrays.stream(route.relayIndexes())
                .mapToObj(this::getRelayRoundTrip)
                .toArray(RoundTripEstimator[]::new);
        Peer peer = peers.get(hostIndex);
        if (peer != null && Arrays.equals(peer.route.messageKey(), route.messageKey())) {
            peer.relayRoundTrips = roundTrips;
            peer.route = route;
        } else {
            Health health = peer == null ? Health.HEALTHY : Health.UNCONFIRMED;
            peer = new Peer(hostIndex, route, roundTrips, ownIndex, ownKeys, health, probeRequests);
            peers.put(hostIndex, peer);
        }
        return peer;
    }

    private static @Nullable HostRoute findRoute(Directory directory, int hostIndex) {
        return hostIndex >= 0 && hostIndex < directory.getHostCount() ? directory.findHostRoute(hostIndex) : null;
    }
}
