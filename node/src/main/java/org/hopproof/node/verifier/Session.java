package org.hopproof.node.verifier;

import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/** Connects one client's listener to the verifier. Confined to the verifier's event loop. */
final class Session implements VerifierSession, PathRequest.Owner {
    private static final java.util.concurrent.atomic.AtomicLong LAST_ID = new java.util.concurrent.atomic.AtomicLong();
    final long id = LAST_ID.incrementAndGet();
    final String clientName;
    private final NetworkVerifier verifier;
    private final VerifierShard shard;
    private final VerdictListener listener;
    private @Nullable RouteTable table;
    private int timeLimitMillis = TIME_LIMIT_MILLIS;
    private boolean isFlushPending;
    private boolean isClosed;

    Session(NetworkVerifier verifier, String clientName, VerdictListener listener) {
        this.clientName = clientName;
        this.verifier = verifier;
        this.listener = listener;
        shard = verifier.getShard();
    }

    @Override
    public void verify(long requestId, Update update, boolean withEvidence) {
        PathRequest request = shard.scheduler.createRequest(verifier, this);
        String error = request.path.loadUpdate(update);
        if (error != null) {
            shard.scheduler.releaseRequest(request);
            sendVerdict(requestId, Result.refuse(Reason.MALFORMED_PATH, error));
            return;
        }
        request.requestId = requestId;
        request.timeLimitMillis = timeLimitMillis;
        request.route.copyPrefix(update);
        if (withEvidence) {
            request.evidence = new EvidenceCollector(request.path, verifier.cache);
        }
        shard.scheduler.submitRequest(request);
    }

    @Override
    public void announce(long routeId, Update update) {

        if (isClosed) {
            return;
        }
        if (table == null) {
            shard.log.refresh();
            table = new RouteTable(this, verifier);
            shard.routeTables.add(table);
        }
        table.announceRoute(routeId, update, timeLimitMillis);
    }

    @Override
    public void setTimeLimit(int millis) {
        timeLimitMillis = millis;
    }

    @Override
    public void beginBatch(long arrivalNanos) {
        timeLimitMillis = (int) Math.max(0, TIME_LIMIT_MILLIS - (System.nanoTime() - arrivalNanos) / 1_000_000);
    }

    @Override
    public void endBatch() {
        timeLimitMillis = TIME_LIMIT_MILLIS;
    }

    @Override
    public void withdraw(long routeId) {
        if (table != null) {
            table.withdrawRoute(routeId);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        if (table != null) {
            shard.removeRouteTable(table);
            table.close();
            table = null;
        }
    }

    @Override
    public void completeRequest(PathRequest request, Result result) {
        shard.counters.lookupCounts[result.verdict.ordinal()]++;
        sendVerdict(request.requestId, result);
        if (verifier.isLeakObserved(result)) {
            verifier.reportLeak(request, result);
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendVerdict(long requestId, Result result) {
        if (!isClosed) {
            listener.onVerdict(requestId, result);
            scheduleFlush();
        }
    }

    void sendChange(long routeId, Result result) {
        shard.counters.pushedChangeCount++;
        listener.onVerdictChange(routeId, result);
        scheduleFlush();
    }

    void flushResults() {
        isFlushPending = false;
        if (!isClosed) {
            listener.onFlush();
        }
    }

    private void scheduleFlush() {
        if (!isFlushPending) {
            isFlushPending = true;
            shard.scheduleFlush(this);
        }
    }
}
