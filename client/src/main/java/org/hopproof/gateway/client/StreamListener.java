package org.hopproof.gateway.client;

import org.hopproof.core.verdict.Result;

/**
 * Receives one session's results on the client's event loop. It must not block, and may call the session. No verify, announce or
 * withdraw calls it before it returns. The result is reused after a call.
 */
@FunctionalInterface
public interface StreamListener {
    /** Called exactly once for each verify and each announce, with the {@code tag} that the request was given. */
    void onResult(long tag, Result result);

    /** Reports a new verdict for the route of the latest announce of {@code routeId} that has had its result. */
    default void onVerdictChange(long routeId, Result result) {}

    /**
     * Called only on a {@link StreamClient} that accepts the stale mark. The node sets it when its log becomes stale, and clears it once
     * each watched route has had its change. While it is set, each verdict counts as Unknown, and each proven leak as held.
     */
    default void onStaleMark(boolean isSet) {}

    /** Reports that the connection ended, so that the session's routes are no longer watched. */
    default void onSessionLost(String cause) {}
}
