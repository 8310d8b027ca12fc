package org.hopproof.relay.store;

import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.relay.link.Timing;

/**
 * Which peers a relay may fetch from, and the tree over the near ones.
 *
 * <p>For each network, a hash ranks all relays. Those of one site see the same ranks, and so the same tree, without
 * exchanging a message; only its root fetches from afar. A parent always outranks its child, so relays that disagree
 * about who is near still form no cycle. Confined to the thread of the {@link BundleService}.
 */
final class RelayTopology {
    static final int NONE = Integer.MIN_VALUE;

    /** Under half of the shortest round trip between continents. */
    private static final int NEAR_MILLIS = 40;

    private static final int CHILD_COUNT = 4;

    private record Suspension(long endNanos, long durationNanos) {}

    private final BundlePeers peers;
    private final Ticker ticker;
    private final Int2ObjectOpenHashMap<Suspension> suspensions = new Int2ObjectOpenHashMap<>();

    /** The relays whose present link {@link #update} has reported. */
    private IntSet knownRelays = new IntOpenHashSet();

    private int relayCount;
    private IntList connectedRelays = IntList.of();
    private IntList nearRelays = IntList.of();

    RelayTopology(BundlePeers peers, Ticker ticker) {
        this.peers = peers;
        this.ticker = ticker;
    }

    /** Reads the state of the links, and returns the relays that have connected since the last call. */
    IntSet update(int relayCount) {
        this.relayCount = relayCount;
        connectedRelays = IntArrayList.toList(
                IntStream.range(0, relayCount).filter(index -> peers.getRoundTripMillis(index) >= 0));
        nearRelays = IntArrayList.toList(connectedRelays.intStream().filter(this::isNear));
        IntSet added = new IntOpenHashSet(connectedRelays);
        added.removeAll(knownRelays);
        knownRelays = new IntOpenHashSet(connectedRelays);
        return added;
    }

    /** Makes the peer new to the next {@link #update}, even if it has reconnected by then: announcements were lost meanwhile. */
    void recordDisconnect(int peerId) {
        knownRelays.remove(peerId);
    }

    int getRelayCount() {
        return relayCount;
    }

    IntList getConnectedRelays() {
        return connectedRelays;
    }

    IntList getNearRelays() {
        return nearRelays;
    }

    boolean isNear(int relayIndex) {
        return peers.getRoundTripMillis(relayIndex) < NEAR_MILLIS;
    }

    boolean isUsable(int peerId) {
        Suspension suspension = suspensions.get(peerId);
        return (suspension == null || suspension.endNanos - ticker.nanoTime() <= 0)
                && peers.getRoundTripMillis(peerId) >= 0;
    }

    /** Excludes a peer for a time that doubles with each fault, until it has had none for a minute. */
    void suspendPeer(int peerId) {
        long nowNanos = ticker.nanoTime();
        Suspension last = suspensions.get(peerId);
        if (last == null || last.endNanos - nowNanos <= 0) {
            long durationNanos = last == null || nowNanos - last.endNanos > BundleStore.RETENTION_NANOS
                    ? TimeUnit.MILLISECONDS.toNanos(Timing.REPLY_TIMEOUT_MILLIS)
                    : Math.min(2 * last.durationNanos, BundleStore.RETENTION_NANOS);
            suspensions.put(peerId, new Suspension(nowNanos + durationNanos, durationNanos));
        }
    }

    /** Returns this relay's parent in the network's tree over the near relays less {@code excluded}, or {@link #NONE}. */
    int findParent(int asn, IntSet excluded) {
        long ownRank = computeRank(asn, peers.getOwnIndex());
        int[] higherRanked = nearRelays
                .intStream()
                .filter(index -> computeRank(asn, index) > ownRank && !excluded.contains(index) && isUsable(index))
                .toArray();
        IntArrays.quickSort(
                higherRanked, (left, right) -> Long.compare(computeRank(asn, right), computeRank(asn, left)));
        return higherRanked.length == 0 ? NONE : higherRanked[(higherRanked.length - 1) / CHILD_COUNT];
    }

    private static long computeRank(int asn, int relayIndex) {
        return HashCommon.murmurHash3((long) asn << Integer.SIZE | relayIndex);
    }
}
