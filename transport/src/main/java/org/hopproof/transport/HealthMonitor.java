package org.hopproof.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to each relay, which is all that a first question to a host needs. It also probes hosts, at a
 * rate that does not grow with the federation: a sample at the start, to learn that others know this host's new key;
 * those that have failed, until they reply; one more in each round, so that the status shows a dead host without
 * any traffic; and those that it has no session with, so that a reset needs no key agreement. Confined to the endpoint's first event loop.
 */
final class HealthMonitor {
    /** The size of the first sample, and the most hosts that are probed in a round. */
    static final int SAMPLE_SIZE = 16;

    /** A round takes one tick for each so many hosts, which bounds the probes that all hosts send to a dead one. */
    private static final int HOSTS_PER_TICK = 1_000;

    /** The hosts that each tick checks for a session. 40,000 take 250 s, in which key agreements use about a tenth of a core. */
    static final int CONTACTS_PER_TICK = 32;

    private record Probe(Peer peer, int sentMillis) {}

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final Queue<Probe> probes = new ArrayDeque<>();

    /** Null before the first link has opened. */
    private @Nullable List<Peer> sample;

    private int hostCursor;
    private int contactCursor;
    private int roundCount;
    private int remainingTickCount;
    private volatile boolean isSettled;
    private volatile boolean isKeyKnown;

    HealthMonitor(EndpointLoop loop, PeerTable peers) {
        this.loop = loop;
        this.peers = peers;
    }

    /** Returns whether every relay and every host of the sample had replied at the last tick. Thread-safe. */
    boolean isSettled() {
        return isSettled;
    }

    /** Returns whether half of the sample has replied. Until then, most hosts would reject this host's new key. Thread-safe. */
    boolean isKeyKnown() {
        return isKeyKnown;
    }

    void runTick(int nowMillis) {
        Directory directory = peers.getDirectory();
        if (!loop.links.hasReadyLink()) {
            return;
        }
        if (sample == null) {
            hostCursor = peers.findOwnIndex(directory);
            contactCursor = hostCursor;
            sample = takeNextPeers(directory, SAMPLE_SIZE);
            sample.forEach(Peer::requestProbe);
        }
        int sweptRelay = -1;
        if (--remainingTickCount <= 0) {
            remainingTickCount = 1 + directory.getHostCount() / HOSTS_PER_TICK;
            sweptRelay = Math.floorMod(roundCount++, Math.max(SAMPLE_SIZE, directory.getRelayCount()));
            probeHosts(directory, nowMillis);
            takeNextPeers(directory, 1).forEach(Peer::requestProbe);
        }
        sample.removeIf(peer -> peer.hasReplied() || !isCurrent(directory, peer));
        isKeyKnown = sample.size() <= SAMPLE_SIZE / 2;
        isSettled = probeRelays(directory, sweptRelay, nowMillis) && sample.isEmpty();
        if (isKeyKnown) {
            contactHosts(directory);
        }
    }

    /** A probe that is lost is repeated when the cursor returns, and so is one for a host that has restarted. */
    private void contactHosts(Directory directory) {
        int hostCount = directory.getHostCount();
        for (int count = 0; count < Math.min(CONTACTS_PER_TICK, hostCount); count++) {
            contactCursor = Math.floorMod(contactCursor + 1, hostCount);
            Peer peer = directory.getHostedCount(contactCursor) > 0 ? peers.findPeer(contactCursor) : null;
            if (peer != null && !peer.hasReplied() && !peer.isProbed.get()) {
                loop.sender.probePeer(peer);
            }
        }
    }

    private List<Peer> takeNextPeers(Directory directory, int count) {
        List<Peer> taken = new ArrayList<>();
        int hostCount = directory.getHostCount();
        for (int step = 0; step < hostCount && taken.size() < count; step++) {
            int hostIndex = Math.floorMod(hostCursor++, hostCount);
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

    /** Returns whether each relay that this host's relays link with has replied. */
    private boolean probeRelays(Directory directory, int sweptRelay, int nowMillis) {
        boolean isShared = loop.links.hasSharedRelay();
        boolean isComplete = true;
        for (int relayIndex = 0; relayIndex < directory.getRelayCount(); relayIndex++) {
            RelayRecord relay = directory.findRelay(relayIndex);
            if (relay != null && relay.isShared() == isShared) {
                RoundTripEstimator roundTrip = peers.getRelayRoundTrip(relayIndex);
                isComplete &= roundTrip.isCurrent();
                if (relayIndex == sweptRelay || roundTrip.isSampleDue() || !roundTrip.isCurrent()) {
                    loop.links.probeRelay(relayIndex, nowMillis);
                }
            }
        }
        return isComplete;
    }
}
