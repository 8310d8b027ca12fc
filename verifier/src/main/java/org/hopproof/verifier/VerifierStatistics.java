package org.hopproof.verifier;

import java.util.Map;

/**
 * The totals of a host's verifiers since its start. The maps are keyed by the labels of verdicts and reasons.
 *
 * @param verdicts first results and changes of watched routes, by verdict
 * @param lookups results of paths that are not watched, by verdict
 * @param provenLeaks how often a watched route began to have a proven leak
 * @param leakingRoutes the watched routes that have one now
 * @param blockedHops how often a hop entered a {@link WatchedTable#listBlockedHops} list
 * @param reasons those of {@code verdicts} that are not Valid, by reason; {@code timeout} counts the missed deadlines
 * @param watchedRouteBytes the memory of the watched routes
 * @param freeRouteBytes what further watched routes may take; at 0 they are refused
 * @param unwatchedRoutes the announcements that were refused at a limit of watched routes
 * @param routeVerdicts the watched routes that have a result, by their present verdict
 */
public record VerifierStatistics(
        Map<String, Long> verdicts,
        Map<String, Long> reasons,
        long sentQuestions,
        long verifiedAnswers,
        Map<String, Long> failedQuestions,
        long watchedRoutes,
        long pushedChanges,
        long answerCacheBytes,
        long watchedRouteBytes,
        long freeRouteBytes,
        long unwatchedRoutes,
        int connectedHosts,
        Map<String, Long> lookups,
        long provenLeaks,
        long leakingRoutes,
        long blockedHops,
        Map<String, Long> routeVerdicts) {}
