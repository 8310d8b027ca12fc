package org.hopproof.router.tokens;

import static org.hopproof.router.tokens.TokenConfig.listExportCommunities;
import static org.hopproof.router.tokens.TokenConfig.listImportCommunities;

import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;

/**
 * Configuration for Junos, IOS XR, EOS, SR OS and OpenBGPD that attaches a network's link tokens. The first four get an
 * import and an export policy for each neighbor, and for each route server one that selects a client's import token by the
 * route's first AS. Loading the text again replaces the tokens. It holds nothing but numbers.
 *
 * <p>In files of 0.5.0, the policy "import-by-first-as" attached every neighbor's token for a route server. Each format
 * replaces it by one without clients.
 */
public final class VendorTokenConfig {
    private VendorTokenConfig() {}

    private static String formatTitle(LinkTokenList tokens) {
        return "hopproof link tokens of AS" + tokens.asn() + ". Secret: this file lists every neighbor.";
    }

    private static String formatLinks(List<Link> links, Function<Link, String> formatter) {
        return links.stream().map(formatter).collect(Collectors.joining());
    }

    /** {@code formatter} gets a name such as {@code import-via-64505}, and the links of that server's clients. */
    private static String formatRouteServerPolicies(
            LinkTokenList tokens, List<RouteServer> routeServers, BiFunction<String, List<Link>, String> formatter) {
        return formatter.apply("import-by-first-as", List.of())
                + routeServers.stream()
                        .map(server -> formatter.apply("import-via-" + server.asn(), server.selectLinks(tokens)))
                        .collect(Collectors.joining());
    }

    /** {@code formatter} gets a name such as {@code import-64501}, and the communities. */
    private static String formatPolicies(LinkTokenList tokens, BiFunction<String, List<String>, String> formatter) {
        return formatLinks(
                tokens.links(),
                link -> formatter.apply("import-" + link.neighbor(), listImportCommunities(link))
                        + formatter.apply("export-" + link.neighbor(), listExportCommunities(link)));
    }

    public static String formatJunos(LinkTokenList tokens, List<RouteServer> routeServers) {
        return "/* " + formatTitle(tokens) + " Load it with \"load replace\". */\npolicy-options {\n"
                + formatPolicies(
                        tokens, (name, communities) -> """
                        replace:
                         community hopproof-%1$s members [ large:%2$s ];
                        replace:
                         policy-statement hopproof-%1$s { then { community add hopproof-%1$s; next policy; } }
                        """.formatted(name, String.join(" large:", communities)))
                + formatRouteServerPolicies(tokens, routeServers, VendorTokenConfig::formatJunosRouteServer)
                + "}\n";
    }

    private static String formatJunosRouteServer(String name, List<Link> links) {
        return formatLinks(
                        links,
                        link -> "replace:\n as-path hopproof-first-as-%1$d \"%1$d .*\";\n".formatted(link.neighbor()))
                + "replace:\n policy-statement hopproof-" + name + " {\n"
                + formatLinks(links, link -> """
                          term as%1$d { from as-path hopproof-first-as-%1$d; then { community add hopproof-import-%1$d; next policy; } }
                        """.formatted(link.neighbor()))
                + "  then next policy;\n }\n";
    }

    public static String formatIosXr(LinkTokenList tokens, List<RouteServer> routeServers) {
        return "! " + formatTitle(tokens) + "\n"
                + formatPolicies(tokens, (name, communities) -> """
                        route-policy hopproof-%s
                          set large-community (%s) additive
                        end-policy
                        """.formatted(name, String.join(", ", communities)))
                + formatRouteServerPolicies(tokens, routeServers, VendorTokenConfig::formatIosXrRouteServer);
    }

    private static String formatIosXrRouteServer(String name, List<Link> links) {
        return "route-policy hopproof-" + name + "\n"
                + formatLinks(links, link -> """
                          if as-path neighbor-is '%1$d' then
                            apply hopproof-import-%1$d
                          endif
                        """.formatted(link.neighbor()))
                + "end-policy\n";
    }

