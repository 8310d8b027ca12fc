package org.hopproof.gateway.stream;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.node.verifier.VerdictListener;
import org.hopproof.node.verifier.Verifier;
import org.hopproof.node.verifier.VerifierSession;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated session, on its verifier's event loop. Request ids and route ids may coincide, so single
 * verifications and watched routes use separate verifier sessions, each opened on first use.
 */
final class ServerSession implements VerdictListener {
    private static final Result SUPERSEDED =
            Result.refuse(Reason.NONE, "the route was replaced or withdrawn before its verdict was ready");

    private final SessionGroup group;
    private final int id;
    private final Verifier verifier;
    private @Nullable VerifierSession requests;
    private @Nullable WatchedRoutes routes;

    ServerSession(SessionGroup group, int id, Verifier verifier) {
        this.group = group;
        this.id = id;
        this.verifier = verifier;
    }

    void verify(int requestId, Update update, boolean withEvidence, int timeLimitMillis) {
        if (requests == null) {
            requests = verifier.openSession(this);
        }
        requests.setTimeLimit(timeLimitMillis);
        requests.verify(requestId, update, withEvidence);
    }

    @Override
    public void onVerdict(long requestId, Result result) {
        group.writeResult(id, (int) requestId, result);
    }

    void announce(int requestId, long routeId, Update update, int timeLimitMillis) {
        if (routes == null) {
            routes = new WatchedRoutes();
        }
        routes.announce(requestId, routeId, update, timeLimitMillis);
    }

    void withdraw(long routeId) {
        if (routes != null) {
            routes.withdraw(routeId);
        }
    }

    void close() {
        if (requests != null) {
            requests.close();
        }
        if (routes != null) {
            routes.session.close();
        }
    }

    private final class WatchedRoutes implements VerdictListener {
        private static final long NO_REQUEST = -1;

        /** The unsigned request id of each announce that has no result yet, by route id. */
        private final Long2LongOpenHashMap requestIds = new Long2LongOpenHashMap();

        private final VerifierSession session;

        /** The announce in progress. Most are decided during the call, and never enter the map. */
        private long currentRequestId = NO_REQUEST;

        private long currentRouteId;

        WatchedRoutes() {
            requestIds.defaultReturnValue(NO_REQUEST);
            session = verifier.openSession(this);
        }

        void announce(int requestId, long routeId, Update update, int timeLimitMillis) {
            completeRequest(removeRequest(routeId), routeId, SUPERSEDED);
            currentRouteId = routeId;
            currentRequestId = Integer.toUnsignedLong(requestId);
            session.setTimeLimit(timeLimitMillis);
            session.announce(routeId, update);
            if (currentRequestId != NO_REQUEST) {
                requestIds.put(routeId, currentRequestId);
                currentRequestId = NO_REQUEST;
            }
        }

        void withdraw(long routeId) {
            completeRequest(removeRequest(routeId), routeId, SUPERSEDED);
            session.withdraw(routeId);
        }

        @Override
        public void onVerdict(long routeId, Result result) {
            completeRequest(removeRequest(routeId), routeId, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            group.writeVerdictChange(id, routeId, result);
        }

        private long removeRequest(long routeId) {
            if (currentRequestId == NO_REQUEST || routeId != currentRouteId) {
                return requestIds.remove(routeId);
            }
            long requestId = currentRequestId;
            currentRequestId = NO_REQUEST;
            return requestId;
        }

        private void completeRequest(long requestId, long routeId, Result result) {
            if (requestId != NO_REQUEST) {
                group.writeRouteResult(id, (int) requestId, routeId, result);
            }
        }
    }
}
