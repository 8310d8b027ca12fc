package org.hopproof.router.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.LeakGroup.Source;

/** Bounds the prefixes that a filter leaves without a route, for each neighbor of each router. Stateless. */
public final class UnroutedLimit {
    private static final Comparator<Map.Entry<Source, Set<PrefixKey>>> SMALLEST_FIRST =
            Comparator.<Map.Entry<Source, Set<PrefixKey>>>comparingInt(
                            entry -> entry.getValue().size())
                    .thenComparingInt(entry -> entry.getKey().leaker());

    private UnroutedLimit() {}

    /**
     * Returns the sources of {@code unroutedPrefixes} whose routes stay in use. A neighbor's smallest sources are enforced,
     * as many as fit. One of {@code releasedSources} must fit a tenth below the limit, so that it does not flap.
     */
    public static Map<Source, Set<PrefixKey>> findReleasedPrefixes(
            Map<Source, Set<PrefixKey>> unroutedPrefixes, int maxPrefixCount, Set<Source> releasedSources) {
        List<Map.Entry<Source, Set<PrefixKey>>> sources = new ArrayList<>(unroutedPrefixes.entrySet());
        sources.sort(SMALLEST_FIRST);
        Map<Source, Integer> countsByNeighbor = new HashMap<>();
        Map<Source, Set<PrefixKey>> released = new HashMap<>();
        for (Map.Entry<Source, Set<PrefixKey>> entry : sources) {
            Source source = entry.getKey();
            Source neighbor = new Source(source.session(), source.neighbor(), 0);
            int count = countsByNeighbor.getOrDefault(neighbor, 0)
                    + entry.getValue().size();
            if (count > maxPrefixCount - (releasedSources.contains(source) ? maxPrefixCount / 10 : 0)) {
                released.put(source, entry.getValue());
            } else {
                countsByNeighbor.put(neighbor, count);
            }
        }
        return released;
    }
}
