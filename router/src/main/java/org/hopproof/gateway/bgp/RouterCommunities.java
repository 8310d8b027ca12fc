package org.hopproof.gateway.bgp;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.bgp.message.PeeringRoles;

/** The large communities between a router and its node. Their first field is the network's own ASN. */
public final class RouterCommunities {
    /** {@code asn:7908:code} is the verdict that the node attaches. */
    public static final int VERDICT_FUNCTION = 7908;

    /** {@code asn:9234:number} is the neighbor's role, which the router may attach on import. */
    public static final int ROLE_FUNCTION = 9234;

    public static final byte VALID = 1;
    public static final byte INVALID = 2;
    public static final byte UNKNOWN = 3;
    public static final byte MALFORMED = 4;

    private RouterCommunities() {}

    /** A refusal for another reason than the path itself is {@link #UNKNOWN}, so that the router keeps the route. */
    public static byte encodeVerdict(Result result) {
        return switch (result.verdict) {
            case VALID -> VALID;
            case INVALID -> INVALID;
            case UNKNOWN -> UNKNOWN;
            case REFUSED -> result.reason == Reason.MALFORMED_PATH ? MALFORMED : UNKNOWN;
        };
    }

    /** Returns whether the shipped router configurations reject a route with {@code verdictCode}. */
    static boolean isRejected(byte verdictCode) {
        return verdictCode == INVALID || verdictCode == MALFORMED;
    }

    /** Returns the role that {@code route} states, or {@link Role#UNSPECIFIED} if it states none or several. */
    static Role findRole(Update route, int asn) {
        Role role = Role.UNSPECIFIED;
        int roleCount = 0;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            if (route.communities[offset] == asn && route.communities[offset + 1] == ROLE_FUNCTION) {
                role = PeeringRoles.decodeRole(route.communities[offset + 2]);
                roleCount++;
            }
        }
        return roleCount == 1 ? role : Role.UNSPECIFIED;
    }
}
