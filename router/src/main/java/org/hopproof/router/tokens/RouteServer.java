package org.hopproof.router.tokens;

import java.util.List;
import java.util.Set;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;

/**
 * A transparent route server, and the clients that the operator lists for it. The server chooses the first AS of its routes,
 * so a token for any other neighbor would disclose that link to whoever receives the route.
 */
public record RouteServer(long asn, Set<Long> clients) {
    /** Returns the links whose tokens this server's routes may get. */
    public List<Link> selectLinks(LinkTokenList tokens) {
        return tokens.links().stream()
                .filter(link -> clients.contains(link.neighbor()))
                .toList();
    }
}
