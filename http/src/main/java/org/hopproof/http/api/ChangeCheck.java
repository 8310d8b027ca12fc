package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.router.session.RouterStatus.TableState;
import org.hopproof.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a change of policy would cut the network off from a neighbor that its routers use. It reports only
 * what the change makes worse, so an earlier mistake blocks no other change. Routes that are missing or undecided
 * fail a change that they could matter to. Immutable.
 *
 * @param base the committed policy, or null if the node has none or cannot read it
 * @param preview the watched routes under {@code proposed}
 * @param routers their states before and after the scans of {@code advisor} and {@code preview}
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
        String downRouters = formatRouters(TableState.ABSENT);
        String loadingRouters = formatRouters(TableState.LOADING);
        int[] dropped = listDroppedProviders();
        int[] droppedWithRoutes =
                IntStream.of(dropped).filter(this::hasTransitRouteAtRouter).toArray();
        int[] restricted = listRestrictedNeighbors();
        if (droppedInUse.length > 0) {
            causes.add("the new policy omits the providers " + AsnNames.format(droppedInUse)
                    + ", from which the routers hold " + advisor.countRoutes(droppedInUse)
                    + " routes, so other members would reject this network's routes through them as leaks");
        } else if (dropped.length > 0 && !downRouters.isEmpty()) {
            causes.add("the new policy omits the providers " + AsnNames.format(dropped)
                    + ", which the routers at " + downRouters
                    + " may still use: they have no session with this node that carries their routes");
        } else if (!loadingRouters.isEmpty() && (base == null || dropped.length > 0 || restricted.length > 0)) {
            causes.add("the routers at " + loadingRouters + " are still sending their tables, so the change cannot be"
                    + " checked against all routes yet; try again when they have finished");
        } else if (droppedWithRoutes.length > 0) {
            causes.add("the new policy omits the providers " + AsnNames.format(droppedWithRoutes)
                    + ", from which the routers hold routes that this node does not watch");
        } else if (dropped.length > 0 && hasRouter() && !keepsProviderInUse()) {
            causes.add("the new policy omits the providers " + AsnNames.format(dropped)
                    + " and lists none from which the routers hold a route, so they may use these by a static route");
        }
        int[] rejectedNeighbors = IntStream.of(restricted)
                .filter(preview.rejectedNeighbors()::contains)
                .filter(neighbor -> !isAmong(droppedInUse, neighbor))
                .toArray();
        if (rejectedNeighbors.length > 0) {
            causes.add("this node would reject routes from " + AsnNames.format(rejectedNeighbors)
                    + " as leaks, which it accepts now");
        }
        int[] undecidedNeighbors = IntStream.of(restricted)
                .filter(preview.undecidedNeighbors()::contains)
                .toArray();
        if (causes.isEmpty() && undecidedNeighbors.length > 0) {
            causes.add("this node may reject routes from " + AsnNames.format(undecidedNeighbors)
                    + " as leaks: the log or a network on their paths has not answered; try again when it does");
        }
        return causes.isEmpty() ? null : String.join("; ", causes);
    }

    /** Returns whether this check, if it passes, also clears the change from {@code otherBase} to {@code otherProposed}. */
    boolean coversChange(@Nullable Policy otherBase, Policy otherProposed) {
        if (Objects.equals(base, otherBase) && proposed.equals(otherProposed)) {
            return true;
        }
        ChangeCheck other = new ChangeCheck(otherBase, otherProposed, advisor, preview, routers);
        return otherBase != null
                && other.listDroppedProviders().length == 0
                && IntStream.of(other.listRestrictedNeighbors()).allMatch(this::isRestricted);
    }

    private int[] listDroppedProviders() {
        return base == null
                ? new int[0]
                : IntStream.of(base.providers()).filter(this::isDropped).toArray();
    }

    private int[] listRestrictedNeighbors() {
        return IntStream.of(proposed.getNeighbors())
                .filter(this::isRestricted)
                .distinct()
                .toArray();
    }

    /** Returns whether the routes of {@code neighbor} without a role would newly get the stricter, upstream procedure. */
    private boolean isRestricted(int neighbor) {
        return proposed.isPeerOrCustomer(neighbor) && (base == null || !base.isPeerOrCustomer(neighbor));
    }

    private String formatRouters(TableState tableState) {
        return routers.stream()
                .filter(router -> router.tableState() == tableState)
                .map(RouterStatus::address)
                .distinct()
                .collect(Collectors.joining(", "));
    }

    /** A router's counts include the routes that the verifier has refused at its limit, which {@code advisor} lacks. */
    private boolean hasTransitRouteAtRouter(int provider) {
        return routers.stream()
                .flatMap(router -> router.neighbors().stream())
                .anyMatch(neighbor -> neighbor.asn() == Asn.toLong(provider)
                        && (neighbor.role() == Role.PROVIDER || neighbor.role() == Role.UNSPECIFIED));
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
