package org.hopproof.gateway.bmp;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.hopproof.gateway.bgp.message.OpenMessage;
import org.hopproof.gateway.bgp.message.PeeringRoles;
import org.hopproof.gateway.bgp.message.UpdateEncoding;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.router.PrefixIndex;
import org.hopproof.gateway.router.RouteStore;
import org.hopproof.gateway.router.RouterConnection;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports them both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on its session's event loop.
 */
final class MonitoredPeer {
    private final int ownAsn;
    private final int peerAsn;
    private final RouterConnection connection;
    private final ByteReader body = new ByteReader();
    private RouteStore routes;
    private UpdateEncoding encoding;
    private Role role = Role.UNSPECIFIED;
    private boolean hasPrePolicyRoutes;

    MonitoredPeer(int ownAsn, int peerAsn, RouterConnection connection) {
        this.ownAsn = ownAsn;
        this.peerAsn = peerAsn;
        this.connection = connection;
        routes = createRoutes(connection);
        encoding = new UpdateEncoding(true, 0, peerAsn == ownAsn);
    }

    private static RouteStore createRoutes(RouterConnection connection) {
        return new RouteStore(connection, (index, code) -> {});
    }

    /** Only the router's own role counts. A peer that could state one could turn its leaks into role conflicts. */
    void applyOpenMessages(OpenMessage sentOpen, OpenMessage receivedOpen) {
        encoding = receivedOpen.negotiateEncoding(sentOpen);
        role = PeeringRoles.getOpposite(sentOpen.role);
    }

    /** Some routers omit the path identifiers that their session negotiated, which shows only as a parse error. */
    void parseUpdate(ByteReader message, boolean hasFourByteAsns, UpdateParser parser) {
        if (encoding.hasFourByteAsns() != hasFourByteAsns) {
            encoding = new UpdateEncoding(hasFourByteAsns, encoding.addPathFamilies(), encoding.isInternal());
        }
        try {
            parser.parseUpdate(body.copyRange("UPDATE", message), encoding);
        } catch (MalformedMessageException e) {
            if (encoding.addPathFamilies() == 0) {
                throw e;
            }
            UpdateEncoding withoutPathIds = new UpdateEncoding(hasFourByteAsns, 0, encoding.isInternal());
            parser.parseUpdate(message, withoutPathIds);
            encoding = withoutPathIds;
        }
    }

    void applyUpdate(UpdateParser parser, boolean isPostPolicy) {
        if (isPostPolicy && hasPrePolicyRoutes) {
            return;
        }
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            if (isPostPolicy || hasPrePolicyRoutes) {
                withdrawRoute(route, parser.getPathId());
            }
        }
        boolean isVerified = parser.getAttributeError() == null && route.pathLength > 0;
        if (isVerified && !encoding.isInternal() && !parser.hasConfederationSegment()) {
            describeNeighbor(route);
        }
        while (parser.nextAnnouncement()) {
            if (!isPostPolicy && !hasPrePolicyRoutes) {
                hasPrePolicyRoutes = true;
                routes.close();
                routes = createRoutes(connection);
            }
            if (isVerified) {
                routes.watchRoute(routes.addRoute(route, parser.getPathId()), route);
            } else {
                withdrawRoute(route, parser.getPathId());
            }
        }
    }

    /** Without a role, a first AS that is not the peer's is taken as a client of a transparent route server. */
    private void describeNeighbor(Update route) {
        // FRR 8 encodes a received route as if it were sending it, with its own ASN in front.
        if (route.path[0] == ownAsn && route.pathLength > 1) {
            route.pathLength--;
            System.arraycopy(route.path, 1, route.path, 0, route.pathLength);
        }
        route.role = role;
        if (role != Role.UNSPECIFIED || route.path[0] == peerAsn) {
            route.neighborAsn = peerAsn;
        }
    }

    private void withdrawRoute(Update route, int pathId) {
        int index = routes.getPrefixes().findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT) {
            routes.removeRoute(index);
        }
    }

    void close() {
        routes.close();
    }
}
