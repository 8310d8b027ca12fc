package org.hopproof.daemon.stream;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.VerifierClient;
import org.hopproof.verifier.VerifierSession;
import org.jspecify.annotations.Nullable;

/**
 * One partition of an authenticated session, on its verifier loop. Request ids and route ids may coincide, so single
 * verifications and watched routes use separate verifier sessions, each opened on first use.
 */
final class ServerSession {
    private static final Result SUPERSEDED =
            Result.refuse(Reason.NONE, "the route was replaced or withdrawn before its verdict was ready");

    final int id;
    private final SessionGroup group;
    private final VerifierClient client;
    private final RoutePartitioner partitioner;
    private final int partition;
    private @Nullable Requests requests;
    private @Nullable WatchedRoutes routes;

    ServerSession(int id, SessionGroup group, VerifierClient client, RoutePartitioner partitioner, int partition) {
        this.id = id;
        this.group = group;
        this.client = client;
        this.partitioner = partitioner;
        this.partition = partition;
    }

    void verify(int requestId, Update update, boolean withEvidence) {
        if (requests == null) {
            requests = new Requests();
        }
        requests.getBatchSession().verify(requestId, update, withEvidence);
    }

    void announce(int requestId, long routeId, Update update) {
        if (routes == null) {
            routes = new WatchedRoutes();
        }
        routes.announce(requestId, partitioner.toLocalId(routeId), update);
    }

    void withdraw(long routeId) {
        if (routes != null) {
            routes.withdraw(partitioner.toLocalId(routeId));
        }
    }

    void close() {
        if (requests != null) {
            requests.session.close();
        }
        if (routes != null) {
            routes.session.close();
        }
    }

    /** A verifier session and its listener. */
    abstract class Binding implements VerdictListener {
        final VerifierSession session = client.openSession(group.eventLoop, this);
        private boolean isInBatch;

        VerifierSession getBatchSession() {
            if (!isInBatch) {
                isInBatch = true;
                session.beginBatch(group.joinBatch(this));
            }
            return session;
        }

        void endBatch() {
            isInBatch = false;
            session.endBatch();
        }
    }

    private final class Requests extends Binding {
        @Override
        public void onVerdict(long requestId, Result result) {
            group.writeResult(id, (int) requestId, result);
        }
    }

    private final class WatchedRoutes extends Binding {
        private static final long NO_REQUEST = -1;

        /** The unsigned request id of each announce that has no result yet, by local route id. */
        private final Long2LongOpenHashMap requestIds = new Long2LongOpenHashMap();

        WatchedRoutes() {
            requestIds.defaultReturnValue(NO_REQUEST);
        }

        void announce(int requestId, long localId, Update update) {
            VerifierSession batchSession = getBatchSession();
            writeResult(requestIds.put(localId, Integer.toUnsignedLong(requestId)), localId, SUPERSEDED);
            batchSession.announce(localId, update);
        }

        void withdraw(long localId) {
            VerifierSession batchSession = getBatchSession();
            writeResult(requestIds.remove(localId), localId, SUPERSEDED);
            batchSession.withdraw(localId);
        }

        @Override
        public void onVerdict(long localId, Result result) {
            writeResult(requestIds.remove(localId), localId, result);
        }

        @Override
        public void onVerdictChange(long localId, Result result) {
            group.writeVerdictChange(id, partitioner.toRouteId(partition, localId), result);
        }

        @Override
        public void onSessionAbort(String cause) {
            group.abortConnection(cause);
        }

        @Override
        public boolean isCongested() {
            return group.isCongested();
        }

        private void writeResult(long requestId, long localId, Result result) {
            if (requestId != NO_REQUEST) {
                group.writeRouteResult(id, (int) requestId, partitioner.toRouteId(partition, localId), result);
            }
        }
    }
}
