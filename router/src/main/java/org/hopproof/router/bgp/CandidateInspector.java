package org.hopproof.router.bgp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import org.hopproof.core.path.Update;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.facts.FilteringRouter.OtherRoutes;
import org.hopproof.router.session.LeakInspector;
import org.hopproof.router.session.RouteVerdict;

/** A BGP session carries the routes after the import policy, which tags those that it denies. */
record CandidateInspector(CandidateRoutes routes, int asn) implements LeakInspector {
    @Override
    public int inspectLeak(Update leak) {
        int firstIndex = routes.prefixes.findPrefix(leak);
        if (firstIndex == ABSENT) {
            // It has been withdrawn, so no rejection leaves its prefix without a route.
            return FilteringRouter.HAS_OTHER_ROUTE;
        }
        int flags = 0;
        int index = firstIndex;
        do {
            if (routes.isAccepted(index)) {
                flags |= FilteringRouter.HAS_OTHER_ROUTE;
            }
            if (routes.getVerdictCode(index) == RouteVerdict.LEAK && routes.hasPathOf(index, leak)) {
                flags |= inspectRoute(index);
            }
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
        return (flags & FilteringRouter.HAS_OTHER_ROUTE) == 0 && routes.hasCoveringRoute(leak)
                ? flags | FilteringRouter.HAS_OTHER_ROUTE
                : flags;
    }

    private int inspectRoute(int index) {
        if (RouterCommunities.isDenied(routes.readVerifiedRoute(index), asn)) {
            return FilteringRouter.DENIED | FilteringRouter.TAGGED;
        }
        return routes.encoder.isInternalRoute(routes.getAttributes(index))
                ? FilteringRouter.ACCEPTED_OVER_IBGP
                : FilteringRouter.ACCEPTED;
    }

    @Override
    public OtherRoutes inspectOtherRoutes() {
        // An exempt route is not rejected.
        long malformedCount =
                routes.store.streamMalformedRoutes().filter(routes::isRejected).count();
        return new OtherRoutes(routes.store.countTaggedNonLeaks(), (int) malformedCount);
    }
}
