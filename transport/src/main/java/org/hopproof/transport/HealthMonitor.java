package org.hopproof.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/**
 * Probes hosts, of which only a fixed number without cause: the next {@link #SAMPLE_SIZE} in the directory. At the start their
 * replies show that others know this host's new key, and later the status shows a dead one without any traffic. Further
 * hosts are probed only from a failure until they reply. Confined to the endpoint's first event loop.
 */
final class HealthMonitor {
    /** The size of the sample, and the most hosts that are probed in a round. */
    static final int SAMPLE_SIZE = 16;

    /** A round takes one tick for each so many hosts, which bounds the probes that all hosts send to a dead one. */
    private static final int HOSTS_PER_TICK = 1_000;

    private record Probe(Peer peer, int sentMillis) {}

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final RelayDistances distances;
    private final Queue<Probe> probes = new ArrayDeque<>();

    /** The hosts of the sample that have not replied yet. Null before the first link has opened. */
    private @Nullable List<Peer> sample;

    private int roundCount;
    private int remainingTickCount;
    private volatile boolean isSettled;

    HealthMonitor(EndpointLoop loop, PeerTable peers) {
        this.loop = loop;
        this.peers = peers;
        distances = new RelayDistances(loop.links, peers);
    }

    /** Returns whether the host's relays had reported and every host of the sample had replied at the last tick. Thread-safe. */
    boolean isSettled() {
        return isSettled;
    }

    void runTick(int nowMillis) {
        Directory directory = peers.getDirectory();
        if (!loop.links.hasReadyLink()) {
            return;
        }
        if (sample == null) {
            sample = listSample(directory);
            sample.forEach(Peer::requestProbe);
        }
        int sweptRelay = -1;
        if (--remainingTickCount <= 0) {
            remainingTickCount = 1 + directory.getHostCount() / HOSTS_PER_TICK;
            sweptRelay = Math.floorMod(roundCount++, Math.max(SAMPLE_SIZE, directory.getRelayCount()));
            probeHosts(directory, nowMillis);
            List<Peer> watched = listSample(directory);
            if (!watched.isEmpty()) {
                watched.get(Math.floorMod(roundCount, watched.size())).requestProbe();
            }
        }
        sample.removeIf(peer -> peer.hasReplied() || !isCurrent(directory, peer));
        isSettled = distances.runTick(directory, sweptRelay, nowMillis) && sample.isEmpty();
    }

    private List<Peer> listSample(Directory directory) {
        List<Peer> taken = new ArrayList<>();
        int hostCount = directory.getHostCount();
        int ownIndex = peers.findOwnIndex(directory);
        for (int step = 0; step < hostCount && taken.size() < SAMPLE_SIZE; step++) {
            int hostIndex = Math.floorMod(ownIndex + step, hostCount);
            Peer peer = directory.getHostedCount(hostIndex) > 0 ? peers.findPeer(hostIndex) : null;
            if (peer != null) {
                taken.add(peer);
            }
        }
        return taken;
    }

    private boolean isCurrent(Directory directory, Peer peer) {
        return peer.hostIndex < directory.getHostCount()
                && directory.getHostedCount(peer.hostIndex) > 0
                && peer == peers.findPeer(peer.hostIndex);
    }

    private void probeHosts(Directory directory, int nowMillis) {
        int sentCount = 0;
        for (int count = probes.size(); count > 0 && sentCount < SAMPLE_SIZE; count--) {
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
        for (int count = 0; count < SAMPLE_SIZE && !peers.probeRequests.isEmpty(); count++) {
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
