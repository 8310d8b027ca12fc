package org.hopproof.gateway.client;

import org.hopproof.core.path.Update;

/**
 * Receives the results of a {@link FailoverSession}. With several hosts, {@link #onSessionLost} is never called, and
 * {@link #onVerdictChange} may repeat a verdict.
 */
public interface FailoverListener extends StreamListener {
    /**
     * Fills {@code update}, which is cleared, with the latest announcement of {@code routeId}. The client keeps no copy of a
     * table, and calls this to move a watched route to another host. It must not call the session.
     */
    void readRoute(long routeId, Update update);
}
