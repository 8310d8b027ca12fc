package org.hopproof.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/**
 * Derives the session with each host in advance and sends it a probe, from which that host derives it too. A first
 * question then costs neither end a key agreement. It also probes hosts that have stopped replying, and all others in
 * turn. Unanswered probes and the sweep have fixed rates, so the idle cost does not grow with the federation. Confined to the
 * thread of its {@link HostTransport}.
 */
final class HostProber {
    private static final int MAX_PROBES_PER_STEP = 64;

    /** A probe counts against this limit until its reply or for {@link #WINDOW_NANOS}, so silent hosts get 640 a second. */
    private static final int WINDOW_SIZE = 256;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final int MIN_RETRY_MILLIS = 150;
    private static final int MIN_MAX_RETRY_MILLIS = 300;

    /** Bounds the probes at each host that is down, from all others together, to 100 a second. */
    private static final int MAX_RETRY_MILLIS_PER_HOST = 10;

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Probe(Peer peer, long dueNanos, int retryMillis) {}

    private record SentProbe(Peer peer, long sentNanos) {}

    private final Endpoint endpoint;
    private final PeerTable peers;
    private final long originNanos = System.nanoTime();
    private final PriorityQueue<Probe> probes = new PriorityQueue<>(Comparator.comparingLong(Probe::dueNanos));
    private final List<SentProbe> window = new ArrayList<>();
    private @Nullable Directory scannedDirectory;

    /** Hosts start at different indexes, so that they do not all probe the same one at once. */
    private int sweepCursor = ThreadLocalRandom.current().nextInt(1 << 24);

    private long nextSweepNanos;

    HostProber(Endpoint endpoint) {
        this.endpoint = endpoint;
        peers = endpoint.peers;
    }

    /** Returns whether probes that are due were left for the next step. */
    boolean runStep(Directory directory) {
        long nowNanos = System.nanoTime() - originNanos;
        int hostCount = directory.getHostCount();
        if (scannedDirectory == null || !directory.sharesHosts(scannedDirectory)) {
            scannedDirectory = directory;
            for (int offset = 0; offset < hostCount; offset++) {
                Peer peer = findServingPeer(directory, (sweepCursor + offset) % hostCount);
                if (peer != null && peer.getHealth() != Health.HEALTHY) {
                    peer.requestProbe();
                }
            }
        }
        boolean isSweepDue = nowNanos >= nextSweepNanos;
        if (isSweepDue) {
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
            sweepCursor = (sweepCursor + 1) & Integer.MAX_VALUE >> 1;
            Peer peer = findServingPeer(directory, sweepCursor % hostCount);
            if (peer != null) {
                peer.requestProbe();
            }
        }
        for (Peer peer = peers.probeRequests.poll(); peer != null; peer = peers.probeRequests.poll()) {
            probes.add(new Probe(peer, nowNanos++, 0));
        }
        List<Peer> dueHosts = takeDueHosts(directory, nowNanos);
        List<Integer> dueRelays = listDueRelays(directory, isSweepDue);
        if (!dueHosts.isEmpty() || !dueRelays.isEmpty()) {
            endpoint.executeOnFirstLoop(loop -> {
                dueRelays.forEach(relayIndex -> loop.links.probeRelay(relayIndex, loop.readMillis()));
                dueHosts.stream()
                        .filter(peer -> peer == peers.findPeer(peer.hostIndex))
                        .forEach(loop.sender::probePeer);
            });
        }
        return hasDueProbe(nowNanos);
    }

    private boolean hasDueProbe(long nowNanos) {
        return !probes.isEmpty() && probes.element().dueNanos <= nowNanos;
    }

    private @Nullable Peer findServingPeer(Directory directory, int hostIndex) {
        return directory.getHostedCount(hostIndex) > 0 ? peers.findPeer(hostIndex) : null;
    }

    private List<Peer> takeDueHosts(Directory directory, long nowNanos) {
        int maxRetryMillis = Math.max(MIN_MAX_RETRY_MILLIS, MAX_RETRY_MILLIS_PER_HOST * directory.getHostCount());
        List<Peer> due = new ArrayList<>();
        window.removeIf(sent -> !sent.peer.isProbeOutstanding() || nowNanos - sent.sentNanos >= WINDOW_NANOS);
        while (due.size() < MAX_PROBES_PER_STEP && window.size() < WINDOW_SIZE && hasDueProbe(nowNanos)) {
            Probe probe = probes.remove();
            Peer peer = probe.peer;
            peer.isProbed.set(false);
            if (peer.hostIndex < directory.getHostCount()
                    && peer == findServingPeer(directory, peer.hostIndex)
                    && peer.isProbeOutstanding()
                    && peer.deriveOutbound() != null
                    && peer.isProbed.compareAndSet(false, true)) {
                if (probe.retryMillis > 0) {
                    peer.degradeHealth(Health.SUSPECT);
                }
                int retryMillis = Math.min(maxRetryMillis, Math.max(MIN_RETRY_MILLIS, 2 * probe.retryMillis));
                long delayNanos = TimeUnit.MILLISECONDS.toNanos(retryMillis + 2L * peer.getRoundTripMillis());
                probes.add(new Probe(peer, System.nanoTime() - originNanos + delayNanos, retryMillis));
                window.add(new SentProbe(peer, nowNanos));
                due.add(peer);
            }
        }
        return due;
    }

    /** Returns the relays whose round trip is not known well yet, and at a sweep one more. */
    private List<Integer> listDueRelays(Directory directory, boolean isSweepDue) {
        int sweptIndex = isSweepDue ? sweepCursor % Math.max(16, directory.getRelayCount()) : -1;
        peers.relayRoundTrips
                .keySet()
                .removeIf(index -> index < directory.getRelayCount() && directory.findRelay(index) == null);
        return peers.relayRoundTrips.entrySet().stream()
                .filter(entry ->
                        entry.getKey() == sweptIndex || entry.getValue().isSampleDue())
                .map(entry -> entry.getKey())
                .limit(MAX_PROBES_PER_STEP)
                .toList();
    }
}
