package org.hopproof.daemon.stream;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.VerifierClient;
import org.hopproof.verifier.VerifierSession;
import org.jspecify.annotations.Nullable;

/**
 * One partition of an authenticated session, on its verifier loop. Request ids and route ids may coincide, so single
 * verifications and watched routes use separate verifier sessions, each opened on first use.
 *
 * <p>The frames of a route id are begun or refused in the order of their arrival.
 */
final class ServerSession extends SessionScheduler.Client {
    private static final Result SUPERSEDED =
            Result.refuse(Reason.NONE, "the route was replaced or withdrawn before its verdict was ready");
    private static final Result OVERLOADED = Result.refuse(Reason.OVERLOADED, null);

    /** A waiting frame has its arrival in place of the session id. */
    private static final int ARRIVAL_OFFSET = Frames.HEADER_LENGTH;

    /** In place of a request id: the route has been refused, so its first verdict is a change. */
    private static final long RETRY = -2;

    final int id;
    private final SessionGroup group;
    private final RequestLoop loop;
    private final VerifierClient client;
    private final RoutePartitioner partitioner;
    private final int partition;
    private final FrameQueue waitingFrames;
    private long maxWaitingRouteId;
    private int pendingCount;
    private @Nullable Requests requests;
    private @Nullable WatchedRoutes routes;
    private @Nullable RefusedRoutes refusedRoutes;

    ServerSession(int id, SessionGroup group, VerifierClient client, RoutePartitioner partitioner, int partition) {
        this.id = id;
        this.group = group;
        this.client = client;
        this.partitioner = partitioner;
        this.partition = partition;
        loop = group.loop;
        waitingFrames = new FrameQueue(group.allocator, group.flow::addQueuedBytes);
    }

    /** Precedes the beginning or the queueing of each frame. */
    void recordArrival(int type) {
        if (type != Frames.WITHDRAW) {
            pendingCount++;
            loop.loadMeter.recordRequest();
        }
    }

    private void writeResult(int type, int requestId, long routeId, Result result) {
        pendingCount--;
        loop.loadMeter.recordResult(result.reason == Reason.OVERLOADED);
        group.writeFrame(type, id, requestId, routeId, result);
    }

    /** Parses the frame from {@code start} to {@code end}, and passes it to the verifier. */
    void beginRequest(byte[] frames, int start, int end, int arrivalMillis) {
        int type = frames[start];
        int body = start + Frames.HEADER_LENGTH;
        if (type == Frames.VERIFY) {
            verifyUpdate(frames, body, end, arrivalMillis);
            return;
        }
        long routeId = readRouteId(frames, start);
        if (refusedRoutes != null) {
            refusedRoutes.removeRoute(routeId);
        }
        if (type == Frames.ANNOUNCE) {
            announceRoute(Integer.toUnsignedLong((int) INT.get(frames, body + 4)), frames, body, end, arrivalMillis);
        } else if (routes != null) {
            routes.withdraw(routeId, arrivalMillis);
        }
    }

    /** Keeps the frame for this session's turn, or refuses it. Overwrites a part of it in {@code frames}. */
    void queueRequest(byte[] frames, int start, int end, int arrivalMillis, boolean isShortOfMemory) {
        // Only a route id above those in the queue is sure not to overtake an earlier frame of its route.
        long routeId = frames[start] == Frames.VERIFY ? Long.MAX_VALUE : readRouteId(frames, start);
        if (routeId > maxWaitingRouteId && loop.scheduler.isQueueFull(this, isShortOfMemory)) {
            refuseRequest(frames, start, end, arrivalMillis);
            loop.scheduler.recordRefusal(this);
            return;
        }
        maxWaitingRouteId = waitingFrames.isEmpty() ? Long.MIN_VALUE : maxWaitingRouteId;
        if (frames[start] != Frames.VERIFY) {
            maxWaitingRouteId = Math.max(maxWaitingRouteId, routeId);
        }
        INT.set(frames, start + ARRIVAL_OFFSET, arrivalMillis);
        waitingFrames.addFrame(frames, start, end);
        loop.scheduler.addRequest(this);
    }

    private static long readRouteId(byte[] frames, int start) {
        return (long) LONG.get(frames, start + Frames.HEADER_LENGTH + (frames[start] == Frames.ANNOUNCE ? 8 : 4));
    }

