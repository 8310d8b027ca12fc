package org.hopproof.router.rtr;

import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /**
     * Present while the log is fresh, so that a router prefers this host to a stale one. No valid path has AS 0. The RTR draft
     * forbids it beside another provider, but the router files and hosts of 0.5.0 know no other marker.
     */
    static final Fact FRESH_MARKER = new Fact(-1, 0);

    /** Listed by each record that a route from a provider is checked against. */
    private static final int DOWNSTREAM_MARKER = -1;

    private static final Comparator<KeptRoute> ROUTE_ORDER =
            Comparator.comparing(KeptRoute::prefix).thenComparing(KeptRoute::firstAsn, Integer::compareUnsigned);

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

    /**
     * Returns the records to send after {@code previous}. BIRD applies each PDU as it arrives, and prefixes must precede ASPA
     * records. So a kept route outlasts a change of the facts, which could still deny it, by one response.
     */
    RtrRecords limitChanges(RtrRecords previous) {
        if (nonProviders.equals(previous.nonProviders)) {
            return this;
        }
        Set<KeptRoute> routes = new HashSet<>(keptRoutes);
        routes.addAll(previous.keptRoutes);
        return new RtrRecords(nonProviders, Set.copyOf(routes));
    }

    /** The protocol orders PDUs by type, and announcements first. Announced prefixes descend, and all else ascends. */
    void writeChanges(RtrRecords previous, ByteBuf output) {
        for (int ipVersion : List.of(4, 6)) {
            writePrefixes(selectRoutes(previous, ipVersion).sorted(ROUTE_ORDER.reversed()), ANNOUNCE, output);
            writePrefixes(previous.selectRoutes(this, ipVersion).sorted(ROUTE_ORDER), WITHDRAW, output);
        }
        nonProviders.forEach((subject, candidates) -> {
            if (!candidates.equals(previous.nonProviders.get(subject))) {
                writeAspa(subject, candidates, ANNOUNCE, output);
            }
        });
        previous.nonProviders.keySet().stream()
                .filter(subject -> !nonProviders.containsKey(subject))
                .forEach(subject -> writeAspa(subject, List.of(), WITHDRAW, output));
    }

    /** Returns the kept routes that {@code other} lacks. */
    private Stream<KeptRoute> selectRoutes(RtrRecords other, int ipVersion) {
        return keptRoutes.stream()
                .filter(route -> route.prefix().ipVersion() == ipVersion && !other.keptRoutes.contains(route));
    }

    private static void writeAspa(int subject, List<Integer> candidates, int flags, ByteBuf output) {
        Pdu.writeHeader(output, Pdu.ASPA, flags << Byte.SIZE, Integer.BYTES * (1 + candidates.size()));
        output.writeInt(subject);
        candidates.forEach(output::writeInt);
    }

    private static void writePrefixes(Stream<KeptRoute> routes, int flags, ByteBuf output) {
        for (KeptRoute route : routes.toList()) {
            PrefixKey prefix = route.prefix();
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
