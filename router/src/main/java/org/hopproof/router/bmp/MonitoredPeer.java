package org.hopproof.router.bmp;

import java.util.BitSet;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.bgp.RouterCommunities;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.hopproof.router.session.RouteVerdict;
import org.jspecify.annotations.Nullable;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports a family both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on its session's event loop.
 */
final class MonitoredPeer {
    /**
     * The kind of an attribute set whose detail is the first AS, which is not the peer. The detail of any other is a hash of the
     * path and the next hop.
     */
    static final int FIRST_AS_MISMATCH = 1;

    /** The kind of any other set that has the tag of a denied leak. It counts only after the import policy. */
    static final int DENIED = 2;

    final int asn;
    final boolean isLocRib;

    /** The distinguisher of the peer's VRF if its routes are not verified, and otherwise null. */
    final @Nullable String skippedInstance;

    /** Has the families whose routes before the import policy are watched. */
    final AcceptedPrefixes acceptedPrefixes;

    PeerState state;

    /** Each Peer Up may change how the same attributes are decoded. */
    long peerUpCount;

    boolean hasSentRoutes;

    private final BmpSession connection;
    private final boolean isConfiguredRouteServer;

    private final InstancePeers instancePeers;

    /** The key under which {@link #instancePeers} has this peer, once it {@link #hasSentRoutes}. */
    private int firstAsKey;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    private final UnidentifiedRoutes[] unidentifiedByFamily = new UnidentifiedRoutes[Family.values().length];

    /** By family and route index, whether the last verdict rejects the route. */
    private final BitSet[] rejectedByFamily = new BitSet[Family.values().length];

    /** The set of families that have had a prefix after the import policy. */
    private int postPolicyFamilies;

    /** The set of families whose first pre-policy table has ended. */
    private int completeFamilies;

    private boolean isMissingPathIdLogged;

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

    /** Both are about the current message. */
    private boolean isPostPolicy;

    private boolean isMismatchCounted;

    MonitoredPeer(
            int asn,
            boolean isLocRib,
            @Nullable String skippedInstance,
            InstancePeers instancePeers,
            BmpSession connection) {
        this.isLocRib = isLocRib;
        this.skippedInstance = skippedInstance;
        this.instancePeers = instancePeers;
        this.asn = asn;
        this.connection = connection;
        acceptedPrefixes = new AcceptedPrefixes(connection::addMemoryUsage);
        isConfiguredRouteServer = connection.settings.routeServers().contains(Asn.toLong(asn));
        for (Family family : Family.values()) {
            createRoutes(family);
        }
        // A router reports its own routes with the peer AS 0.
        state = PeerState.createInitial(this, isLocRib || asn == 0 || asn == connection.asn);
    }

    private void createRoutes(Family family) {
        BitSet rejectedIndices = new BitSet(0);
        RouteStore store = new RouteStore(connection, new RouteStore.Owner() {
            @Override
            public void onVerdict(int index, byte code, int leaker, boolean isFirst) {
                rejectedIndices.set(index, RouteVerdict.isRejected(code) || code == RouteVerdict.HELD);
            }
        });
        rejectedByFamily[family.ordinal()] = rejectedIndices;
        routesByFamily[family.ordinal()] = store;
        unidentifiedByFamily[family.ordinal()] = new UnidentifiedRoutes(store);
    }

    void onEndOfRib(Family family) {
        completeFamilies |= family.getMask();
    }

    RouteStore getStore(Family family) {
        return routesByFamily[family.ordinal()];
    }

    /** Returns whether the store of {@code family} has the routes before or after the import policy, as given. */
    boolean isWatched(Family family, boolean isAfterPolicy) {
        return isAfterPolicy != family.isIn(prePolicyFamilies);
    }

    boolean isRejected(Family family, int index) {
        return rejectedByFamily[family.ordinal()].get(index);
    }

    /** Returns whether the router reports this peer's routes of {@code family} after its import policy. */
    boolean showsImportPolicy(Family family) {
        return family.isIn(postPolicyFamilies);
    }

    void startMessage(boolean isAfterPolicy) {
        isPostPolicy = isAfterPolicy;
        isMismatchCounted = false;
    }

    /** Returns whether a prefix of the current message must be applied. The first pre-policy route replaces the family's store. */
    boolean acceptPrefix(Update route, boolean isAnnounced) {
        Family family = Family.ofIpVersion(route.ipVersion);
        if (!hasSentRoutes) {
            hasSentRoutes = true;
            boolean leadsPaths = !state.encoding().isInternal() && getRole(state) != Role.ROUTE_SERVER;
            firstAsKey = leadsPaths ? asn : InstancePeers.ANY_FIRST_AS;
            instancePeers.addPeer(this, firstAsKey);
        }
        if (isAnnounced && !isPostPolicy && !family.isIn(prePolicyFamilies)) {
            prePolicyFamilies |= family.getMask();
            acceptedPrefixes.addRoutes(getStore(family));
            getStore(family).close();
            createRoutes(family);
        }
        if (isPostPolicy) {
            postPolicyFamilies |= family.getMask();
            if (family.isIn(prePolicyFamilies)
                    && acceptedPrefixes.updatePrefix(
                            route, isAnnounced, RouterCommunities.isDenied(route, connection.asn))) {
                int index = getStore(family).getPrefixes().findPrefix(route);
                if (index != PrefixIndex.ABSENT) {
                    updateTag(family, route, index);
                }
            }
        }
        return isWatched(family, isPostPolicy);
    }

