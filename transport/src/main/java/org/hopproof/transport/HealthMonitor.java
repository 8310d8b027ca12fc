package org.hopproof.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/**
 * Probes a host from a failure until it replies. Without cause, a host probes only itself, unless the federation has at most
 * {@link #MAX_WATCHED_COUNT} hosts. There the replies prove that every host knows this one's new key, and the status shows a dead
 * host without any traffic. Elsewhere the others' next sync of the log stands for that proof. Confined to the endpoint's first
 * event loop.
 */
final class HealthMonitor {
    /** Also the most hosts that are probed in a round. */
    static final int MAX_WATCHED_COUNT = 16;

    /** A round takes one tick for each so many hosts, which bounds the probes that all hosts send to a dead one. */
    private static final int HOSTS_PER_TICK = 1_000;

    private record Probe(Peer peer, int sentMillis) {}

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final RelayDistances distances;
    private final Queue<Probe> probes = new ArrayDeque<>();

    /** The watched hosts that have not replied yet. Null before the first link has opened. */
    private @Nullable List<Peer> unconfirmedHosts;

    private int remainingSyncMillis;
    private int lastTickMillis;
    private int roundCount;
    private int remainingTickCount;
    private volatile boolean isSettled;

    HealthMonitor(EndpointLoop loop, PeerTable peers) {
        this.loop = loop;
        this.peers = peers;
        distances = new RelayDistances(loop.links, peers);
    }

    /** Returns whether the host's relays had reported and the other hosts knew its key at the last tick. Thread-safe. */
    boolean isSettled() {
        return isSettled;
    }

    void runTick(int nowMillis) {
        Directory directory = peers.getDirectory();
        if (!loop.links.hasReadyLink()) {
            return;
        }
        if (unconfirmedHosts == null) {
            unconfirmedHosts = listWatchedHosts(directory);
            unconfirmedHosts.forEach(Peer::requestProbe);
            // A link opens only once the log has the key.
            remainingSyncMillis = isSmall(directory)
                    ? 0
                    : (int) LogMirror.getIntervalMillis(directory.getHostCount()) + Timing.MAX_ROUND_TRIP_MILLIS;
        } else {
            remainingSyncMillis = Math.max(0, remainingSyncMillis - (nowMillis - lastTickMillis));
        }
        lastTickMillis = nowMillis;
        int sweptRelay = -1;
        if (--remainingTickCount <= 0) {
            remainingTickCount = 1 + directory.getHostCount() / HOSTS_PER_TICK;
            sweptRelay = Math.floorMod(roundCount++, Math.max(MAX_WATCHED_COUNT, directory.getRelayCount()));
            probeHosts(directory, nowMillis);
            List<Peer> watched = listWatchedHosts(directory);
            if (!watched.isEmpty()) {
                watched.get(Math.floorMod(roundCount, watched.size())).requestProbe();
            }
        }
        unconfirmedHosts.removeIf(peer -> peer.hasReplied() || !isCurrent(directory, peer));
        isSettled = distances.runTick(directory, sweptRelay, nowMillis)
                && unconfirmedHosts.isEmpty()
                && remainingSyncMillis == 0;
    }

    static IntStream streamServingHosts(Directory directory) {
        return IntStream.range(0, directory.getHostCount()).filter(index -> directory.getHostedCount(index) > 0);
    }

    private static boolean isSmall(Directory directory) {
        return streamServingHosts(directory).limit(MAX_WATCHED_COUNT + 1).count() <= MAX_WATCHED_COUNT;
    }

    private List<Peer> listWatchedHosts(Directory directory) {
        return (isSmall(directory) ? streamServingHosts(directory) : IntStream.of(peers.findOwnIndex(directory)))
                .mapToObj(peers::findPeer)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private boolean isCurrent(Directory directory, Peer peer) {
        return peer.hostIndex < directory.getHostCount()
                && directory.getHostedCount(peer.hostIndex) > 0
                && peer == peers.findPeer(peer.hostIndex);
    }

    private void probeHosts(Directory directory, int nowMillis) {
        int sentCount = 0;
        for (int count = probes.size(); count > 0 && sentCount < MAX_WATCHED_COUNT; count--) {
            Probe probe = probes.remove();
            Peer peer = probe.peer;
            peer.isProbed.set(false);
            if (!peer.isProbeOutstanding() || !isCurrent(directory, peer) || peer.isProbed.getAndSet(true)) {
                continue;
            }
            if (nowMillis - probe.sentMillis > Timing.PROBE_INTERVAL_MILLIS + 2 * peer.getRoundTripMillis()) {
                peer.degradeHealth(Health.SUSPECT);
                sendProbe(peer, nowMillis);
                sentCount++;
            } else {
                probes.add(probe);
            }
        }
        for (int count = 0; count < MAX_WATCHED_COUNT && !peers.probeRequests.isEmpty(); count++) {
            Peer peer = peers.probeRequests.remove();
            if (isCurrent(directory, peer)) {
                sendProbe(peer, nowMillis);
            } else {
                peer.isProbed.set(false);
            }
        }
    }

    private void sendProbe(Peer peer, int nowMillis) {
        loop.sender.probePeer(peer);
        probes.add(new Probe(peer, nowMillis));
    }
}
