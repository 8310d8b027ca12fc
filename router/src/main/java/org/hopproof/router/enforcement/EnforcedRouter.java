package org.hopproof.router.enforcement;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A configured BGP router, connected or not. Thread-safe. */
public interface EnforcedRouter {
    /** Completes once the rules govern the router's routes, and the changes are queued for it. */
    CompletableFuture<Void> applyRules(EnforcementRules rules);

    /** Does not wait for an event loop. */
    RouterEnforcement getStatus();

    /** Returns up to {@code limit} routes whose {@link RejectedRoute#index} is {@code firstIndex} or more, in that order. */
    CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit);
}
