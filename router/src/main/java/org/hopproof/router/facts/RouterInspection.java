package org.hopproof.router.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.facts.FilteringRouter.OtherRoutes;
import org.hopproof.router.facts.LeakGroup.Source;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.jspecify.annotations.Nullable;

/** What a {@link FilteringRouter} showed of its leaks at one time, and what the filter meant for them. Immutable. */
public final class RouterInspection {
    /** A router's other work waits for about this many lookups. */
    private static final int SLICE_ROUTE_COUNT = 4096;

    /** One leak. */
    public record Route(LeakGroup group, PrefixKey prefix, int flags, boolean isDeniedByFilter) {
        /** The clients of a route server have other routes, which it cannot see. */
        boolean isUnrouted() {
            return (flags & FilteringRouter.HAS_OTHER_ROUTE) == 0 && group.route().role != Role.ROUTE_SERVER_CLIENT;
        }

        boolean isInUse() {
            return hasFlag(FilteringRouter.ACCEPTED) || hasFlag(FilteringRouter.ACCEPTED_OVER_IBGP);
        }

        boolean hasFlag(byte flag) {
            return (flags & flag) != 0;
        }

        Update createUpdate() {
            Update route = group.route().copy();
            prefix.copyTo(route);
            return route;
        }
    }

    private final String address;
    private final List<LeakGroup> groups;
    private final List<byte[]> flags;
    private final RouteFilter filter;
    private final Set<Fact> facts;
    private final EnforcementRules rules;
    private final Map<Source, Set<PrefixKey>> releasedPrefixes;
    private final Set<KeptRoute> keptRoutes;
    private final RouterEnforcement status;
    private final int mismatchCount;

    /** @param releasedSources those that were over the limit before */
    public RouterInspection(
            String address,
            int missingTokenCount,
            OtherRoutes otherRoutes,
            List<LeakGroup> groups,
            List<byte[]> flags,
            RouteFilter filter,
            EnforcementRules rules,
            Set<Source> releasedSources) {
        this.address = address;
        this.groups = groups;
        this.flags = flags;
        this.filter = filter;
        this.rules = rules;
        facts = filter.collectFacts();
        keptRoutes = new HashSet<>(filter.keptRoutes());
        Map<Source, Set<PrefixKey>> unroutedPrefixes = new HashMap<>();
        streamRoutes()
                .filter(route -> route.isUnrouted() && findExemption(route, rules) == null)
                .forEach(route -> unroutedPrefixes
                        .computeIfAbsent(route.group.getSource(), source -> new HashSet<>())
                        .add(route.prefix));
        releasedPrefixes =
                UnroutedLimit.findReleasedPrefixes(unroutedPrefixes, rules.getMaxUnroutedPrefixes(), releasedSources);
        int[] counts = new int[Action.values().length];
        int wronglyDeniedCount = otherRoutes.taggedCount();
        int wronglyAcceptedCount = 0;
        for (Iterator<Route> routes = streamRoutes().iterator(); routes.hasNext(); ) {
            Route route = routes.next();
            Action action = findAction(route);
            counts[action.ordinal()]++;
            wronglyDeniedCount += (route.hasFlag(FilteringRouter.TAGGED) && isLeftInUse(action)) ? 1 : 0;
            // No filter of this router removes a route that it has only over iBGP.
            if (action == Action.STILL_IN_USE && route.hasFlag(FilteringRouter.ACCEPTED) && !isKept(route)) {
                wronglyAcceptedCount++;
            }
        }
        mismatchCount = wronglyDeniedCount + wronglyAcceptedCount;
        int exemptCount = counts[Action.EXEMPT.ordinal()];
        status = RouterEnforcement.createForFilter(
                address,
                rules.getRouterMode(address),
                IntStream.of(counts).sum() - exemptCount,
                otherRoutes.malformedCount(),
                exemptCount,
                (int) unroutedPrefixes.values().stream()
                        .flatMap(Set::stream)
                        .distinct()
                        .count(),
                !releasedPrefixes.isEmpty(),
                missingTokenCount,
                counts[Action.STILL_IN_USE.ordinal()] + counts[Action.NOT_IN_FILTER.ordinal()],
                wronglyDeniedCount);
    }

