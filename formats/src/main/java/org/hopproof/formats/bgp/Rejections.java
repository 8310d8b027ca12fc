package org.hopproof.formats.bgp;

import java.util.stream.IntStream;
import org.hopproof.core.path.Update;

/** The route by which a node makes its router reject a leak. The router lists it beside the routes as received. */
public final class Rejections {
    /** {@code asn:7910:hash} on a rejection is the hash of the rejected AS path, by which another node knows the route. */
    public static final int REJECTED_PATH_FUNCTION = 7910;

    private Rejections() {}

    /** A route from a neighbor has a path, so no community makes it a rejection. */
    public static boolean isRejection(Update route) {
        return route.pathLength == 0
                && !route.hasAsSet
                && IntStream.range(0, route.communityCount)
                        .anyMatch(index -> route.communities[3 * index + 1] == REJECTED_PATH_FUNCTION);
    }
}
