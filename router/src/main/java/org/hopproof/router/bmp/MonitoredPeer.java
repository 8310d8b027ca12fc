package org.hopproof.router.bmp;

import java.util.Arrays;
import org.hopproof.core.HashSlots;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.session.DecodedRoutes;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.hopproof.router.session.RouterConnection;

/**
 * The routes that a monitored router received from one BGP peer. Where the router reports a family both before and after
 * its import policy, only the former are watched, so that a leak is reported once. Runs on its session's event loop.
 */
final class MonitoredPeer {
    /** The flags in the kind of a row. Its detail is the first AS of the path. */
    static final int POST_POLICY = 1;

    static final int ANNOUNCED = 2;

    /** An announcement without this flag replaces a route as a withdrawal does. */
    static final int VERIFIED = 4;

    static final int FIRST_AS_MISMATCH = 8;

    final int asn;

    /** Decoders on other threads read it. */
    volatile PeerState state;

    private final RouterConnection connection;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

    MonitoredPeer(int asn, boolean isInternal, RouterConnection connection) {
        this.asn = asn;
        this.connection = connection;
        Arrays.setAll(routesByFamily, index -> createRoutes(connection));
        state = PeerState.createInitial(this, isInternal);
    }

    private static RouteStore createRoutes(RouterConnection connection) {
        return new RouteStore(connection, (index, code, leaker, isFirst) -> {});
    }

    HashSlots getSlots(int ipVersion) {
        // Family.ofIpVersion has a branch, which a table of mixed families mispredicts.
        return routesByFamily[(ipVersion - 4) / 2].getPrefixes().getSlots();
    }

    /** Applies the rows of one message. */
    void applyRows(DecodedRoutes routes, int startRow, int endRow) {
        boolean isMismatchCounted = false;
        for (int row = startRow; row < endRow; row++) {
            int kind = routes.getKind(row);
            Family family = Family.ofIpVersion(routes.getIpVersion(row));
            if ((kind & (POST_POLICY | ANNOUNCED)) == ANNOUNCED && !family.isIn(prePolicyFamilies)) {
                prePolicyFamilies |= family.getMask();
                routesByFamily[family.ordinal()].close();
                routesByFamily[family.ordinal()] = createRoutes(connection);
            }
            if (((kind & POST_POLICY) != 0) == family.isIn(prePolicyFamilies)) {
                continue;
            }
            if ((kind & FIRST_AS_MISMATCH) != 0 && !isMismatchCounted) {
                isMismatchCounted = true;
                connection.countFirstAsMismatch();
                connection.logWarning("malformed_path: a path from the peer " + Asn.format(asn) + " starts with "
                        + Asn.format(routes.getDetail(row)) + "; its routes get no verdict");
            }
            RouteStore store = routesByFamily[family.ordinal()];
            if ((kind & VERIFIED) != 0) {
                store.watchRoute(store.addRoute(routes, row), routes, row);
            } else {
                int index = store.findRoute(routes, row);
                if (index != PrefixIndex.ABSENT) {
                    store.removeRoute(index);
                }
            }
        }
    }

    /** Drops the routes, and outdates the messages that were decoded for this peer. */
    void close() {
        state = PeerState.createInitial(this, false);
        for (RouteStore routes : routesByFamily) {
            routes.close();
        }
    }
}
