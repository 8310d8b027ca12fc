package org.hopproof.router.facts;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A router that shows the node its routes and takes no rejections, so that only an import filter removes its leaks. */
public interface FilteringRouter {
    /** The prefix, or one that covers it, has a route whose verdict does not reject it. */
    byte HAS_OTHER_ROUTE = 1;

    /** The router shows that its import policy has denied the route. */
    byte DENIED = 2;

    /** The router shows that its import policy has accepted the route. */
    byte ACCEPTED = 4;

    String getAddress();

    /** Returns the {@link LeakGroup#session} of its routes. */
    String getSessionName();

    /** Returns the routes that should have this network's import token, and lack it. */
    int countMissingTokens();

    /** Returns, for each of {@code groups}, the flags of each of its prefixes. Thread-safe. */
    CompletableFuture<List<byte[]>> inspectRoutes(List<LeakGroup> groups);
}
