package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import org.hopproof.core.path.Update;

/**
 * What the node has learned of one router's cluster. FRR adds its cluster id to the node's copies, so a router with the
 * same id drops them. Where that would leave it without a route, the prefix keeps its leak instead.
 *
 * <p>Runs on the listener's event loop only.
 */
final class ClusterState {
    private final CandidateRoutes routes;
    private final int routerId;

    /** The routers from which this one has received a route over iBGP. */
    private final IntOpenHashSet originatorIds = new IntOpenHashSet();

    /** The cluster id with which the router last reflected a route to the node, or 0. */
    private int clusterId;

    private boolean isFrr;

    ClusterState(CandidateRoutes routes, int routerId) {
        this.routes = routes;
        this.routerId = routerId;
    }

    /** Returns 0 unless the cluster id is known and differs from the router id. */
    int getConfiguredClusterId() {
        return clusterId == routerId ? 0 : clusterId;
    }

    /** {@code reflection} is from {@link AttributeEncoder#readReflection}. */
    void recordRoute(long reflection) {
        int newClusterId = (int) (reflection >> Integer.SIZE);
        if (newClusterId != 0 && (originatorIds.add((int) reflection) || newClusterId != clusterId)) {
            clusterId = newClusterId;
            routes.router.updateClusterConflict();
        }
    }

    /** {@code newClusterId} is from {@link AttributeEncoder#readFrrClusterId}. */
    void recordRejection(int newClusterId) {
        if (newClusterId != 0 && (!isFrr || newClusterId != clusterId)) {
            clusterId = newClusterId;
            isFrr = true;
            routes.router.updateClusterConflict();
        }
    }

    /** Returns whether this router receives the routes of {@code sender}, and drops their copies. */
    boolean dropsCopiesFrom(ClusterState sender) {
        return sender.isFrr
                && sender.routerId != routerId
                && sender.clusterId == clusterId
                && originatorIds.contains(sender.routerId);
    }

    /**
     * Returns whether this router must keep the leak of {@code prefix}. That holds for the router whose copies would be
     * dropped, and for those that have its leak in place of its valid route.
     */
    boolean mustKeepLeak(Update prefix, List<CandidateRoutes> allRoutes) {
        List<CandidateRoutes> senders = allRoutes.stream()
                .filter(other -> other.hasAcceptedExternalRoute(prefix, pathHash -> true))
                .toList();
        if (senders.size() != 1) {
            return false;
        }
        CandidateRoutes sender = senders.get(0);
        int senderId = sender.cluster.routerId;
        return !sender.router.isReportOnly()
                && sender.cluster.hasRejectedRouteFrom(prefix, 0)
                && (senderId == routerId || hasRejectedRouteFrom(prefix, senderId))
                && allRoutes.stream()
                        .anyMatch(receiver -> receiver.cluster.dropsCopiesFrom(sender.cluster)
                                && !receiver.hasMatchingRoute(
                                        prefix,
                                        index -> receiver.isAccepted(index)
                                                && receiver.readOriginatorId(index) != senderId));
    }

    /** {@code originatorId} is 0 for the router's own neighbors. */
    private boolean hasRejectedRouteFrom(Update prefix, int originatorId) {
        return routes.hasMatchingRoute(
                prefix, index -> routes.isRejected(index) && routes.readOriginatorId(index) == originatorId);
    }
}
