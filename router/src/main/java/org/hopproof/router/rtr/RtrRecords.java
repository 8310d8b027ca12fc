package org.hopproof.router.rtr;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouteFilter.KeptRoute;

/**
 * A filter as RTR payload. An ASPA record lists the proven non-providers of its network, and a prefix record names a kept
 * route by its first AS. Immutable.
 */
record RtrRecords(Map<Integer, List<Integer>> nonProviders, Set<KeptRoute> keptRoutes) {
    static final RtrRecords EMPTY = new RtrRecords(Map.of(), Set.of());

    /** Present while the log is fresh, so that a router prefers this host to a stale one. No valid path has AS 0. */
    static final Fact FRESH_MARKER = new Fact(-1, 0);

    /** Listed by each record that a route from a provider is checked against. */
    private static final int DOWNSTREAM_MARKER = -1;

    private static final int ANNOUNCE = 1;
    private static final int WITHDRAW = 0;

    static RtrRecords create(RouteFilter filter) {
        Set<Fact> facts = filter.collectFacts();
        facts.removeIf(fact -> fact.candidate() == DOWNSTREAM_MARKER);
        filter.patterns().stream()
                .filter(pattern -> pattern.notDown() != null)
                .flatMap(LeakPattern::streamFacts)
                .forEach(fact -> facts.add(new Fact(fact.subject(), DOWNSTREAM_MARKER)));
        if (filter.isFresh()) {
            facts.add(FRESH_MARKER);
            facts.add(new Fact(FRESH_MARKER.subject(), DOWNSTREAM_MARKER));
        }
        Map<Integer, List<Integer>> nonProviders = facts.stream()
                .sorted()
                .collect(Collectors.groupingBy(
                        Fact::subject,
                        () -> new TreeMap<>(Integer::compareUnsigned),
                        Collectors.mapping(Fact::candidate, Collectors.toList())));
        return new RtrRecords(nonProviders, Set.copyOf(filter.keptRoutes()));
    }

    /** BIRD applies each PDU as it arrives, so a kept route precedes the facts that would deny it, and outlasts them. */
    void writeChanges(RtrRecords previous, ByteBuf output) {
        writePrefixes(keptRoutes, previous.keptRoutes, ANNOUNCE, output);
        nonProviders.forEach((subject, candidates) -> {
            if (!candidates.equals(previous.nonProviders.get(subject))) {
                writeAspa(subject, candidates, ANNOUNCE, output);
            }
        });
        previous.nonProviders.keySet().stream()
                .filter(subject -> !nonProviders.containsKey(subject))
                .forEach(subject -> writeAspa(subject, List.of(), WITHDRAW, output));
        writePrefixes(previous.keptRoutes, keptRoutes, WITHDRAW, output);
    }

    private static void writeAspa(int subject, List<Integer> candidates, int flags, ByteBuf output) {
        Pdu.writeHeader(output, Pdu.ASPA, flags << Byte.SIZE, Integer.BYTES * (1 + candidates.size()));
        output.writeInt(subject);
        candidates.forEach(output::writeInt);
    }

    private static void writePrefixes(Set<KeptRoute> routes, Set<KeptRoute> excludedRoutes, int flags, ByteBuf output) {
        for (KeptRoute route : routes) {
            PrefixKey prefix = route.prefix();
            if (!excludedRoutes.contains(route)) {
                boolean isIpv4 = prefix.ipVersion() == 4;
                Pdu.writeHeader(output, isIpv4 ? Pdu.IPV4_PREFIX : Pdu.IPV6_PREFIX, 0, isIpv4 ? 12 : 24);
                output.writeByte(flags)
                        .writeByte(prefix.length())
                        .writeByte(prefix.length())
                        .writeByte(0);
                if (isIpv4) {
                    output.writeInt((int) (prefix.high() >>> Integer.SIZE));
                } else {
                    output.writeLong(prefix.high()).writeLong(prefix.low());
                }
                output.writeInt(route.firstAsn());
            }
        }
    }
}
