package org.hopproof.router.bmp;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.path.Update;

/**
 * The peers of one routing instance that have sent routes. A Loc-RIB repeats their routes, so one of its routes is watched
 * only if no peer has it with the same path and next hop. A leak is then reported once, and with its session's role. Runs
 * on its session's event loop.
 */
final class InstancePeers {
    /** The key of route servers and internal peers, whose routes can have any first AS. */
    static final int ANY_FIRST_AS = 0;

    private final List<MonitoredPeer> locRibs = new ArrayList<>(0);
    private final Int2ObjectOpenHashMap<List<MonitoredPeer>> peersByFirstAs = new Int2ObjectOpenHashMap<>();

    void addPeer(MonitoredPeer peer, int firstAs) {
        (peer.isLocRib ? locRibs : peersByFirstAs.computeIfAbsent(firstAs, key -> new ArrayList<>(1))).add(peer);
    }

    void removePeer(MonitoredPeer peer, int firstAs) {
        (peer.isLocRib ? locRibs : peersByFirstAs.get(firstAs)).remove(peer);
        peersByFirstAs.remove(firstAs, List.of());
    }

    /** Returns whether a peer has the route that a Loc-RIB announces, as in {@link MonitoredPeer#findEqualRoute}. */
    boolean hasReceivedRoute(Update route, int neighborAsn, int detail) {
        return hasRoute(neighborAsn, route, detail) || hasRoute(ANY_FIRST_AS, route, detail);
    }

    private boolean hasRoute(int firstAs, Update route, int detail) {
        for (MonitoredPeer peer : peersByFirstAs.getOrDefault(firstAs, List.of())) {
            if (peer.findEqualRoute(route, detail) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the peers and the Loc-RIBs that can have a route with {@code firstAs}. */
    List<MonitoredPeer> listPeers(int firstAs) {
        List<MonitoredPeer> peers = new ArrayList<>(locRibs);
        peers.addAll(peersByFirstAs.getOrDefault(firstAs, List.of()));
        peers.addAll(peersByFirstAs.getOrDefault(ANY_FIRST_AS, List.of()));
        return peers;
    }

    /** Returns whether a Loc-RIB has a peer's route, as in {@link MonitoredPeer#findEqualRoute}. */
    boolean isSelected(Update route, int detail) {
        return locRibs.stream().anyMatch(locRib -> locRib.findEqualRoute(route, detail) >= 0);
    }

    /** Follows a peer's announcement, which a Loc-RIB may have reported first. */
    void unwatchSelectedRoute(Update route, int detail) {
        for (int position = 0; position < locRibs.size(); position++) {
            locRibs.get(position).unwatchEqualRoute(route, detail);
        }
    }
}
