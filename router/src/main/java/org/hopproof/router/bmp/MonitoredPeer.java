package org.hopproof.router.bmp;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.FirstPrefixReader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.hopproof.router.session.RouterConnection;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports a family both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on its session's event loop.
 */
final class MonitoredPeer {
    private final int ownAsn;
    private final int peerAsn;
    private final RouterConnection connection;
    private final IntPredicate isListed;
    private final PeerEncoding encoding;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    private Role role = Role.UNSPECIFIED;

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

    MonitoredPeer(int ownAsn, int peerAsn, boolean isLocRib, IntPredicate isListed, RouterConnection connection) {
        this.ownAsn = ownAsn;
        this.peerAsn = peerAsn;
        this.connection = connection;
        Arrays.setAll(routesByFamily, index -> createRoutes(connection));
        this.isListed = isListed;
        encoding = new PeerEncoding(isLocRib, isLocRib || peerAsn == ownAsn);
    }

    private static RouteStore createRoutes(RouterConnection connection) {
        return new RouteStore(connection, (index, code, leaker) -> {});
    }

    /** Only the router's own role counts. A peer that could state one could turn its leaks into role conflicts. */
    void applyOpenMessages(OpenMessage sentOpen, OpenMessage receivedOpen) {
        encoding.applyOpenMessages(sentOpen, receivedOpen);
        role = PeeringRoles.getOpposite(sentOpen.role);
    }

    /** Returns whether the slot of {@code update} is the first that awaits {@link #prefetchQueuedSlots}. */
    boolean queuePrefetch(ByteReader update, FirstPrefixReader reader) {
        return reader.readPrefix(update, encoding.getAddPathFamilies())
                && getRoutes(reader.getRoute()).getPrefixes().queuePrefetch(reader.getRoute());
    }

    void prefetchQueuedSlots() {
        for (RouteStore routes : routesByFamily) {
            routes.getPrefixes().prefetchQueuedSlots();
        }
    }

    void parseUpdate(ByteReader message, int flags, UpdateParser parser) {
        encoding.parseUpdate(message, flags, parser);
    }

    void applyUpdate(UpdateParser parser, boolean isPostPolicy) {
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            if (isPostPolicy != Family.ofIpVersion(route.ipVersion).isIn(prePolicyFamilies)) {
                withdrawRoute(route, parser.getPathId());
            }
        }
        boolean isVerified = parser.getAttributeError() == null && route.pathLength > 0;
        boolean needsNeighbor = isVerified && !encoding.isInternal() && !parser.hasConfederationSegment();
        while (parser.nextAnnouncement()) {
            Family family = Family.ofIpVersion(route.ipVersion);
            if (isPostPolicy && family.isIn(prePolicyFamilies)) {
                continue;
            }
            if (!isPostPolicy && !family.isIn(prePolicyFamilies)) {
                prePolicyFamilies |= family.getMask();
                routesByFamily[family.ordinal()].close();
                routesByFamily[family.ordinal()] = createRoutes(connection);
            }
            if (needsNeighbor) {
                needsNeighbor = false;
                describeNeighbor(route);
            }
            if (isVerified) {
                RouteStore routes = routesByFamily[family.ordinal()];
                routes.watchRoute(routes.addRoute(route, parser.getPathId()), route);
            } else {
                withdrawRoute(route, parser.getPathId());
            }
        }
    }

    /**
     * The first AS must be the peer, or the verifier refuses the route. Only a transparent route server is exempt: the
     * router's role says so, or else the peer has no role and is not in the policy, where its clients are.
     */
    private void describeNeighbor(Update route) {
        // FRR 8 encodes a received route as if it were sending it, with its own ASN in front.
        if (route.path[0] == ownAsn && route.pathLength > 1) {
            route.pathLength--;
            System.arraycopy(route.path, 1, route.path, 0, route.pathLength);
        }
        route.role = role;
        route.neighborAsn = peerAsn == RouteDecoder.AS_TRANS ? 0 : peerAsn;
        if (route.neighborAsn == 0 || route.path[0] == peerAsn || role == Role.ROUTE_SERVER) {
            return;
        }
        if (role == Role.UNSPECIFIED && !isListed.test(peerAsn)) {
            route.role = Role.ROUTE_SERVER;
        } else {
            connection.countFirstAsMismatch();
            connection.logWarning("malformed_path: a path from the peer " + Asn.format(peerAsn) + " starts with "
                    + Asn.format(route.path[0]) + "; its routes get no verdict");
        }
    }

    private RouteStore getRoutes(Update route) {
        return routesByFamily[Family.ofIpVersion(route.ipVersion).ordinal()];
    }

    private void withdrawRoute(Update route, int pathId) {
        RouteStore routes = getRoutes(route);
        int index = routes.getPrefixes().findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT) {
            routes.removeRoute(index);
        }
    }

    void close() {
        for (RouteStore routes : routesByFamily) {
            routes.close();
        }
    }
}
