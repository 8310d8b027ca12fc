package org.hopproof.router.bgp;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.router.session.RouteVerdict;

/** The large communities between a router and its node. Their first field is the network's own ASN. */
public final class RouterCommunities {
    /** {@code asn:7908:code} says why the node returns a route: a {@link RouteVerdict} or one of the codes below. */
    public static final int VERDICT_FUNCTION = 7908;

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

    /** Returned by {@link #findValue} for a community that is absent or has several values. */
    static final long NO_VALUE = -1;

    private RouterCommunities() {}

    /** Sets the role and the neighbor of {@code route} to those that its communities state. */
    static void readNeighbor(Update route, int asn) {
        long role = findValue(route, asn, ROLE_FUNCTION);
        long neighborAsn = findValue(route, asn, NEIGHBOR_FUNCTION);
        route.role = role == NO_VALUE ? Role.UNSPECIFIED : PeeringRoles.decodeRole((int) role);
        route.neighborAsn = neighborAsn == NO_VALUE ? 0 : (int) neighborAsn;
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
}
