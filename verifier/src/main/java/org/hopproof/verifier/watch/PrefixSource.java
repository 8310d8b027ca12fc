package org.hopproof.verifier.watch;

import org.hopproof.core.path.Update;

/** A client's own store of its routes' prefixes, which the verifier reads in place of keeping a copy. */
@FunctionalInterface
public interface PrefixSource {
    /**
     * Sets the prefix of {@code target}. Called on the session's event loop, from the announcement of {@code routeId}
     * until the session has been told of its withdrawal.
     */
    void readPrefix(long routeId, Update target);
}
