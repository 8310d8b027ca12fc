package org.hopproof.router.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.router.enforcement.PrefixKey;

/**
 * What a router denies on import. Immutable; both lists are sorted.
 *
 * @param isFresh false while the log is stale, when the patterns are only held
 * @param keptRoutes the routes that stay in use although the patterns prove their leak
 */
public record RouteFilter(boolean isFresh, List<LeakPattern> patterns, List<KeptRoute> keptRoutes) {
    public static final RouteFilter EMPTY = new RouteFilter(false, List.of(), List.of());

    /** An exempt route, or one whose incident is over the limit. */
    public record KeptRoute(PrefixKey prefix, int firstAsn) {
        static final Comparator<KeptRoute> ORDER =
                Comparator.comparing(KeptRoute::prefix).thenComparing(KeptRoute::firstAsn, Integer::compareUnsigned);
    }

    public Set<Fact> collectFacts() {
        return patterns.stream().flatMap(LeakPattern::streamFacts).collect(Collectors.toSet());
    }

    /** Returns the filter of a router in report-only mode. */
    public RouteFilter withoutPatterns() {
        return new RouteFilter(isFresh, List.of(), List.of());
    }
}
