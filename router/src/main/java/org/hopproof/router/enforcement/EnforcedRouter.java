package org.hopproof.router.enforcement;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;

/** A configured BGP router, connected or not, or all routers of a network that use its import filter. Thread-safe. */
public interface EnforcedRouter {
    /** Completes once the rules govern the router's routes, and the changes are queued for it. */
    CompletableFuture<Void> applyRules(EnforcementRules rules);

    /** Does not wait for an event loop. */
    List<RouterEnforcement> listStatuses();

    /** Returns up to {@code limit} routes whose {@link RejectedRoute#index} is {@code firstIndex} or more, in that order. */
    CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit);

    /** Returns, by position in {@code leaks}, the route of {@code session} with that prefix and path, if its verdict rejects it. */
    CompletableFuture<Map<Integer, RejectedRoute>> findRejectedRoutes(String session, List<Update> leaks);

    /** Returns whether an exemption of {@code rules}, which must be in effect, covers a route whose verdict rejects it. */
    CompletableFuture<Boolean> hasExemptRoute(EnforcementRules rules);
}
