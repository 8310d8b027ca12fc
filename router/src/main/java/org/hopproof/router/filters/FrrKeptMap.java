package org.hopproof.router.filters;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A route map that keeps the routes that are too many for one prefix list, and denies all others. FRR 8 compares each new entry
 * of a list with all of its entries, so one list of thousands takes minutes, and short lists take seconds.
 *
 * <p>The map exists only while it is needed, and is called for the leaks from entries before those of
 * routers/filtering/frr.conf. It is named after its content, so it needs no spare copy, and loading it again changes nothing.
 */
final class FrrKeptMap {
    /** FRR 8 needs about a second for a list of this length. */
    private static final int MAX_SINGLE_LIST_LENGTH = 256;

    private static final int LIST_LENGTH = 32;
    private static final int FIRST_CALLER_SEQUENCE = 45;
    private static final List<String> DIRECTIONS = List.of("UPSTREAM", "DOWNSTREAM");
    private static final Pattern OWN_OBJECT = Pattern.compile(
            "(?m)^(route-map|bgp as-path access-list|ip prefix-list|ipv6 prefix-list) HOPPROOF-KEPT-[-0-9a-f]+");

    private FrrKeptMap() {}

    static boolean isNeeded(PathPatterns patterns) {
        return Math.max(
                        patterns.keptIpv4Prefixes().size(),
                        patterns.keptIpv6Prefixes().size())
                > MAX_SINGLE_LIST_LENGTH;
    }

    /** Returns the map and its callers. {@code firstAsWriter} writes the list of the kept first ASNs under a name. */
    static String formatMap(PathPatterns patterns, BiConsumer<StringBuilder, String> firstAsWriter) {
        String content = "" + patterns.keptFirstAsns() + patterns.keptIpv4Prefixes() + patterns.keptIpv6Prefixes();
        String name = "HOPPROOF-KEPT-" + UUID.nameUUIDFromBytes(content.getBytes(US_ASCII));
        StringBuilder text = new StringBuilder();
        firstAsWriter.accept(text, name);
        // FRR commits its whole configuration at each "exit", so the entries follow the lists, with only one.
        StringBuilder entries = new StringBuilder();
        int number = 0;
        for (String family : List.of("ip", "ipv6")) {
            List<String> prefixes = family.equals("ip") ? patterns.keptIpv4Prefixes() : patterns.keptIpv6Prefixes();
            for (List<String> listPrefixes : PathPatterns.partition(prefixes, LIST_LENGTH)) {
                String list = name + "-" + ++number;
                FrrFilter.appendPrefixes(text, family + " prefix-list " + list, listPrefixes);
                entries.append("route-map %1$s permit %2$d\n match as-path %1$s\n match %3$s address prefix-list %4$s\n"
                        .formatted(name, number, family, list));
            }
        }
        text.append(entries).append("route-map " + name + " permit 65535\n call HOPPROOF-DENY\n");
        for (String direction : DIRECTIONS) {
            int sequence = FIRST_CALLER_SEQUENCE;
            for (String set : List.of(FrrFilter.MAIN, FrrFilter.SPARE)) {
                text.append("route-map HOPPROOF-%1$s permit %2$d\n match as-path %3$s%1$s\n call %4$s\n"
                        .formatted(direction, sequence++, set, name));
            }
        }
        return text.append("exit\n").toString();
    }

    /** Ends the effect of any earlier map. Unlike that of a list, the deletion of an entry that does not exist is no error. */
    static void deleteCallers(StringBuilder text) {
        for (String direction : DIRECTIONS) {
            text.append("no route-map HOPPROOF-%1$s permit %2$d\nno route-map HOPPROOF-%1$s permit %3$d\n"
                    .formatted(direction, FIRST_CALLER_SEQUENCE, FIRST_CALLER_SEQUENCE + 1));
        }
    }

    /** Returns the deletion of a map that only {@code loaded} has, which has no effect but fills the configuration. */
    static String formatUnusedMapDeletion(String loaded, String configuration) {
        Set<String> objects = findOwnObjects(loaded);
        objects.removeAll(findOwnObjects(configuration));
        return objects.stream().map(object -> "no " + object + "\n").collect(Collectors.joining());
    }

    /** The map precedes its lists. */
    private static Set<String> findOwnObjects(String configuration) {
        return OWN_OBJECT
                .matcher(configuration)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(() -> new TreeSet<>(Comparator.<String>reverseOrder())));
    }
}
