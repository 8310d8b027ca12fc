package org.hopproof.router.facts;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A router that shows the node its routes and takes no rejections, so that only an import filter removes its leaks. */
public interface FilteringRouter {
    /** The prefix, or one that covers it, has a route whose verdict does not reject it. */
    byte HAS_OTHER_ROUTE = 1;

    /** The router shows that its import policy has denied the route. */
    byte DENIED = 2;

    /** The router shows that its import policy has accepted the route from a neighbor. */
    byte ACCEPTED = 4;

    /** With {@link #DENIED}: the route has the import filter's tag, so no other step of the policy has denied it. */
    byte TAGGED = 8;

    /** The router has the route from another router of its network. No import filter applies to such a session. */
    byte ACCEPTED_OVER_IBGP = 16;

    /**
     * What the router shows of its routes that are no leaks.
     *
     * @param taggedCount those that its import filter denies
     * @param malformedCount those with a malformed path that it does not show as denied
     */
    record OtherRoutes(int taggedCount, int malformedCount) {
        public static final OtherRoutes NONE = new OtherRoutes(0, 0);
    }

    String getAddress();

    /** Returns the {@link LeakGroup#session} of its routes. */
    String getSessionName();

    /** Returns the routes that should have this network's import token, and lack it. */
    int countMissingTokens();

    /** Thread-safe. */
    CompletableFuture<OtherRoutes> inspectOtherRoutes();

    /** Returns, for each of {@code groups}, the flags of each of its prefixes. Thread-safe. */
    CompletableFuture<List<byte[]>> inspectRoutes(List<LeakGroup> groups);
}
