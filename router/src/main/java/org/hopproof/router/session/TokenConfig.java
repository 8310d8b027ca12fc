package org.hopproof.router.session;

import java.util.function.Function;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;

/** Router configuration that attaches a network's link tokens. */
public final class TokenConfig {
    private TokenConfig() {}

    /** Returns two BIRD 2 filter functions, each taking the neighbor's ASN. */
    public static String formatBird(LinkTokenList tokens) {
        StringBuilder text = new StringBuilder("""
                # hopproof link tokens of AS%d. Secret: this file lists every neighbor.
                # Call the functions from the filters of each eBGP session, for example:
                #   import filter { hopproof_tag_import(64501); accept; };
                #   export filter { hopproof_tag_export(64501); accept; };
                """.formatted(tokens.asn()));
        appendBirdFunction(text, "hopproof_tag_import", tokens, Link::importCommunity);
        appendBirdFunction(text, "hopproof_tag_export", tokens, Link::exportCommunity);
        return text.toString();
    }

    private static void appendBirdFunction(
            StringBuilder text, String name, LinkTokenList tokens, Function<Link, String> community) {
        text.append("\nfunction ").append(name).append("(int neighbor_asn)\n{\n  case neighbor_asn {\n");
        for (Link link : tokens.links()) {
            text.append("    %d: bgp_large_community.add((%s));\n"
                    .formatted(link.neighbor(), community.apply(link).replace(":", ", ")));
        }
        text.append("    else: return false;\n  }\n  return true;\n}\n");
    }

    /** Returns two FRR route maps for each neighbor. Loading them again replaces the tokens in place. */
    public static String formatFrr(LinkTokenList tokens) {
        StringBuilder text = new StringBuilder("""
                ! hopproof link tokens of AS%d. Secret: this file lists every neighbor.
                ! Add 'call HOPPROOF-IMPORT-64501' and 'call HOPPROOF-EXPORT-64501' to the permit
                ! entries of the inbound and the outbound route map of the neighbor AS64501.
                """.formatted(tokens.asn()));
        for (Link link : tokens.links()) {
            appendRouteMap(text, "HOPPROOF-IMPORT-" + link.neighbor(), link.importCommunity());
            appendRouteMap(text, "HOPPROOF-EXPORT-" + link.neighbor(), link.exportCommunity());
        }
        return text.toString();
    }

    private static void appendRouteMap(StringBuilder text, String name, String community) {
        text.append("!\nroute-map %s permit 10\n set large-community %s additive\nexit\n".formatted(name, community));
    }
}
