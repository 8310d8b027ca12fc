package org.hopproof.router.tokens;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;
import org.hopproof.router.filters.AsnPatterns;

/** Configuration for BIRD and FRR that attaches each exported half of a network's link tokens. */
public final class TokenConfig {
    /** FRR tries the entries of a route map in turn, so the clients are selected in groups. A command may have 4,096 characters. */
    private static final int CLIENTS_PER_GROUP = 50;

    private static final int LAST_FRR_SEQUENCE_NUMBER = 65535;

    /** Selects a token by the first AS. Only a route server's map calls it, for that server's clients. */
    private static final String CLIENT_MAP = "HOPPROOF-CLIENT-TOKENS";

    private TokenConfig() {}

    /**
     * Returns BIRD filter functions that take the ASN of the session's peer. That for a direct neighbor does nothing on a route
     * with the role of a route server, whichever ASN its caller passes.
     */
    public static String formatBird(LinkTokenList tokens, List<RouteServer> routeServers) {
        StringBuilder text = new StringBuilder("""
                # hopproof link tokens of AS%1$d. Secret: this file lists every neighbor.
                # Call the functions from the filters of each eBGP session, for example:
                #   import filter { hopproof_tag_import(64501); accept; };
                #   export filter { hopproof_tag_export(64501); accept; };
                # For a transparent route server, the import filter calls hopproof_tag_route_server_import with its ASN.

                function hopproof_tag_import(int neighbor_asn)
                {
                  if (%1$d, 9234, 1) ~ bgp_large_community then return false;
                """.formatted(tokens.asn()));
        appendBirdCases(text, "neighbor_asn", tokens.links(), TokenConfig::listImportCommunities);
        text.append("}\n\nfunction hopproof_tag_export(int neighbor_asn)\n{\n");
        appendBirdCases(text, "neighbor_asn", tokens.links(), TokenConfig::listExportCommunities);
        text.append("}\n\nfunction hopproof_tag_route_server_import(int server_asn)\n{\n");
        for (RouteServer server : routeServers) {
            text.append("  if server_asn = " + server.asn() + " then {\n");
            appendBirdCases(text, "bgp_path.first", server.selectLinks(tokens), TokenConfig::listImportCommunities);
            text.append("  }\n");
        }
        return text.append("  return false;\n}\n").toString();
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

    private static void appendBirdCases(
            StringBuilder text, String selector, List<Link> links, Function<Link, List<String>> communities) {
        text.append("  case " + selector + " {\n");
        for (Link link : links) {
            text.append("    ").append(link.neighbor()).append(": {");
            for (String community : communities.apply(link)) {
                text.append(" bgp_large_community.add((%s));".formatted(community.replace(":", ", ")));
            }
            text.append(" }\n");
        }
        text.append("    else: return false;\n  }\n  return true;\n");
    }

    /**
     * Returns two FRR route maps for each neighbor, and one for each route server. Loading them again replaces the tokens and
     * those servers' clients in place.
     */
    public static String formatFrr(LinkTokenList tokens, List<RouteServer> routeServers) {
        StringBuilder text = new StringBuilder("""
                ! hopproof link tokens of AS%d. Secret: this file lists every neighbor.
                ! Add 'call HOPPROOF-IMPORT-64501' and 'call HOPPROOF-EXPORT-64501' to the permit
                ! entries of the inbound and the outbound route map of the neighbor AS64501.
                ! For the transparent route server AS64505, the inbound map calls HOPPROOF-IMPORT-VIA-64505.
                """.formatted(tokens.asn()));
        for (Link link : tokens.links()) {
            appendTokenMap(text, "HOPPROOF-IMPORT-" + link.neighbor(), listImportCommunities(link));
            appendTokenMap(text, "HOPPROOF-EXPORT-" + link.neighbor(), listExportCommunities(link));
        }
        // In files of 0.5.0, this map attached every neighbor's token for a route server. Its first entry now ends it.
        text.append("!\nroute-map HOPPROOF-IMPORT-BY-FIRST-AS permit 1\n no match as-path\n no call\nexit\n");
        if (!routeServers.isEmpty()) {
            appendFirstAsMaps(
                    text,
                    routeServers.stream()
                            .flatMap(server -> server.selectLinks(tokens).stream())
                            .distinct()
                            .toList());
        }
        routeServers.forEach(server -> appendRouteServerMap(text, server, tokens));
        return text.toString();
    }

    private static void appendTokenMap(StringBuilder text, String name, List<String> communities) {
        text.append("!\nroute-map %s permit 10\n set large-community %s additive\nexit\n"
                .formatted(name, String.join(" ", communities)));
    }

    /** The list of clients is rewritten as a whole, so entries that an earlier load left in the other maps have no effect. */
    private static void appendRouteServerMap(StringBuilder text, RouteServer server, LinkTokenList tokens) {
        String listName = "HOPPROOF-CLIENTS-" + server.asn();
        // Deleting a list that does not exist is an error.
        text.append("""
                !
                bgp as-path access-list %1$s seq 65535 deny ^$
                no bgp as-path access-list %1$s
                bgp as-path access-list %1$s seq 65535 deny ^$
                """.formatted(listName));
        List<List<Link>> groups = splitIntoGroups(server.selectLinks(tokens));
        for (int index = 0; index < groups.size(); index++) {
            text.append("bgp as-path access-list %s seq %d permit %s\n"
                    .formatted(listName, index + 1, formatFirstAsPattern(groups.get(index))));
        }
        String mapName = "HOPPROOF-IMPORT-VIA-" + server.asn();
        text.append(
                "route-map %s permit 10\n match as-path %s\n call %s\nexit\n".formatted(mapName, listName, CLIENT_MAP));
        appendLastEntry(text, mapName);
    }

    private static void appendFirstAsMaps(StringBuilder text, List<Link> clientLinks) {
        List<List<Link>> groups = splitIntoGroups(clientLinks);
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            List<Link> links = groups.get(groupIndex);
            String groupName = "HOPPROOF-CLIENT-GROUP-" + (groupIndex + 1);
            for (int index = 0; index < links.size(); index++) {
                Link link = links.get(index);
                appendPathEntry(
                        text,
                        groupName,
                        index + 1,
                        "HOPPROOF-FIRST-AS-" + link.neighbor(),
                        formatFirstAsPattern(List.of(link)),
                        "HOPPROOF-IMPORT-" + link.neighbor());
            }
            appendLastEntry(text, groupName);
            appendPathEntry(text, CLIENT_MAP, groupIndex + 1, groupName, formatFirstAsPattern(links), groupName);
        }
        appendLastEntry(text, CLIENT_MAP);
    }

    private static List<List<Link>> splitIntoGroups(List<Link> links) {
        return IntStream.iterate(0, start -> start < links.size(), start -> start + CLIENTS_PER_GROUP)
                .mapToObj(start -> links.subList(start, Math.min(links.size(), start + CLIENTS_PER_GROUP)))
                .toList();
    }

    private static String formatFirstAsPattern(List<Link> links) {
        return links.stream()
                .map(link -> AsnPatterns.formatPattern(link.neighbor()))
                .collect(Collectors.joining("|", "^(", ")_"));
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
