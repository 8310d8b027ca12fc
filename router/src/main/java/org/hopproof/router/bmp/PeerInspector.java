package org.hopproof.router.bmp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.facts.FilteringRouter.OtherRoutes;
import org.hopproof.router.session.LeakInspector;
import org.hopproof.router.session.RouteStore;

/** BMP shows a denial as a route that a peer's table has before the import policy and lacks after it, or has with a tag. */
final class PeerInspector implements LeakInspector {
    /** The largest first, since they most likely have another route for a prefix. */
    private final List<MonitoredPeer> peers;

    private final Collection<InstancePeers> instances;
    private final boolean hasOnlyLocRibs;

    /** The set of families that the router reports after its import policy. A peer whose routes are all denied does not show that. */
    private final int postPolicyFamilies;

    private final Update cover = new Update();

    PeerInspector(Collection<MonitoredPeer> allPeers, Collection<InstancePeers> instances) {
        this.instances = instances;
        peers = allPeers.stream()
                .filter(peer -> peer.hasSentRoutes)
                .sorted(Comparator.comparingInt(
                        peer -> -peer.getStore(Family.IPV4).getPrefixes().getIndexLimit()))
                .toList();
        hasOnlyLocRibs = peers.stream().allMatch(peer -> peer.isLocRib);
        postPolicyFamilies = Arrays.stream(Family.values())
                .filter(family -> peers.stream().anyMatch(peer -> peer.showsImportPolicy(family)))
                .mapToInt(Family::getMask)
                .sum();
    }

    @Override
    public int inspectLeak(Update leak) {
        int flags = 0;
        boolean isPresent = false;
        for (InstancePeers instance : instances) {
            for (MonitoredPeer peer : instance.listPeers(leak.path[0])) {
                int index = findRoute(peer, leak, true);
                if (index != ABSENT && (!peer.isLocRib || hasOnlyLocRibs)) {
                    isPresent = true;
                    flags |= inspectRoute(instance, peer, leak, index);
                }
            }
        }
        return !isPresent || hasOtherRoute(leak) ? flags | FilteringRouter.HAS_OTHER_ROUTE : flags;
    }

    private static int inspectRoute(InstancePeers instance, MonitoredPeer peer, Update leak, int index) {
        Family family = Family.ofIpVersion(leak.ipVersion);
        RouteStore store = peer.getStore(family);
        int setId = store.getSetId(index);
        if (store.isTagged(index)) {
            return FilteringRouter.DENIED | FilteringRouter.TAGGED;
        }
        // A Loc-RIB does not show the session of a route.
        int acceptedFlag = (!peer.isLocRib && peer.state.encoding().isInternal())
                ? FilteringRouter.ACCEPTED_OVER_IBGP
                : FilteringRouter.ACCEPTED;
        if (peer.isLocRib || peer.isWatched(family, true)) {
            return acceptedFlag;
        }
        // With ADD-PATH, an accepted prefix may be that of another path.
        if (peer.showsImportPolicy(family) && !peer.hasAddPath(family)) {
            // A tag that the store lacks is the neighbor's.
            boolean isAccepted = peer.acceptedPrefixes.containsPrefix(leak) || peer.acceptedPrefixes.isTagged(leak);
            return isAccepted ? acceptedFlag : FilteringRouter.DENIED;
        }
        return instance.isSelected(leak, (int) store.getSets().getDetail(setId)) ? acceptedFlag : 0;
    }

    private boolean hasOtherRoute(Update leak) {
        for (int length = leak.prefixLength; length >= 0; length--) {
            PrefixKey.create(leak, length).copyTo(cover);
            for (MonitoredPeer peer : peers) {
                // A Loc-RIB's repetition of a leak has no verdict.
                if ((!peer.isLocRib || hasOnlyLocRibs)
                        && findRoute(peer, cover, false) != ABSENT
                        && mayBeAccepted(peer, cover)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns false if the router reports its routes after the import policy, and has none from {@code peer} for this prefix. */
    private boolean mayBeAccepted(MonitoredPeer peer, Update prefix) {
        Family family = Family.ofIpVersion(prefix.ipVersion);
        return peer.isLocRib
                || peer.isWatched(family, true)
                || !family.isIn(postPolicyFamilies)
                || peer.acceptedPrefixes.containsPrefix(prefix);
    }

    @Override
    public OtherRoutes inspectOtherRoutes() {
        int taggedCount = 0;
        int malformedCount = 0;
        for (MonitoredPeer peer : peers) {
            for (Family family : Family.values()) {
                RouteStore store = peer.getStore(family);
                taggedCount += store.countTaggedNonLeaks();
                malformedCount += (int) store.streamMalformedRoutes()
                        .filter(index -> {
                            store.getPrefixes().readPrefix(index, cover);
                            return mayBeAccepted(peer, cover);
                        })
                        .count();
            }
        }
        return new OtherRoutes(taggedCount, malformedCount);
    }

    /** Returns the index of a route for the prefix of {@code route} whose verdict rejects it, or does not. */
    private static int findRoute(MonitoredPeer peer, Update route, boolean isRejected) {
        Family family = Family.ofIpVersion(route.ipVersion);
        RouteStore store = peer.getStore(family);
        int firstIndex = store.getPrefixes().findPrefix(route);
        for (int index = firstIndex; index != ABSENT; ) {
            if (!store.isPending(index) && peer.isRejected(family, index) == isRejected) {
                return index;
            }
            index = store.getPrefixes().getNextIndex(index);
            index = index == firstIndex ? ABSENT : index;
        }
        return ABSENT;
    }
}
