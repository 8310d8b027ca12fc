package org.hopproof.router.bmp;

import org.hopproof.core.HashSlots;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.session.DecodedRoutes;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;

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

    /** The session has ADD-PATH, but the router omitted the row's identifier. */
    static final int MISSING_PATH_ID = 16;

    final int asn;

    /** Decoders on other threads read it. */
    volatile PeerState state;

    boolean hasSentRoutes;

    private final BmpSession connection;

    /** By {@link Family#ordinal}. */
    private final RouteStore[] routesByFamily = new RouteStore[Family.values().length];

    private final UnidentifiedRoutes[] unidentifiedByFamily = new UnidentifiedRoutes[Family.values().length];

    /** The set of families whose first pre-policy table has ended. */
    private int completeFamilies;

    private boolean isMissingPathIdLogged;

    /** The set of families that have had a pre-policy route. */
    private int prePolicyFamilies;

    MonitoredPeer(int asn, boolean isInternal, BmpSession connection) {
        this.asn = asn;
        this.connection = connection;
        for (Family family : Family.values()) {
            createRoutes(family);
        }
        state = PeerState.createInitial(this, isInternal);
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
        hasSentRoutes |= startRow < endRow;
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
                connection.logWarning("malformed_path: a path from the peer " + Asn.format(asn) + " starts with "
                        + Asn.format(routes.getDetail(row)) + "; its routes get no verdict");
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
            store.watchRoute(store.addRoute(routes, row), routes, row);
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
            unidentifiedByFamily[family.ordinal()].announceRoute(routes, row, isInFirstTable);
        } else if (!isInFirstTable) {
            unidentifiedByFamily[family.ordinal()].withdrawPrefix(routes, row);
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
