package org.hopproof.router.bgp;

import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.router.session.RouteVerdict;

/** The large communities between a router and its node. Their first field is the network's own ASN. */
public final class RouterCommunities {
    /** {@code asn:7908:code} says why the node returns a route: a {@link RouteVerdict} or one of the codes below. */
    public static final int VERDICT_FUNCTION = 7908;

    /** {@code asn:7909:code} states a property that the router cannot otherwise send to the node. */
    private static final int PROPERTY_FUNCTION = 7909;

    /** BIRD has not resolved the next hop, or a filter has made the route unreachable. It ranks both last. */
    static final int UNREACHABLE_PROPERTY = 4;

    /** The route has the community LLGR_STALE in FRR. */
    static final int STALE_PROPERTY = 6;

    /** The network originates the route as an aggregate, so its AS path only lists the ASNs of other routes. */
    static final int AGGREGATE_PROPERTY = 7;

    /** An FRR router of the network originates the route, which has an AS path. */
    static final int ORIGINATED_PROPERTY = 8;

    /** The route's global IPv6 next hop is outside the subnets of FRR's eBGP links. */
    static final int OFF_LINK_PROPERTY = 9;

    /** An eBGP route has the next hop "::" and no AS_SET. An aggregate without the route map can inherit it. */
    static final int NO_NEXT_HOP_PROPERTY = 10;

    /** Replaces {@link #AGGREGATE_PROPERTY} on iBGP export. An aggregate without the route map can inherit it. */
    static final int EXPORTED_AGGREGATE_PROPERTY = 11;

    /** The import filter has denied the route, which stays only so that the node sees it. */
    private static final int DENIED_PROPERTY = 13;

    /**
     * The properties above this one, up to twice its value, name the next hop alias of an iBGP session. Unlike {@link
     * #ALIAS_FUNCTION} they are set by no configuration that passes them on to another router.
     */
    private static final int INTERNAL_ALIAS_BASE = 1000;

    /** {@code asn:9234:number} is the neighbor's role. The router may attach it and the next two on import. */
    public static final int ROLE_FUNCTION = 9234;

    /** {@code asn:9235:neighbor} is the ASN of the session's peer, which must be first in the path. */
    public static final int NEIGHBOR_FUNCTION = 9235;

    /** {@code asn:9236:number} names an alias for a next hop that iBGP cannot carry; see {@link NextHops}. */
    public static final int ALIAS_FUNCTION = 9236;

    /** A route that the router learned over eBGP, for a prefix with a rejected route. */
    public static final byte EXTERNAL_ALTERNATIVE = 5;

    /** The same for a route that the router learned over iBGP. */
    public static final byte INTERNAL_ALTERNATIVE = 6;

    /** Beside the code of a leak: the node has a stale log, and only holds the rejection. */
    static final byte HELD_REJECTION = 7;

    /** Returned by {@link #findValue} for a community that is absent or has several values. */
    static final long NO_VALUE = -1;

    private RouterCommunities() {}

    /**
     * Sets the role and the neighbor of {@code route} to those that its communities state, and removes from its path what
     * the router prepended on import. Returns whether the route has an import token of {@code asn}.
     */
    static boolean readNeighbor(Update route, int asn) {
        int roleCount = 0;
        int role = 0;
        int neighborCount = 0;
        int neighborAsn = 0;
        boolean hasImportToken = false;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            if (route.communities[offset] == asn) {
                int function = route.communities[offset + 1];
                if (function == ROLE_FUNCTION) {
                    role = route.communities[offset + 2];
                    roleCount++;
                } else if (function == NEIGHBOR_FUNCTION) {
                    neighborAsn = route.communities[offset + 2];
                    neighborCount++;
                }
                hasImportToken |= LinkTokens.getMarker(function) == LinkTokens.IMPORT_MARKER;
            }
        }
        route.role = roleCount == 1 ? PeeringRoles.decodeRole(role) : Role.UNSPECIFIED;
        route.neighborAsn = neighborCount == 1 ? neighborAsn : 0;
        removeImportPrepends(route, asn);
        return hasImportToken;
    }

    /**
     * Removes the network's own ASN from the start of the path, and any ASN before the stated neighbor, such as that of
     * FRR's {@code local-as}. A neighbor gains nothing by adding those itself: it could as well announce the rest alone.
     */
    private static void removeImportPrepends(Update route, int asn) {
        int start = 0;
        while (start < route.pathLength && route.path[start] == asn) {
            start++;
        }
        if (route.neighborAsn != 0 && route.role != Role.ROUTE_SERVER) {
            int position = start;
            while (position < route.pathLength && route.path[position] != route.neighborAsn) {
                position++;
            }
            start = position < route.pathLength ? position : start;
        }
        if (start > 0) {
            route.pathLength -= start;
            System.arraycopy(route.path, start, route.path, 0, route.pathLength);
        }
    }

    /** Returns the first half of the import token of {@code asn}, or 0 unless the route has exactly one. */
    static long findImportToken(Update route, int asn) {
        long token = 0;
        int matchCount = 0;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            int function = route.communities[offset + 1];
            if (route.communities[offset] == asn && LinkTokens.getMarker(function) == LinkTokens.IMPORT_MARKER) {
                token = LinkTokens.getToken(function, route.communities[offset + 2]);
                matchCount++;
            }
        }
        return matchCount == 1 ? token : 0;
    }

    /** Returns the unsigned last field of the community {@code asn:function:*}, or {@link #NO_VALUE}. */
    static long findValue(Update route, int asn, int function) {
        long value = NO_VALUE;
        int matchCount = 0;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            if (route.communities[offset] == asn && route.communities[offset + 1] == function) {
                value = Integer.toUnsignedLong(route.communities[offset + 2]);
                matchCount++;
            }
        }
        return matchCount == 1 ? value : NO_VALUE;
    }

    /** Returns the number of an iBGP session's next hop alias, or {@link #NO_VALUE} unless there is exactly one. */
    static long findInternalAlias(Update route, int asn) {
        long alias = NO_VALUE;
        int matchCount = 0;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            int property = route.communities[offset + 2];
            if (route.communities[offset] == asn
                    && route.communities[offset + 1] == PROPERTY_FUNCTION
                    && property > INTERNAL_ALIAS_BASE
                    && property < 2 * INTERNAL_ALIAS_BASE) {
                alias = (long) property - INTERNAL_ALIAS_BASE;
                matchCount++;
            }
        }
        return matchCount == 1 ? alias : NO_VALUE;
    }

    /** Returns whether {@code route}, as it is after the import policy, has the tag of a denied leak. */
    public static boolean isDenied(Update route, int asn) {
        return hasProperty(route, asn, DENIED_PROPERTY);
    }

    static boolean hasProperty(Update route, int asn, int property) {
        return hasCommunity(route, asn, PROPERTY_FUNCTION, property);
    }

    static boolean hasCommunity(Update route, int asn, int function, int value) {
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            if (route.communities[offset] == asn
                    && route.communities[offset + 1] == function
                    && route.communities[offset + 2] == value) {
                return true;
            }
        }
        return false;
    }
}
