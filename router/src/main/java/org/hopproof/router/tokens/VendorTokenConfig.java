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
 * import and an export policy for each neighbor, and one that selects the import token by a route's first AS, for a
 * transparent route server. Loading the text again replaces the tokens. It holds nothing but numbers.
 */
public final class VendorTokenConfig {
    private VendorTokenConfig() {}

    private static String formatTitle(LinkTokenList tokens) {
        return "hopproof link tokens of AS" + tokens.asn() + ". Secret: this file lists every neighbor.";
    }

    private static String formatLinks(LinkTokenList tokens, Function<Link, String> formatter) {
        return tokens.links().stream().map(formatter).collect(Collectors.joining());
    }

    /** {@code formatter} gets a name such as {@code import-64501}, and the communities. */
    private static String formatPolicies(LinkTokenList tokens, BiFunction<String, List<String>, String> formatter) {
        return formatLinks(
                tokens,
                link -> formatter.apply("import-" + link.neighbor(), listImportCommunities(link))
                        + formatter.apply("export-" + link.neighbor(), listExportCommunities(link)));
    }

    public static String formatJunos(LinkTokenList tokens) {
        return "/* " + formatTitle(tokens) + " Load it with \"load replace\". */\npolicy-options {\n"
                + formatPolicies(
                        tokens, (name, communities) -> """
                        replace:
                         community hopproof-%1$s members [ large:%2$s ];
                        replace:
                         policy-statement hopproof-%1$s { then { community add hopproof-%1$s; next policy; } }
                        """.formatted(name, String.join(" large:", communities)))
                + formatLinks(
                        tokens,
                        link -> "replace:\n as-path hopproof-first-as-%1$d \"%1$d .*\";\n".formatted(link.neighbor()))
                + "replace:\n policy-statement hopproof-import-by-first-as {\n"
                + formatLinks(tokens, link -> """
                          term as%1$d { from as-path hopproof-first-as-%1$d; then { community add hopproof-import-%1$d; next policy; } }
                        """.formatted(link.neighbor()))
                + "  then next policy;\n }\n}\n";
    }

    public static String formatIosXr(LinkTokenList tokens) {
        return "! " + formatTitle(tokens) + "\n"
                + formatPolicies(tokens, (name, communities) -> """
                        route-policy hopproof-%s
                          set large-community (%s) additive
                        end-policy
                        """.formatted(name, String.join(", ", communities)))
                + "route-policy hopproof-import-by-first-as\n"
                + formatLinks(tokens, link -> """
                          if as-path neighbor-is '%1$d' then
                            apply hopproof-import-%1$d
                          endif
                        """.formatted(link.neighbor()))
                + "end-policy\n";
    }

    public static String formatEos(LinkTokenList tokens) {
        StringBuilder text = new StringBuilder("! " + formatTitle(tokens) + " Load it in a configuration session.\n");
        text.append(formatPolicies(tokens, (name, communities) ->
                """
                no route-map HOPPROOF-%1$s
                route-map HOPPROOF-%1$s permit 10
                   set large-community %2$s additive
                exit
                """.formatted(name.toUpperCase(Locale.ROOT), String.join(" ", communities))));
        text.append("no route-map HOPPROOF-IMPORT-BY-FIRST-AS\n");
        int sequenceNumber = 1;
        for (Link link : tokens.links()) {
            text.append(
                    """
                    ip as-path access-list HOPPROOF-FIRST-AS-%1$d permit ^%1$d_ any
                    route-map HOPPROOF-IMPORT-BY-FIRST-AS permit %2$d
                       match as-path HOPPROOF-FIRST-AS-%1$d
                       set large-community %3$s additive
                    exit
                    """.formatted(link.neighbor(), sequenceNumber++, String.join(" ", listImportCommunities(link))));
        }
        return text.append("route-map HOPPROOF-IMPORT-BY-FIRST-AS permit " + sequenceNumber + "\nexit\n")
                .toString();
    }

    public static String formatSros(LinkTokenList tokens) {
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
        text.append(formatLinks(
                tokens,
                link -> "as-path \"hopproof-first-as-%1$d\" {\n  expression \"%1$d .*\"\n}\n"
                        .formatted(link.neighbor())));
        text.append("""
                delete policy-statement "hopproof-import-by-first-as"
                policy-statement "hopproof-import-by-first-as" {
                """);
        int entryId = 1;
        for (Link link : tokens.links()) {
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

    /** The first AS selects the import token, which also covers a transparent route server. The node reads the RIB "Hopproof". */
    public static String formatOpenBgpd(LinkTokenList tokens) {
        return "# " + formatTitle(tokens) + "\n# Include it after any rule that deletes large communities.\n"
                + formatLinks(tokens, link -> """
                        match from ebgp peer-as %1$d set { large-community %2$s }
                        match to AS %1$d set { large-community %3$s }
                        match rib Hopproof from ebgp peer-as %1$d set { large-community %2$s }
                        """.formatted(
                                link.neighbor(),
                                String.join(", large-community ", listImportCommunities(link)),
                                String.join(", large-community ", listExportCommunities(link))));
    }
}
