package org.hopproof.router.bmp;

import java.util.Arrays;
import java.util.BitSet;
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

    /** The session has ADD-PATH, but the router omitted the announcement's identifier, which is therefore 0. */
    static final int MISSING_PATH_ID = 16;

    final int asn;

    /** Decoders on other threads read it. */
    volatile PeerState state;

    private final RouterConnection connection;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    /**
     * By family, the indices of the routes that were their prefix's only announcement with {@link #MISSING_PATH_ID}. GoBGP
     * omits identifiers from its first table only, so a withdrawal with an unknown identifier refers to such a route.
     */
    private final BitSet[] soleUnidentifiedIndices = new BitSet[Family.values().length];

    private boolean isMissingPathIdLogged;

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

    MonitoredPeer(int asn, boolean isInternal, RouterConnection connection) {
        this.asn = asn;
        this.connection = connection;
        Arrays.setAll(routesByFamily, index -> createRoutes(connection));
        Arrays.setAll(soleUnidentifiedIndices, index -> new BitSet());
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
                soleUnidentifiedIndices[family.ordinal()].clear();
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
            BitSet soleIndices = soleUnidentifiedIndices[family.ordinal()];
            if ((kind & VERIFIED) == 0) {
                withdrawRoute(store, soleIndices, routes, row);
            } else if ((kind & MISSING_PATH_ID) == 0) {
                store.watchRoute(store.addRoute(routes, row), routes, row);
            } else {
                addUnidentifiedRoute(store, soleIndices, routes, row);
            }
        }
    }

    private void addUnidentifiedRoute(RouteStore store, BitSet soleIndices, DecodedRoutes routes, int row) {
        if (!isMissingPathIdLogged) {
            isMissingPathIdLogged = true;
            connection.logWarning("the router omits the ADD-PATH identifiers of the peer " + Asn.format(asn)
                    + "; for a prefix with several paths, leaks may be missing or stay listed after their withdrawal");
        }
        boolean isNew = store.findRoute(routes, row) == PrefixIndex.ABSENT;
        int index = store.addRoute(routes, row);
        soleIndices.set(index, isNew);
        store.watchRoute(index, routes, row);
    }

    private static void withdrawRoute(RouteStore store, BitSet soleIndices, DecodedRoutes routes, int row) {
        int index = store.findRoute(routes, row);
        if (index == PrefixIndex.ABSENT) {
            index = soleIndices.isEmpty() ? PrefixIndex.ABSENT : store.findRoute(routes, row, 0);
            if (index == PrefixIndex.ABSENT || !soleIndices.get(index)) {
                return;
            }
        }
        soleIndices.clear(index);
        store.removeRoute(index);
    }

    /** Drops the routes, and outdates the messages that were decoded for this peer. */
    void close() {
        state = PeerState.createInitial(this, false);
        for (RouteStore routes : routesByFamily) {
            routes.close();
        }
    }
}