    /**
     * The tag of a route as received is that of its prefix after the import policy, which with ADD-PATH may be another path's.
     * It does not count if the neighbor has sent it too, since the policy may only have passed it on.
     */
    private void updateTag(Family family, Update route, int index) {
        RouteStore store = getStore(family);
        boolean hasTag = store.getSets().getKind(store.getSetId(index)) == DENIED;
        store.setTagged(
                index,
                (isLocRib || isWatched(family, true))
                        ? hasTag
                        : (!hasTag && acceptedPrefixes.isTagged(route) && !hasAddPath(family)));
    }

    boolean hasAddPath(Family family) {
        return family.isIn(state.encoding().addPathFamilies());
    }

    /** Applies an announcement of the prefix of {@code route}, with the set {@code setId} of its family's store. */
    void announceRoute(Update route, int pathId, boolean hasPathId, int setId) {
        Family family = Family.ofIpVersion(route.ipVersion);
        RouteStore store = getStore(family);
        int detail = (int) store.getSets().getDetail(setId);
        if (store.getSets().getKind(setId) == FIRST_AS_MISMATCH && !isMismatchCounted) {
            reportMismatch(detail);
        }
        connection.skippedContent.recordVerifiableRoute();
        int index;
        if (detectMissingPathId(family, hasPathId)) {
            index = unidentifiedByFamily[family.ordinal()].announceRoute(route, setId, isInFirstTable(family));
        } else if (isLocRib
                && instancePeers.hasReceivedRoute(route, store.getSets().getNeighborAsn(setId), detail)) {
            index = store.addRoute(route, pathId);
            store.unwatchRoute(index);
            store.setAttributes(index, setId);
        } else {
            index = store.addRoute(route, pathId);
            store.watchRoute(index, setId);
        }
        updateTag(family, route, index);
        if (!isLocRib) {
            instancePeers.unwatchSelectedRoute(route, detail);
        }
    }

    private void reportMismatch(int firstAsn) {
        isMismatchCounted = true;
        connection.countFirstAsMismatch();
        connection.logWarning("malformed_path: a path from the peer " + Asn.format(asn) + " starts with "
                + Asn.format(firstAsn)
                + "; its routes get no verdict. If the peer is a transparent route server, add it to 'route_servers'");
    }

    /** {@code isAnnounced} is true for an announcement that is not verified. */
    void withdrawRoute(Update route, int pathId, boolean hasPathId, boolean isAnnounced) {
        Family family = Family.ofIpVersion(route.ipVersion);
        UnidentifiedRoutes unidentified = unidentifiedByFamily[family.ordinal()];
        if (detectMissingPathId(family, hasPathId)) {
            if (!isAnnounced || !isInFirstTable(family)) {
                unidentified.withdrawPrefix(route);
            }
            return;
        }
        int index = getStore(family).getPrefixes().findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT) {
            unidentified.removeRoute(index);
        } else if (!unidentified.isEmpty()) {
            unidentified.countWithdrawal(route);
        }
    }

    /** Returns whether the session has ADD-PATH although the router omitted the identifier, and logs that once. */
    private boolean detectMissingPathId(Family family, boolean hasPathId) {
        boolean isMissing = !hasPathId && hasAddPath(family);
        if (isMissing && !isMissingPathIdLogged) {
            isMissingPathIdLogged = true;
            connection.logWarning("the router omits the ADD-PATH identifiers of the peer " + Asn.format(asn)
                    + "; for a prefix with several paths, leaks may be missing or stay listed after their withdrawal");
        }
        return isMissing;
    }

    /** FRR marks no end of the table of a peer that comes up later, nor does GoBGP after its import policy. */
    private boolean isInFirstTable(Family family) {
        return !isPostPolicy && !family.isIn(completeFamilies) && !connection.isFrr;
    }

    /** Returns the index of a route with the prefix of {@code route} whose set has {@code detail}, or {@link PrefixIndex#ABSENT}. */
    int findEqualRoute(Update route, int detail) {
        RouteStore store = getStore(Family.ofIpVersion(route.ipVersion));
        int firstIndex = store.getPrefixes().findPrefix(route);
        int index = firstIndex;
        while (index != PrefixIndex.ABSENT && store.getSets().getDetail(store.getSetId(index)) != detail) {
            index = store.getPrefixes().getNextIndex(index);
            index = index == firstIndex ? PrefixIndex.ABSENT : index;
        }
        return index;
    }

    void unwatchEqualRoute(Update route, int detail) {
        int index = findEqualRoute(route, detail);
        if (index != PrefixIndex.ABSENT) {
            getStore(Family.ofIpVersion(route.ipVersion)).unwatchRoute(index);
        }
    }

    /** Returns the role that the router states in {@code peerState}, or else the configured one. */
    Role getRole(PeerState peerState) {
        return peerState.role() == Role.UNSPECIFIED && isConfiguredRouteServer ? Role.ROUTE_SERVER : peerState.role();
    }

    /** Drops the routes. */
    void close() {
        for (RouteStore routes : routesByFamily) {
            routes.close();
        }
        acceptedPrefixes.close();
        if (hasSentRoutes) {
            instancePeers.removePeer(this, firstAsKey);
        }
    }
}
