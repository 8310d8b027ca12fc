package org.hopproof.gateway.bmp;

import java.util.Arrays;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.hopproof.gateway.bgp.message.OpenMessage;
import org.hopproof.gateway.bgp.message.PeeringRoles;
import org.hopproof.gateway.bgp.message.UpdateEncoding;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.router.RouteTable;
import org.hopproof.gateway.router.RouterConnection;
import org.hopproof.gateway.router.WatchedRoutes;
import org.hopproof.node.verifier.Verifier;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports them both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on the verifier's event loop.
 */
final class MonitoredPeer {
    private final int ownAsn;
    private final int peerAsn;
    private final Verifier verifier;
    private final RouterConnection connection;
    private final ByteReader body = new ByteReader();
    private WatchedRoutes routes;
    private UpdateEncoding encoding;
    private Role role = Role.UNSPECIFIED;
    private boolean hasPrePolicyRoutes;

    /** By route index. Routers report an unchanged route again, which must not repeat its leak event. */
    private long[] contentHashes = new long[16];

    MonitoredPeer(int ownAsn, int peerAsn, Verifier verifier, RouterConnection connection) {
        this.ownAsn = ownAsn;
        this.peerAsn = peerAsn;
        this.verifier = verifier;
        this.connection = connection;
        routes = createRoutes(verifier, connection);
        encoding = new UpdateEncoding(true, 0, peerAsn == ownAsn);
    }

    private static WatchedRoutes createRoutes(Verifier verifier, RouterConnection connection) {
        return new WatchedRoutes(verifier, connection, (index, result) -> {});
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
                routes = createRoutes(verifier, connection);
                Arrays.fill(contentHashes, 0);
            }
            if (isVerified) {
                announceRoute(route, parser.getPathId());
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

    private void announceRoute(Update route, int pathId) {
        int index = routes.addRoute(route, pathId);
        if (index == contentHashes.length) {
            contentHashes = Arrays.copyOf(contentHashes, 2 * index);
        }
        long contentHash = routes.getTable().hashContent(route);
        if (contentHashes[index] != contentHash) {
            contentHashes[index] = contentHash;
            routes.watchRoute(index, route);
        }
    }

    private void withdrawRoute(Update route, int pathId) {
        int index = routes.getTable().find(route, pathId);
        if (index != RouteTable.ABSENT) {
            contentHashes[index] = 0;
            routes.unwatchRoute(index);
            routes.removeRoute(index);
        }
    }

    void close() {
        routes.close();
    }
}
