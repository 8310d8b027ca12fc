package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.hopproof.net.MetricSet;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RouterEnforcement;

/** The warnings and the metrics about some BGP routers. Immutable. */
record EnforcementHealth(List<RouterEnforcement> routers) {
    /** The routers must be those of one network. */
    List<String> findWarnings() {
        List<String> warnings = new ArrayList<>();
        for (RouterEnforcement router : routers) {
            String name = "the router at " + router.address();
            if (router.mode() == Mode.REPORT_ONLY && router.leakCount() > 0) {
                warnings.add(name + " is in report-only mode and keeps " + router.leakCount()
                        + " leaks; run 'hopproof enforcement routes'");
            }
            if (router.isOverLimit()) {
                warnings.add("rejections would leave " + router.unroutedPrefixCount() + " prefixes of " + name
                        + " without a route, which is over the limit for a neighbor, so the incident that exceeds it keeps its routes;"
                        + " run 'hopproof enforcement routes'");
            }
            if (router.unfilteredCount() > 0) {
                warnings.add(name + " still accepts " + router.unfilteredCount() + " leaks; check that it loads the"
                        + " import filter and checks its routes again, and run 'hopproof enforcement routes'");
            }
            if (router.wronglyDeniedCount() > 0) {
                warnings.add(name + " denies " + router.wronglyDeniedCount() + " routes that its import filter should"
                        + " accept; check that it loads the current filter for its mode, from its watcher or over RTR");
            }
            if (router.malformedCount() > 0) {
                warnings.add(router.malformedCount() + " routes of " + name + " have a malformed path, such as one"
                        + " with an AS_SET. An import filter denies none of them; for a router that takes rejections,"
                        + " run 'hopproof enforcement routes'");
            }
            if (router.missingTokenCount() > 0) {
                warnings.add(router.missingTokenCount() + " routes of " + name + " lack this network's link token,"
                        + " or have an expired one; load 'hopproof tokens export', and put the hopproof steps of the import policy after any"
                        + " step that deletes communities");
            }
            if (router.clusterId() != null) {
                warnings.add(name + " has the cluster id " + router.clusterId() + ", which is not its router id;"
                        + " a router that shares it drops this one's routes for a prefix with a leak."
                        + " In FRR, run 'no bgp cluster-id'");
            }
            if (router.inheritingAggregate() != null) {
                warnings.add(
                        name + " keeps the leaks inside its as-set aggregate " + router.inheritingAggregate()
                                + ", which a rejection would withdraw; add 'route-map HOPPROOF-AGGREGATE' to it,"
                                + " or call that map in its own, after replacing large communities and before setting local-AS");
            }
            if (router.suppressesFibPending()) {
                warnings.add(name + " keeps the routes of prefixes that have only leaks, because a rejection would"
                        + " outlast its leak; run 'no bgp suppress-fib-pending', and reset the node's session");
            }
        }
        return warnings;
    }

    /** Returns the warning about a network's {@code heldCount} routes. The routers must be those of that network. */
    String describeHolds(long heldCount) {
        long rejectedCount =
                sumCounts(router -> router.mode() == Mode.ENFORCE ? router.leakCount() - router.unfilteredCount() : 0);
        boolean keepsSomeLeaks = routers.stream()
                .anyMatch(router ->
                        router.isOverLimit() || router.inheritingAggregate() != null || router.suppressesFibPending());
        String rejections = ", and this host has its routers reject "
                + (keepsSomeLeaks && rejectedCount > 0 ? "at most " : "") + rejectedCount + " routes";
        return heldCount + " leaks are held without a proof while the log is stale (leak_held)"
                + (routers.isEmpty() ? "" : rejections) + "; 'hopproof enforcement release' ends the holds";
    }

    void addMetrics(MetricSet series) {
        series.addGauge(
                "report_only_routers",
                "BGP routers whose routes are not changed.",
                sumCounts(router -> router.mode() == Mode.REPORT_ONLY ? 1 : 0));
        series.addGauge(
                "malformed_routes",
                "Routes of routers with a malformed path and no exemption.",
                sumCounts(RouterEnforcement::malformedCount));
        series.addGauge(
                "unfiltered_leaks",
                "Leaks that a router's import filter should deny, and does not.",
                sumCounts(RouterEnforcement::unfilteredCount));
        series.addGauge(
                "wrongly_denied_routes",
                "Routes that a router's import filter denies, and should not.",
                sumCounts(RouterEnforcement::wronglyDeniedCount));
        series.addGauge(
                "exempt_routes", "Routes that an exemption keeps in use.", sumCounts(RouterEnforcement::exemptCount));
        series.addGauge(
                "unrouted_prefixes",
                "Prefixes with only rejected routes and no covering one, summed over the BGP routers.",
                sumCounts(RouterEnforcement::unroutedPrefixCount));
        series.addGauge(
                "routers_over_limit",
                "BGP routers that keep those routes, because the prefixes are too many.",
                sumCounts(router -> router.isOverLimit() ? 1 : 0));
        series.addGauge(
                "routes_without_own_token",
                "Routes from the neighbors of BGP routers that lack the network's own link token.",
                sumCounts(RouterEnforcement::missingTokenCount));
        series.addGauge(
                "routers_with_cluster_id",
                "BGP routers whose cluster id is not their router id.",
                sumCounts(router -> router.clusterId() == null ? 0 : 1));
        series.addGauge(
                "partly_enforced_routers",
                "BGP routers that keep some leaks, because a rejection would do harm with their configuration.",
                sumCounts(router -> router.inheritingAggregate() != null || router.suppressesFibPending() ? 1 : 0));
    }

    private long sumCounts(ToIntFunction<RouterEnforcement> count) {
        return routers.stream().mapToLong(count::applyAsInt).sum();
    }
}
