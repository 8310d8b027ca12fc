package org.hopproof.router.tokens;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;

/** Configuration for BIRD and FRR that attaches each exported half of a network's link tokens. */
public final class TokenConfig {
    /** FRR tries the entries of a route map in turn, so the neighbors are grouped by the last two digits of their ASNs. */
    private static final int GROUP_COUNT = 100;

    private static final int LAST_FRR_SEQUENCE_NUMBER = 65535;

    private TokenConfig() {}

    /** Returns two BIRD filter functions, each taking the neighbor's ASN. */
    public static String formatBird(LinkTokenList tokens) {
        StringBuilder text = new StringBuilder("""
                # hopproof link tokens of AS%d. Secret: this file lists every neighbor.
                # Call the functions from the filters of each eBGP session, for example:
                #   import filter { hopproof_tag_import(64501); accept; };
                #   export filter { hopproof_tag_export(64501); accept; };
                """.formatted(tokens.asn()));
        appendBirdFunction(text, "hopproof_tag_import", tokens, TokenConfig::listImportCommunities);
        appendBirdFunction(text, "hopproof_tag_export", tokens, TokenConfig::listExportCommunities);
        return text.toString();
    }

    static List<String> listImportCommunities(Link link) {
        return Stream.of(link.importCommunity(), link.importSecondCommunity())
                .filter(Objects::nonNull)
                .toList();
    }

    static List<String> listExportCommunities(Link link) {
        return Stream.of(link.exportCommunity(), link.exportSecondCommunity())
                .filter(Objects::nonNull)
                .toList();
    }

    private static void appendBirdFunction(
            StringBuilder text, String name, LinkTokenList tokens, Function<Link, List<String>> communities) {
        text.append("\nfunction ").append(name).append("(int neighbor_asn)\n{\n  case neighbor_asn {\n");
        for (Link link : tokens.links()) {
            text.append("    ").append(link.neighbor()).append(": {");
            for (String community : communities.apply(link)) {
                text.append(" bgp_large_community.add((%s));".formatted(community.replace(":", ", ")));
            }
            text.append(" }\n");
        }
        text.append("    else: return false;\n  }\n  return true;\n}\n");
    }

    /**
     * Returns two FRR route maps for each neighbor, and one that selects the import map by a route's first AS. Loading
     * them again replaces the tokens in place.
     */
    public static String formatFrr(LinkTokenList tokens) {
        StringBuilder text = new StringBuilder("""
                ! hopproof link tokens of AS%d. Secret: this file lists every neighbor.
                ! Add 'call HOPPROOF-IMPORT-64501' and 'call HOPPROOF-EXPORT-64501' to the permit
                ! entries of the inbound and the outbound route map of the neighbor AS64501.
                ! For a transparent route server, the inbound map calls HOPPROOF-IMPORT-BY-FIRST-AS.
                """.formatted(tokens.asn()));
        for (Link link : tokens.links()) {
            appendTokenMap(text, "HOPPROOF-IMPORT-" + link.neighbor(), listImportCommunities(link));
            appendTokenMap(text, "HOPPROOF-EXPORT-" + link.neighbor(), listExportCommunities(link));
        }
        appendFirstAsMaps(text, tokens);
        return text.toString();
    }

    private static void appendTokenMap(StringBuilder text, String name, List<String> communities) {
        text.append("!\nroute-map %s permit 10\n set large-community %s additive\nexit\n"
                .formatted(name, String.join(" ", communities)));
    }

    private static void appendFirstAsMaps(StringBuilder text, LinkTokenList tokens) {
        Map<Long, List<Link>> groups = tokens.links().stream()
                .collect(Collectors.groupingBy(
                        link -> link.neighbor() % GROUP_COUNT, TreeMap::new, Collectors.toList()));
        groups.forEach((remainder, links) -> {
            String groupName = "HOPPROOF-FIRST-AS-ENDS-%02d".formatted(remainder);
            for (int index = 0; index < links.size(); index++) {
                long neighbor = links.get(index).neighbor();
                appendPathEntry(
                        text,
                        groupName,
                        index + 1,
                        "HOPPROOF-FIRST-AS-" + neighbor,
                        "^" + neighbor + "_",
                        "HOPPROOF-IMPORT-" + neighbor);
            }
            appendLastEntry(text, groupName);
            appendPathEntry(
                    text,
                    "HOPPROOF-IMPORT-BY-FIRST-AS",
                    remainder + 1,
                    groupName,
                    "^([0-9]*%1$02d|%1$d)_".formatted(remainder),
                    groupName);
        });
        appendLastEntry(text, "HOPPROOF-IMPORT-BY-FIRST-AS");
    }

    private static void appendPathEntry(
            StringBuilder text,
            String mapName,
            long sequenceNumber,
            String listName,
            String pattern,
            String calledMap) {
        text.append("""
                !
                bgp as-path access-list %3$s seq 5 permit %4$s
                route-map %1$s permit %2$d
                 match as-path %3$s
                 call %5$s
                exit
                """.formatted(mapName, sequenceNumber, listName, pattern, calledMap));
    }

    /** A called map that matches nothing would deny the route. */
    private static void appendLastEntry(StringBuilder text, String mapName) {
        text.append("route-map %s permit %d\nexit\n".formatted(mapName, LAST_FRR_SEQUENCE_NUMBER));
    }
}
