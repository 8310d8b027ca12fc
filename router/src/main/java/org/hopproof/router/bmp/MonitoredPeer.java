package org.hopproof.router.bmp;

import java.util.Arrays;
import org.hopproof.core.HashSlots;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.session.DecodedRoutes;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.jspecify.annotations.Nullable;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports a family both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on its session's event loop.
 */
final class MonitoredPeer {
    /** The flags in the kind of a row. Its detail is a hash of the path and the next hop, or the mismatching first AS. */
    static final int POST_POLICY = 1;

    static final int ANNOUNCED = 2;

    /** An announcement without this flag replaces a route as a withdrawal does. */
    static final int VERIFIED = 4;

    static final int FIRST_AS_MISMATCH = 8;

    /** The session has ADD-PATH, but the router omitted the row's identifier. */
    static final int MISSING_PATH_ID = 16;

    final int asn;
    final boolean isLocRib;

    /** The distinguisher of the peer's VRF if its routes are not verified, and otherwise null. */
    final @Nullable String skippedInstance;

    /** Decoders on other threads read it. */
    volatile PeerState state;

    boolean hasSentRoutes;

    private final BmpSession connection;
    private final boolean isConfiguredRouteServer;

    private final InstancePeers instancePeers;

    /** The key under which {@link #instancePeers} has this peer, once it {@link #hasSentRoutes}. */
    private int firstAsKey;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    private final UnidentifiedRoutes[] unidentifiedByFamily = new UnidentifiedRoutes[Family.values().length];

    /** By family and route index, the detail of the route's row. */
    private final int[][] routeHashes = new int[Family.values().length][0];

    /** The set of families whose first pre-policy table has ended. */
    private int completeFamilies;

