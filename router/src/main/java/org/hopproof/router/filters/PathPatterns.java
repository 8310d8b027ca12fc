package org.hopproof.router.filters;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouteFilter.KeptRoute;

/**
 * A filter as lists that any router can match.
 *
 * @param upstream for routes that are not from a provider
 * @param downstream for routes from a provider, or from a neighbor of unknown role
 * @param keptFirstAsns a route is kept if it has one of these and one of the kept prefixes
 */
record PathPatterns(
        List<Sequence> upstream,
        List<Sequence> downstream,
        List<Long> keptFirstAsns,
        List<String> keptIpv4Prefixes,
        List<String> keptIpv6Prefixes) {
    /** Matches a path that has the adjacent ASNs of {@code near}, and anywhere after them those of {@code far}. */
    record Sequence(List<Long> near, List<Long> far) {
        /** Joins the ASNs by {@code separator}, and the two parts by {@code gap}. */
        String format(String separator, String gap) {
            return format(separator, gap, String::valueOf);
        }

        /** As {@link #format(String, String)}, for a router that matches the path's text in any notation. */
        String formatForText(String separator) {
            return format(
                    separator, "(" + separator + AsnPatterns.ANY_ASN + ")*" + separator, AsnPatterns::formatPattern);
        }

        private String format(String separator, String gap, Function<Long, String> formatter) {
            return join(near, separator, formatter) + (far.isEmpty() ? "" : gap + join(far, separator, formatter));
        }

        private static String join(List<Long> asns, String separator, Function<Long, String> formatter) {
            return asns.stream().map(formatter).collect(Collectors.joining(separator));
        }
    }

    static PathPatterns create(RouteFilter filter) {
        List<Sequence> upstream = new ArrayList<>();
        List<Sequence> downstream = new ArrayList<>();
        for (LeakPattern pattern : filter.patterns()) {
            List<Long> notUp =
                    listAsns(pattern.notUp().candidate(), pattern.notUp().subject());
            upstream.add(new Sequence(notUp, List.of()));
            Fact notDown = pattern.notDown();
            if (notDown != null) {
                List<Long> near = listAsns(notDown.subject(), notDown.candidate());
                downstream.add(new Sequence(near, notUp));
                if (near.get(1).equals(notUp.get(0))) {
                    // Both hops end at the leaker, which the path may list only once.
                    downstream.add(new Sequence(List.of(near.get(0), near.get(1), notUp.get(1)), List.of()));
                }
            }
        }
        return new PathPatterns(
                upstream.stream().distinct().toList(),
                downstream,
                filter.keptRoutes().stream()
                        .map(route -> Asn.toLong(route.firstAsn()))
                        .distinct()
                        .sorted()
                        .toList(),
                listKeptPrefixes(filter, 4),
                listKeptPrefixes(filter, 6));
    }

    private static List<Long> listAsns(int nearer, int farther) {
        return List.of(Asn.toLong(nearer), Asn.toLong(farther));
    }

    private static List<String> listKeptPrefixes(RouteFilter filter, int ipVersion) {
        return filter.keptRoutes().stream()
                .map(KeptRoute::prefix)
                .filter(prefix -> prefix.ipVersion() == ipVersion)
                .distinct()
                .map(PrefixKey::format)
                .toList();
    }

    List<String> listKeptPrefixes() {
        List<String> prefixes = new ArrayList<>(keptIpv4Prefixes);
        prefixes.addAll(keptIpv6Prefixes);
        return prefixes;
    }

    /** Returns consecutive parts of {@code elements} with at most {@code maxSize} each. */
    static <T> List<List<T>> partition(List<T> elements, int maxSize) {
        List<List<T>> parts = new ArrayList<>();
        for (int start = 0; start < elements.size(); start += maxSize) {
            parts.add(elements.subList(start, Math.min(elements.size(), start + maxSize)));
        }
        return parts;
    }
}