    /**
     * A withdrawal is not refused, since it costs no more than a refusal. Nor is the announcement of a route with a leak: a
     * refusal withdraws the route, and only the verifier can tell whether the announcement repeats the leak.
     */
    private void refuseRequest(byte[] frames, int start, int end, int arrivalMillis) {
        int requestId = (int) INT.get(frames, start + Frames.HEADER_LENGTH + 4);
        if (frames[start] == Frames.WITHDRAW
                || (frames[start] == Frames.ANNOUNCE && getRoutes().hasLeak(readRouteId(frames, start)))) {
            beginRequest(frames, start, end, arrivalMillis);
        } else if (frames[start] == Frames.VERIFY) {
            getRequests().session.countRefusal(false);
            writeResult(Frames.RESULT, requestId, 0, OVERLOADED);
        } else {
            long routeId = readRouteId(frames, start);
            // The changes of the replaced route would otherwise be taken for those of this one.
            getRoutes().withdraw(routeId, arrivalMillis);
            getRoutes().session.countRefusal(true);
            getRefusedRoutes().addRoute(frames, start, end, loop.frame);
            writeResult(Frames.ROUTE_RESULT, requestId, routeId, OVERLOADED);
        }
    }

    private void verifyUpdate(byte[] frames, int body, int end, int arrivalMillis) {
        int requestId = (int) INT.get(frames, body + 4);
        String error = UpdateCodec.readUpdate(frames, body + 8, end, loop.update);
        if (error == null) {
            getRequests()
                    .getBatchSession(arrivalMillis)
                    .verify(requestId, loop.update, UpdateCodec.isEvidenceRequested(frames, body + 8));
        } else {
            writeResult(Frames.RESULT, requestId, 0, Result.refuse(Reason.MALFORMED_PATH, error));
        }
    }

    private void announceRoute(long requestId, byte[] frames, int body, int end, int arrivalMillis) {
        long routeId = (long) LONG.get(frames, body + 8);
        String error = UpdateCodec.readUpdate(frames, body + 16, end, loop.update);
        if (error == null) {
            getRoutes().announce(requestId, routeId, loop.update, arrivalMillis);
        } else {
            getRoutes().withdraw(routeId, arrivalMillis);
            writeRouteResult(requestId, routeId, Result.refuse(Reason.MALFORMED_PATH, error));
        }
    }

    private void writeRouteResult(long requestId, long routeId, Result result) {
        if (requestId >= 0) {
            writeResult(Frames.ROUTE_RESULT, (int) requestId, routeId, result);
        } else if (requestId == RETRY
                && (result.reason != Reason.OVERLOADED || result.detail != null || result.leakProven)) {
            group.writeFrame(Frames.VERDICT_CHANGE, id, 0, routeId, result);
        }
    }

    @Override
    int getWaitingCount() {
        return waitingFrames.getSize();
    }

    @Override
    int getFirstArrivalMillis() {
        return waitingFrames.peekInt(ARRIVAL_OFFSET);
    }

    @Override
    int getRoundMillis() {
        Binding binding = Frames.getType(waitingFrames.peekInt(0)) == Frames.VERIFY ? getRequests() : getRoutes();
        return binding.session.getRoundMillis();
    }

    @Override
    void beginFirstRequest() {
        try {
            int length = waitingFrames.pollFrame(loop.frame);
            if (!group.flow.isClosed()) {
                beginRequest(loop.frame, 0, length, (int) INT.get(loop.frame, ARRIVAL_OFFSET));
            }
        } catch (RuntimeException | Error e) {
            group.reportFailure(e);
        }
    }

    @Override
    void refuseFirstRequest() {
        try {
            int length = waitingFrames.pollFrame(loop.frame);
            if (!group.flow.isClosed()) {
                refuseRequest(loop.frame, 0, length, (int) INT.get(loop.frame, ARRIVAL_OFFSET));
            }
        } catch (RuntimeException | Error e) {
            group.reportFailure(e);
        }
    }

    @Override
    boolean hasRefusedRoutes() {
        return refusedRoutes != null && !refusedRoutes.isEmpty();
    }

    @Override
    boolean acceptsRetry(boolean isForced) {
        return !group.flow.isCongested() && (isForced || getRoutes().session.hasSpareCapacity());
    }

