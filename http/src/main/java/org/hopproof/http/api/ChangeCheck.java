package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a change of policy would cut the network off from a neighbor that its routers use. It reports only
 * what the change makes worse, so an earlier mistake blocks no other change. Immutable.
 *
 * @param base the committed policy, or null if the node has none or cannot read it
 * @param preview the watched routes under {@code proposed}
 */
record ChangeCheck(
        @Nullable Policy base,
        Policy proposed,
        PolicyAdvisor advisor,
        Verifier.Preview preview,
        List<RouterStatus> routers) {

    /** Returns why the change needs {@code force}, or null. */
    @Nullable
    String findRefusal() {
        List<String> causes = new ArrayList<>();
        int[] droppedInUse =
                advisor.streamProvidersInUse().filter(this::isDropped).toArray();
        List<String> downRouters = routers.stream()
                .filter(router -> !router.isEstablished())
                .map(RouterStatus::address)
                .toList();
        int[] dropped = base == null
                ? new int[0]
                : IntStream.of(base.providers()).filter(this::isDropped).toArray();
        if (droppedInUse.length > 0) {
            causes.add("the new policy omits the providers " + AsnNames.format(droppedInUse)
                    + ", from which the routers hold " + advisor.countRoutes(droppedInUse)
                    + " routes, so other members would reject this network's routes through them as leaks");
        } else if (dropped.length > 0 && !downRouters.isEmpty()) {
            causes.add("the new policy omits the providers " + AsnNames.format(dropped)
                    + ", which the routers at " + String.join(", ", downRouters)
                    + " may still use: they have no session with this node");
        } else if (dropped.length > 0 && hasRouter() && !keepsProviderInUse()) {
            causes.add("the new policy omits the providers " + AsnNames.format(dropped)
                    + " and lists none from which the routers hold a route, so they may use these by a static route");
        }
        // A stated role selects the procedure whatever the policy says.
        int[] rejectedNeighbors = preview.changes().stream()
                .filter(change -> change.after() == Verdict.INVALID && change.route().role == Role.UNSPECIFIED)
                .mapToInt(change -> change.route().path[0])
                .filter(neighbor -> !isAmong(droppedInUse, neighbor))
                .distinct()
                .toArray();
        if (rejectedNeighbors.length > 0) {
            causes.add("this node would reject routes from " + AsnNames.format(rejectedNeighbors)
                    + " as leaks, which it accepts now");
        }
        return causes.isEmpty() ? null : String.join("; ", causes);
    }

    private boolean hasRouter() {
        return !routers.isEmpty() || preview.watchedRouteCount() > 0;
    }

    /** The node sees no exports, so only a working upstream that stays shows that a provider without routes is unused. */
    private boolean keepsProviderInUse() {
        return IntStream.of(proposed.providers()).anyMatch(provider -> advisor.countRoutes(new int[] {provider}) > 0);
    }

    private boolean isDropped(int provider) {
        return proposed.getRelation(provider) != Relation.PROVIDER
                && (base == null || base.getRelation(provider) == Relation.PROVIDER);
    }

    private static boolean isAmong(int[] asns, int asn) {
        return IntStream.of(asns).anyMatch(element -> element == asn);
    }
}
