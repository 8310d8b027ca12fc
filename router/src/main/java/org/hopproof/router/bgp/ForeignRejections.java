package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The paths of one prefix that only another node of the router rejects. This node returns no copy of them, which would
 * outrank the rejection. It does return one if the other node only holds its rejection, and this one has a fresh result for
 * the path. So the two need no connection for that. Reused for each prefix; not thread-safe.
 */
final class ForeignRejections {
    private final CandidateRoutes routes;
    private final IntArrayList pathHashes = new IntArrayList();
    private boolean overridesHold;

    ForeignRejections(CandidateRoutes routes) {
        this.routes = routes;
    }

    /** A hash that matches a route rejected here is dropped, so a leak that is built to collide with a valid route does not hide it. */
    void loadPrefix(IntList siblings) {
        pathHashes.clear();
        overridesHold = false;
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if (!routes.isRelayedRejection(index)) {
                continue;
            }
            int pathHash = routes.getPathHash(index);
            if (routes.isHeld(index) && hasFreshRoute(siblings, pathHash)) {
                overridesHold = true;
            } else {
                pathHashes.add(pathHash);
            }
        }
        for (int position = 0; position < siblings.size() && !pathHashes.isEmpty(); position++) {
            if (routes.isRejected(siblings.getInt(position))) {
                int pathHash = routes.getPathHash(siblings.getInt(position));
                pathHashes.removeIf((int foreignHash) -> foreignHash == pathHash);
            }
        }
    }

    private boolean hasFreshRoute(IntList siblings, int pathHash) {
        return siblings.intStream()
                .anyMatch(index -> routes.isFreshlyAccepted(index) && routes.getPathHash(index) == pathHash);
    }

    boolean rejectsRoute(int index) {
        return !pathHashes.isEmpty() && pathHashes.contains(routes.getPathHash(index));
    }

    /** Returns whether the prefix needs alternatives even if this node rejects none of its routes. */
    boolean overridesHold() {
        return overridesHold;
    }
}
