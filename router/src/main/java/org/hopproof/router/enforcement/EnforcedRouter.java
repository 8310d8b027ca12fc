package org.hopproof.router.enforcement;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;

/** A configured BGP router, connected or not. Thread-safe. */
public interface EnforcedRouter {
    /** Completes once the rules govern the router's routes, and the changes are queued for it. */
    CompletableFuture<Void> applyRules(EnforcementRules rules);

    /** Does not wait for an event loop. */
    RouterEnforcement getStatus();

    /** Returns up to {@code limit} routes whose {@link RejectedRoute#index} is {@code firstIndex} or more, in that order. */
    CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit);

    /** Returns, by position in {@code leaks}, the router's route with that prefix and path, if its verdict rejects it. */
    CompletableFuture<Map<Integer, RejectedRoute>> findRejectedRoutes(List<Update> leaks);

    /** Returns whether an exemption of {@code rules}, which must be in effect, covers a route whose verdict rejects it. */
    CompletableFuture<Boolean> hasExemptRoute(EnforcementRules rules);
}