    private boolean isMissingPathIdLogged;

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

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
        isConfiguredRouteServer = connection.settings.routeServers().contains(Asn.toLong(asn));
        for (Family family : Family.values()) {
            createRoutes(family);
        }
        // A router reports its own routes with the peer AS 0.
        state = PeerState.createInitial(this, isLocRib || asn == 0 || asn == connection.asn);
    }

    private void createRoutes(Family family) {
        RouteStore store = new RouteStore(connection, (index, code, leaker, isFirst) -> {}, null);
        routesByFamily[family.ordinal()] = store;
        unidentifiedByFamily[family.ordinal()] = new UnidentifiedRoutes(store);
    }

    void onEndOfRib(Family family) {
        completeFamilies |= family.getMask();
    }

    HashSlots getSlots(int ipVersion) {
        // Family.ofIpVersion has a branch, which a table of mixed families mispredicts.
        return routesByFamily[(ipVersion - 4) / 2].getPrefixes().getSlots();
    }

    /** Applies the rows of one message. */
    void applyRows(DecodedRoutes routes, int startRow, int endRow) {
        if (!hasSentRoutes && startRow < endRow) {
            hasSentRoutes = true;
            boolean leadsPaths = !state.encoding().isInternal() && getRole(state) != Role.ROUTE_SERVER;
            firstAsKey = leadsPaths ? asn : InstancePeers.ANY_FIRST_AS;
            instancePeers.addPeer(this, firstAsKey);
        }
        boolean isMismatchCounted = false;
        for (int row = startRow; row < endRow; row++) {
            int kind = routes.getKind(row);
            Family family = Family.ofIpVersion(routes.getIpVersion(row));
            if ((kind & (POST_POLICY | ANNOUNCED)) == ANNOUNCED && !family.isIn(prePolicyFamilies)) {
                prePolicyFamilies |= family.getMask();
                routesByFamily[family.ordinal()].close();
                createRoutes(family);
            }
            if (((kind & POST_POLICY) != 0) == family.isIn(prePolicyFamilies)) {
                continue;
            }
            if ((kind & FIRST_AS_MISMATCH) != 0 && !isMismatchCounted) {
                isMismatchCounted = true;
                connection.countFirstAsMismatch();
                connection.logWarning(
                        "malformed_path: a path from the peer " + Asn.format(asn) + " starts with "
                                + Asn.format(routes.getDetail(row))
                                + "; its routes get no verdict. If the peer is a transparent route server, add it to 'route_servers'");
            }
            if ((kind & VERIFIED) != 0) {
                connection.skippedContent.recordVerifiableRoute();
            }
            if ((kind & MISSING_PATH_ID) == 0) {
                applyIdentifiedRow(family, routes, row);
            } else {
                applyUnidentifiedRow(family, routes, row);
            }
        }
    }

    private void applyIdentifiedRow(Family family, DecodedRoutes routes, int row) {
        RouteStore store = routesByFamily[family.ordinal()];
        UnidentifiedRoutes unidentified = unidentifiedByFamily[family.ordinal()];
        if ((routes.getKind(row) & VERIFIED) != 0) {
            int index = store.addRoute(routes, row);
            if (isLocRib && instancePeers.hasReceivedRoute(routes, row)) {
                store.unwatchRoute(index);
            } else {
                store.watchRoute(index, routes, row);
            }
            recordRoute(family, index, routes, row);
            return;
        }
        int index = store.findRoute(routes, row);
        if (index != PrefixIndex.ABSENT) {
            unidentified.removeRoute(index);
        } else if (!unidentified.isEmpty()) {
            unidentified.countWithdrawal(routes, row);
        }
    }

    private void applyUnidentifiedRow(Family family, DecodedRoutes routes, int row) {
        if (!isMissingPathIdLogged) {
            isMissingPathIdLogged = true;
            connection.logWarning("the router omits the ADD-PATH identifiers of the peer " + Asn.format(asn)
                    + "; for a prefix with several paths, leaks may be missing or stay listed after their withdrawal");
        }
        int kind = routes.getKind(row);
        // FRR marks no end of the table of a peer that comes up later, nor does GoBGP after its import policy.
        boolean isInFirstTable =
                (kind & (POST_POLICY | ANNOUNCED)) == ANNOUNCED && !family.isIn(completeFamilies) && !connection.isFrr;
        if ((kind & VERIFIED) != 0) {
            recordRoute(
                    family,
                    unidentifiedByFamily[family.ordinal()].announceRoute(routes, row, isInFirstTable),
                    routes,
                    row);
        } else if (!isInFirstTable) {
            unidentifiedByFamily[family.ordinal()].withdrawPrefix(routes, row);
        }
    }

    private void recordRoute(Family family, int index, DecodedRoutes routes, int row) {
        int[] hashes = routeHashes[family.ordinal()];
        if (index >= hashes.length) {
            int capacity = routesByFamily[family.ordinal()].getPrefixes().getCapacity();
            connection.addMemoryUsage((long) Integer.BYTES * (capacity - hashes.length));
            hashes = Arrays.copyOf(hashes, capacity);
            routeHashes[family.ordinal()] = hashes;
        }
        hashes[index] = routes.getDetail(row);
        if (!isLocRib) {
            instancePeers.unwatchSelectedRoute(routes, row);
        }
    }

    /** Returns the index of a route with the prefix, the path and the next hop of {@code row}, or {@link PrefixIndex#ABSENT}. */
    int findEqualRoute(DecodedRoutes routes, int row) {
        int family = Family.ofIpVersion(routes.getIpVersion(row)).ordinal();
        int firstIndex = routesByFamily[family].findPrefix(routes, row);
        int index = firstIndex;
        while (index != PrefixIndex.ABSENT && routeHashes[family][index] != routes.getDetail(row)) {
            index = routesByFamily[family].getPrefixes().getNextIndex(index);
            index = index == firstIndex ? PrefixIndex.ABSENT : index;
        }
        return index;
    }

    void unwatchEqualRoute(DecodedRoutes routes, int row) {
        int index = findEqualRoute(routes, row);
        if (index != PrefixIndex.ABSENT) {
            routesByFamily[Family.ofIpVersion(routes.getIpVersion(row)).ordinal()].unwatchRoute(index);
        }
    }

    /** Returns the role that the router states in {@code peerState}, or else the configured one. Thread-safe. */
    Role getRole(PeerState peerState) {
        return peerState.role() == Role.UNSPECIFIED && isConfiguredRouteServer ? Role.ROUTE_SERVER : peerState.role();
    }

    /** Drops the routes, and outdates the messages that were decoded for this peer. */
    void close() {
        state = PeerState.createInitial(this, false);
        for (RouteStore routes : routesByFamily) {
            routes.close();
        }
        connection.addMemoryUsage(-Integer.BYTES
                * Arrays.stream(routeHashes).mapToLong(hashes -> hashes.length).sum());
        if (hasSentRoutes) {
            instancePeers.removePeer(this, firstAsKey);
        }
    }
}