    public static String formatEos(LinkTokenList tokens, List<RouteServer> routeServers) {
        StringBuilder text = new StringBuilder("! " + formatTitle(tokens) + " Load it in a configuration session.\n");
        text.append(formatPolicies(tokens, (name, communities) ->
                """
                no route-map HOPPROOF-%1$s
                route-map HOPPROOF-%1$s permit 10
                   set large-community %2$s additive
                exit
                """.formatted(name.toUpperCase(Locale.ROOT), String.join(" ", communities))));
        return text + formatRouteServerPolicies(tokens, routeServers, VendorTokenConfig::formatEosRouteServer);
    }

    private static String formatEosRouteServer(String name, List<Link> links) {
        String mapName = "HOPPROOF-" + name.toUpperCase(Locale.ROOT);
        StringBuilder text = new StringBuilder("no route-map " + mapName + "\n");
        int sequenceNumber = 1;
        for (Link link : links) {
            text.append("""
                    ip as-path access-list HOPPROOF-FIRST-AS-%1$d permit ^%1$d_ any
                    route-map %4$s permit %2$d
                       match as-path HOPPROOF-FIRST-AS-%1$d
                       set large-community %3$s additive
                    exit
                    """.formatted(
                            link.neighbor(), sequenceNumber++, String.join(" ", listImportCommunities(link)), mapName));
        }
        return text.append("route-map " + mapName + " permit " + sequenceNumber + "\nexit\n")
                .toString();
    }

    public static String formatSros(LinkTokenList tokens, List<RouteServer> routeServers) {
        StringBuilder text = new StringBuilder("# " + formatTitle(tokens) + "\n/configure policy-options\n");
        text.append(formatPolicies(
                tokens, (name, communities) -> """
                delete community "hopproof-%1$s"
                community "hopproof-%1$s" {
                  member "%2$s" { }
                }
                policy-statement "hopproof-%1$s" {
                  default-action {
                    action-type next-policy
                    community {
                      add ["hopproof-%1$s"]
                    }
                  }
                }
                """.formatted(name, String.join("\" { }\n  member \"", communities))));
        return text + formatRouteServerPolicies(tokens, routeServers, VendorTokenConfig::formatSrosRouteServer);
    }

    private static String formatSrosRouteServer(String name, List<Link> links) {
        StringBuilder text = new StringBuilder(formatLinks(
                links,
                link -> "as-path \"hopproof-first-as-%1$d\" {\n  expression \"%1$d .*\"\n}\n"
                        .formatted(link.neighbor())));
        text.append("""
                delete policy-statement "hopproof-%1$s"
                policy-statement "hopproof-%1$s" {
                """.formatted(name));
        int entryId = 1;
        for (Link link : links) {
            text.append("""
                      entry %2$d {
                        from {
                          as-path {
                            name "hopproof-first-as-%1$d"
                          }
                        }
                        action {
                          action-type next-policy
                          community {
                            add ["hopproof-import-%1$d"]
                          }
                        }
                      }
                    """.formatted(link.neighbor(), entryId++));
        }
        return text.append("  default-action {\n    action-type next-policy\n  }\n}\n")
                .toString();
    }

    /** A route gets a token if both its session's peer and its first AS match. The node reads the RIB "Hopproof". */
    public static String formatOpenBgpd(LinkTokenList tokens, List<RouteServer> routeServers) {
        StringBuilder text = new StringBuilder(
                "# " + formatTitle(tokens) + "\n# Include it after any rule that deletes large communities.\n");
        text.append(formatLinks(tokens.links(), link -> formatOpenBgpdRules(link.neighbor(), link)));
        for (RouteServer server : routeServers) {
            text.append(formatLinks(server.selectLinks(tokens), link -> formatOpenBgpdRules(server.asn(), link)));
        }
        return text.toString();
    }

    /** OpenBGPD 7.7 would merge two adjacent rules that differ only in their RIB, so the export rule stands between them. */
    private static String formatOpenBgpdRules(long sessionAsn, Link link) {
        return """
                match from AS %1$d peer-as %2$d set { large-community %3$s }
                match to AS %2$d set { large-community %4$s }
                match rib Hopproof from AS %1$d peer-as %2$d set { large-community %3$s }
                """.formatted(
                        sessionAsn,
                        link.neighbor(),
                        String.join(", large-community ", listImportCommunities(link)),
                        String.join(", large-community ", listExportCommunities(link)));
    }
}