    @Override
    void retryFirstRoute() {
        try {
            int length = getRefusedRoutes().pollRoute(loop.frame);
            if (length > 0 && !group.flow.isClosed()) {
                int nowMillis = SessionScheduler.toMillis(loop.getPassStartNanos());
                announceRoute(RETRY, loop.frame, Frames.HEADER_LENGTH, length, nowMillis);
            }
        } catch (RuntimeException | Error e) {
            group.reportFailure(e);
        }
    }

    private Requests getRequests() {
        if (requests == null) {
            requests = new Requests();
        }
        return requests;
    }

    private WatchedRoutes getRoutes() {
        if (routes == null) {
            routes = new WatchedRoutes();
        }
        return routes;
    }

    private RefusedRoutes getRefusedRoutes() {
        if (refusedRoutes == null) {
            refusedRoutes = new RefusedRoutes(
                    new FrameQueue(group.allocator, group.flow::addRefusedBytes), group.flow::addRefusedBytes);
        }
        return refusedRoutes;
    }

    void close() {
        loop.scheduler.removeRequests(waitingFrames.getSize());
        waitingFrames.clear();
        if (refusedRoutes != null) {
            refusedRoutes.close();
        }
        if (requests != null) {
            requests.session.close();
        }
        if (routes != null) {
            routes.session.close();
        }
        loop.loadMeter.removeRequests(pendingCount);
    }

    /** A verifier session and its listener. */
    abstract class Binding implements VerdictListener {
        final VerifierSession session = client.openSession(loop.eventLoop, this);
        private boolean isInBatch;
        private int batchArrivalMillis;

        VerifierSession getBatchSession(int arrivalMillis) {
            if (!isInBatch || arrivalMillis != batchArrivalMillis) {
                beginBatch(arrivalMillis);
            }
            return session;
        }

        private void beginBatch(int arrivalMillis) {
            if (!isInBatch) {
                isInBatch = true;
                loop.addBinding(this);
            }
            batchArrivalMillis = arrivalMillis;
            long passNanos = loop.getPassStartNanos();
            int ageMillis = SessionScheduler.toMillis(passNanos) - arrivalMillis;
            session.beginBatch(passNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis));
        }

        void endBatch() {
            isInBatch = false;
            try {
                session.endBatch();
            } catch (RuntimeException | Error e) {
                group.reportFailure(e);
            }
        }

        void refundIfCached() {
            if (loop.isInPass()) {
                refundCredit();
            }
        }
    }

    private final class Requests extends Binding {
        @Override
        public void onVerdict(long requestId, Result result) {
            refundIfCached();
            writeResult(Frames.RESULT, (int) requestId, 0, result);
        }
    }

    private final class WatchedRoutes extends Binding {
        /** By local route id, an unsigned request id or {@link #RETRY}. */
        private final PendingAnnounces pending = new PendingAnnounces();

        void announce(long requestId, long routeId, Update update, int arrivalMillis) {
            long localId = partitioner.toLocalId(routeId);
            reportSuperseded(pending.addRequest(localId, requestId), routeId);
            getBatchSession(arrivalMillis).announce(localId, update);
        }

        void withdraw(long routeId, int arrivalMillis) {
            long localId = partitioner.toLocalId(routeId);
            if (pending.mayHaveSeen(localId)) {
                reportSuperseded(pending.removeRequest(localId), routeId);
                getBatchSession(arrivalMillis).withdraw(localId);
            }
        }

        boolean hasLeak(long routeId) {
            long localId = partitioner.toLocalId(routeId);
            return pending.mayHaveSeen(localId) && session.hasLeak(localId);
        }

        private void reportSuperseded(long requestId, long routeId) {
            if (requestId >= 0) {
                writeRouteResult(requestId, routeId, SUPERSEDED);
            }
        }

        @Override
        public void onVerdict(long localId, Result result) {
            refundIfCached();
            writeRouteResult(pending.removeRequest(localId), partitioner.toRouteId(partition, localId), result);
        }

        @Override
        public void onVerdictChange(long localId, Result result) {
            group.writeFrame(Frames.VERDICT_CHANGE, id, 0, partitioner.toRouteId(partition, localId), result);
        }

        @Override
        public void onSessionAbort(String cause) {
            group.flow.abortConnection(cause, null);
        }

        @Override
        public boolean acceptsStaleMark() {
            return group.acceptsStaleMark();
        }

        @Override
        public void onStaleMark(boolean isSet) {
            group.writeStaleMark(id, isSet);
        }

        @Override
        public boolean isCongested() {
            return group.flow.isCongested();
        }
    }
}
