package org.hopproof.gateway.client;

import org.hopproof.core.path.Update;

/**
 * A router's own table. If a {@link StreamListener} implements this too, the client keeps only the id of a route that it must
 * send later, in place of a copy of about 300 bytes.
 */
public interface RouteSource {
    /** Fills {@code update}, which is cleared, with the latest announcement of {@code routeId}. It must not call the session. */
    void readRoute(long routeId, Update update);
}