    private static boolean isLeftInUse(Action action) {
        return action == Action.EXEMPT || action == Action.OVER_LIMIT || action == Action.WOULD_REJECT;
    }

    /** The limit of one router keeps a route at all of them. */
    private boolean isKept(Route route) {
        return keptRoutes.contains(new KeptRoute(route.prefix, route.group.getFirstAsn()));
    }

    /** Returns the number of routes that show that the router has not applied the filter for its mode. */
    public int getMismatchCount() {
        return mismatchCount;
    }

    /** Asks {@code router} for the flags of {@code groups}, a slice at a time. */
    public static CompletableFuture<List<byte[]>> readFlags(FilteringRouter router, List<LeakGroup> groups) {
        List<byte[]> flags = new ArrayList<>();
        CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
        for (int start = 0, end = 0; start < groups.size(); start = end) {
            for (int routeCount = 0; end < groups.size() && routeCount < SLICE_ROUTE_COUNT; end++) {
                routeCount += groups.get(end).prefixes().size();
            }
            List<LeakGroup> slice = groups.subList(start, end);
            completion = completion.thenComposeAsync(
                    unused -> router.inspectRoutes(slice).thenAccept(flags::addAll));
        }
        return completion.thenApply(unused -> flags);
    }

    public Stream<Route> streamRoutes() {
        return IntStream.range(0, groups.size()).boxed().flatMap(groupIndex -> {
            LeakGroup group = groups.get(groupIndex);
            boolean isDenied = group.findDenyingFact(facts) != null;
            return IntStream.range(0, group.prefixes().size())
                    .mapToObj(index ->
                            new Route(group, group.prefixes().get(index), flags.get(groupIndex)[index], isDenied));
        });
    }

    /** Returns the prefixes that stay in use because of the limit. A router that only reports loses none. */
    public Map<Source, Set<PrefixKey>> getReleasedPrefixes() {
        return status.mode() == Mode.ENFORCE ? releasedPrefixes : Map.of();
    }

    public RouterEnforcement getStatus() {
        return status;
    }

    private static @Nullable Exemption findExemption(Route route, EnforcementRules exemptions) {
        return exemptions.hasExemptions() ? exemptions.findExemption(route.createUpdate(), route.group.leaker()) : null;
    }

    private Action findAction(Route route) {
        if (findExemption(route, rules) != null) {
            return Action.EXEMPT;
        }
        Set<PrefixKey> released = releasedPrefixes.isEmpty() ? null : releasedPrefixes.get(route.group.getSource());
        if (released != null && (released.contains(route.prefix) || !route.isDeniedByFilter)) {
            return Action.OVER_LIMIT;
        }
        if (rules.getRouterMode(address) == Mode.REPORT_ONLY) {
            return Action.WOULD_REJECT;
        }
        // With several sessions that have the route, one that accepts it decides.
        if (route.hasFlag(FilteringRouter.DENIED) && !route.isInUse()) {
            return Action.REJECTED;
        }
        if (!route.isDeniedByFilter) {
            return Action.NOT_IN_FILTER;
        }
        return route.isInUse() ? Action.STILL_IN_USE : Action.UNCONFIRMED;
    }

    public RejectedRoute createReport(Route route, int index) {
        // The tag shows what the router does, whatever the mode, an exemption or the limit intends.
        boolean isDenied = route.hasFlag(FilteringRouter.TAGGED) && !route.isInUse();
        return RejectedRoute.create(
                address,
                index,
                route.createUpdate(),
                true,
                !filter.isFresh(),
                route.group.leaker(),
                isDenied ? Action.REJECTED : findAction(route),
                findExemption(route, rules),
                route.isUnrouted());
    }
}
