package org.hopproof.router.enforcement;

import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one BGP router. In report-only mode the counts are of what enforcement would do.
 *
 * @param leakCount the routes with a proven leak and no exemption
 * @param malformedCount the routes with a malformed path and no exemption
 * @param exemptCount the routes of either kind with an exemption
 * @param unroutedPrefixCount the prefixes that have only rejected routes, and no covering one
 * @param isOverLimit whether one neighbor has so many of those that an incident keeps its routes
 * @param missingTokenCount the routes from the router's own neighbors that lack a valid import token of this network
 * @param clusterId the router's cluster id if it is not its router id, once it has reflected an iBGP route to the node
 * @param inheritingAggregate an "as-set" aggregate that a rejection inside it would withdraw, so that it gets none
 * @param suppressesFibPending whether the router withholds the updates of a prefix that is not installed, so that
 *     prefixes with only rejected routes keep them
 * @param unfilteredCount the leaks that an import filter should deny, and does not
 * @param wronglyDeniedCount the routes that an import filter denies, and should not
 */
public record RouterEnforcement(
        String address,
        Mode mode,
        int leakCount,
        int malformedCount,
        int exemptCount,
        int unroutedPrefixCount,
        boolean isOverLimit,
        int missingTokenCount,
        @Nullable String clusterId,
        @Nullable String inheritingAggregate,
        boolean suppressesFibPending,
        int unfilteredCount,
        int wronglyDeniedCount) {
    /** For a router that takes rejections over BGP. */
    public RouterEnforcement(
            String address,
            Mode mode,
            int leakCount,
            int malformedCount,
            int exemptCount,
            int unroutedPrefixCount,
            boolean isOverLimit,
            int missingTokenCount,
            @Nullable String clusterId,
            @Nullable String inheritingAggregate,
            boolean suppressesFibPending) {
        this(
                address,
                mode,
                leakCount,
                malformedCount,
                exemptCount,
                unroutedPrefixCount,
                isOverLimit,
                missingTokenCount,
                clusterId,
                inheritingAggregate,
                suppressesFibPending,
                0,
                0);
    }

    public static RouterEnforcement createForFilter(
            String address,
            Mode mode,
            int leakCount,
            int malformedCount,
            int exemptCount,
            int unroutedPrefixCount,
            boolean isOverLimit,
            int missingTokenCount,
            int unfilteredCount,
            int wronglyDeniedCount) {
        return new RouterEnforcement(
                address,
                mode,
                leakCount,
                malformedCount,
                exemptCount,
                unroutedPrefixCount,
                isOverLimit,
                missingTokenCount,
                null,
                null,
                false,
                unfilteredCount,
                wronglyDeniedCount);
    }

    /** Adds the {@code routeCount} routes whose token is expired or wrong to those without one. */
    public RouterEnforcement withInvalidTokens(int routeCount) {
        return new RouterEnforcement(
                address,
                mode,
                leakCount,
                malformedCount,
                exemptCount,
                unroutedPrefixCount,
                isOverLimit,
                missingTokenCount + routeCount,
                clusterId,
                inheritingAggregate,
                suppressesFibPending,
                unfilteredCount,
                wronglyDeniedCount);
    }

    public static RouterEnforcement createEmpty(String address, Mode mode) {
        return new RouterEnforcement(address, mode, 0, 0, 0, 0, false, 0, null, null, false);
    }
}
