package org.hopproof.router.session;

import org.hopproof.core.path.Update;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.facts.FilteringRouter.OtherRoutes;

/** Reads what a session shows of its router's leaks. Runs on the session's event loop, and is used for one task. */
@FunctionalInterface
public interface LeakInspector {
    /** Returns the flags of {@link FilteringRouter} for the route with the prefix and the path of {@code leak}. */
    int inspectLeak(Update leak);

    default OtherRoutes inspectOtherRoutes() {
        return OtherRoutes.NONE;
    }
}
