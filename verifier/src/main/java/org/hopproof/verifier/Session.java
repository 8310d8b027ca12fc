package org.hopproof.verifier;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.evaluation.Pipeline;
import org.hopproof.verifier.fetch.EvidenceCollector;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.watch.RouteTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one listener to a partition of the verifier. An exception from a listener, or its lack of direct memory, is logged and affects no other
 * route or session. Confined to its event loop.
 */
final class Session implements VerifierSession, RouteTable.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final NetworkVerifier verifier;
    private final String clientName;
    private final VerifierLoop loop;
    private final VerdictListener listener;
    private final Querier querier;
    private final PathSource.Backlog requestBacklog = new PathSource.Backlog();
    private RequestTable requests;
    private @Nullable RouteTable table;
    private boolean isInBatch;
    private long arrivalMillis;
    private int submittedCount;
    private boolean isFlushPending;
    private boolean isClosed;

    Session(NetworkVerifier verifier, Querier querier, String clientName, VerifierLoop loop, VerdictListener listener) {
        this.querier = querier;
        this.verifier = verifier;
        this.clientName = clientName;
        this.loop = loop;
        this.listener = listener;
        requests = createRequestTable(querier);
    }

    @Override
    public void verify(long requestId, Update update, boolean withEvidence) {
        recordArrival();
        querier.getCache().recordUse(loop.log.getNowMillis());
        NormalizedPath path = loop.pipeline.getScratchPath();
        String error = path.loadUpdate(update, querier.getAsn());
        Result result = error != null
                ? Result.refuse(Reason.MALFORMED_PATH, error)
                : withEvidence ? null : loop.pipeline.readScratchPath(requests);
        if (result != null) {
            completeRequest(requestId, result);
            return;
        }
        if (requests.isFull()) {
            requests = createRequestTable(querier);
        }
        RequestTable target =
                withEvidence ? createRequestTable(EvidenceCollector.createQuerier(path, querier)) : requests;
        loop.encoder.encodePath(path, update);
        loop.pipeline.submitPath(
                target, target.addRequest(requestId, loop.encoder), arrivalMillis, Evaluation.FOREGROUND);
        if (!isInBatch || ++submittedCount % Pipeline.BATCH_SIZE == 0) {
            loop.updates.runUpdates();
        }
    }

    @Override
    public void announce(long routeId, Update update) {
        if (isClosed) {
            return;
        }
        recordArrival();
        if (table == null && loop.watcher.isMemoryExhausted()) {
            onRouteResult(routeId, RouteTable.TABLE_FULL, true);
            return;
        }
        if (table == null) {
            table = new RouteTable(
                    verifier.ownPolicy,
                    querier,
                    loop.watcher,
                    this,
                    listener.getPrefixSource(),
                    verifier.getSharedTokens(loop));
            verifier.addTableCount(clientName, 1);
        }
        RouteTable target = table;
        String error = loop.updates.addAnnouncement(target, routeId, update, arrivalMillis);
        if (error != null && !isClosed) {
            target.refuseMalformedRoute(routeId, update, error);
        }
        endCall();
    }

    @Override
    public boolean announceAlike(long routeId, long watchedRouteId) {
        RouteTable target = table;
        if (target == null || !target.hasPrefixSource()) {
            return false;
        }
        recordArrival();
        loop.updates.addAlikeAnnouncement(target, routeId, watchedRouteId, arrivalMillis);
        endCall();
        return true;
    }

    @Override
    public void beginBatch(long arrivalNanos) {
        isInBatch = true;
        loop.log.refresh();
        arrivalMillis = Math.min(LogReader.toMillis(arrivalNanos), loop.log.getNowMillis());
    }

    @Override
    public void endBatch() {
        isInBatch = false;
        endCall();
    }

    @Override
    public void withdraw(long routeId) {
        if (table != null) {
            recordArrival();
            loop.updates.addWithdrawal(table, routeId);
            endCall();
        }
    }

    @Override
    public boolean hasLeak(long routeId) {
        return table != null && table.hasLeak(routeId);
    }

    @Override
    public int getRoundMillis() {
        return loop.pipeline.getScheduler().getRoundMillis();
    }

    @Override
    public boolean hasSpareCapacity() {
        loop.log.refresh();
        return loop.pipeline.getScheduler().hasSpareCapacity();
    }

    @Override
    public void countRefusal(boolean isWatched) {
        if (isWatched) {
            loop.counters.verdictCounts[Verdict.REFUSED.ordinal()]++;
            loop.counters.reasonCounts[Reason.OVERLOADED.ordinal()]++;
        } else {
            loop.counters.lookupCounts[Verdict.REFUSED.ordinal()]++;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        if (table != null) {
            table.close();
            table = null;
            verifier.addTableCount(clientName, -1);
        }
    }

    void completeRequest(long requestId, Result result) {
        if (!isClosed) {
            loop.counters.lookupCounts[result.verdict.ordinal()]++;
            sendResult(requestId, result, true);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onRouteResult(long routeId, Result result, boolean isFirstResult) {
        loop.counters.verdictCounts[result.verdict.ordinal()]++;
        loop.counters.reasonCounts[result.reason.ordinal()]++;
        loop.counters.unwatchedRouteCount += result == RouteTable.TABLE_FULL ? 1 : 0;
        loop.counters.pushedChangeCount += isFirstResult ? 0 : 1;
        sendResult(routeId, result, isFirstResult);
    }

    @Override
    public boolean acceptsLeak() {
        for (WatchedTable.Listener leakListener : verifier.leakListeners) {
            if (!leakListener.acceptsLeak()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void onOmittedLeaks(int omittedDifference, int leakDifference) {
        loop.counters.provenLeakCount += Math.max(0, leakDifference);
        loop.counters.leakingRouteCount += leakDifference;
        notifyLeakListeners(leakListener -> leakListener.onOmittedLeaks(omittedDifference));
    }

    @Override
    public void onLeakStart(long routeId, Update route, Result result, boolean isNew) {
        loop.counters.provenLeakCount += isNew ? 1 : 0;
        loop.counters.leakingRouteCount += isNew ? 1 : 0;
        WatchedTable.RouteReport leak = new WatchedTable.RouteReport(id, clientName, routeId, route, result);
        notifyLeakListeners(leakListener -> leakListener.onLeakStart(leak));
    }

    @Override
    public boolean isCongested() {
        return listener.isCongested();
    }

    @Override
    public long getSessionId() {
        return id;
    }

    @Override
    public String getClientName() {
        return clientName;
    }

    @Override
    public boolean acceptsStaleMark() {
        return listener.acceptsStaleMark();
    }

    @Override
    public void onStaleMark(boolean isSet) {
        if (listener.acceptsStaleMark()) {
            runGuarded(() -> listener.onStaleMark(isSet));
        }
        notifyLeakListeners(leakListener -> leakListener.onStaleMark(id, isSet));
    }

    @Override
    public long getHoldMillis() {
        return verifier.holdMillis;
    }

    @Override
    public void onLeakHold(long routeId) {
        notifyLeakListeners(leakListener -> leakListener.onLeakHold(id, routeId));
    }

    @Override
    public void onLeakEnd(long routeId, boolean isLapse) {
        loop.counters.leakingRouteCount--;
        if (isLapse) {
            notifyLeakListeners(leakListener -> leakListener.onLeakLapse(id, routeId));
        } else {
            notifyLeakListeners(leakListener -> leakListener.onLeakEnd(id, routeId));
        }
    }

    @Override
    public void onLapseEnd(long routeId) {
        notifyLeakListeners(leakListener -> leakListener.onLapseEnd(id, routeId));
    }

    @Override
    public void onTableClose(int leakCount) {
        loop.counters.leakingRouteCount -= leakCount;
        notifyLeakListeners(leakListener -> leakListener.onSessionEnd(id));
    }

    @Override
    public void onTableAbort(String cause) {
        runGuarded(() -> listener.onSessionAbort(cause));
        close();
    }

    @Override
    public void onMalformedRoute(long routeId, Update route, Result result) {
        WatchedTable.RouteReport report = new WatchedTable.RouteReport(id, clientName, routeId, route, result);
        notifyLeakListeners(leakListener -> leakListener.onMalformedRoute(report));
    }

    @Override
    public void onBlockedHop(int prover, int subject) {
        loop.counters.blockedHopCount += verifier.blockedHops.addHop(prover, subject, loop.log.getNowMillis()) ? 1 : 0;
    }

    void flushResults() {
        isFlushPending = false;
        if (!isClosed) {
            runGuarded(listener::onFlush);
        }
    }

    private RequestTable createRequestTable(Querier tableQuerier) {
        return new RequestTable(verifier.ownPolicy, tableQuerier, requestBacklog, this);
    }

    private void endCall() {
        if (!isInBatch) {
            loop.updates.runUpdates();
        }
    }

    private void recordArrival() {
        if (!isInBatch) {
            loop.log.refresh();
            arrivalMillis = loop.log.getNowMillis();
        }
    }

    private void sendResult(long requestId, Result result, boolean isFirstResult) {
        if (!isFlushPending) {
            isFlushPending = true;
            loop.scheduleFlush(this);
        }
        try {
            if (isFirstResult) {
                listener.onVerdict(requestId, result);
            } else {
                listener.onVerdictChange(requestId, result);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            logListenerFailure(e);
        }
    }

    private void notifyLeakListeners(Consumer<WatchedTable.Listener> call) {
        verifier.leakListeners.forEach(leakListener -> runGuarded(() -> call.accept(leakListener)));
    }

    private void runGuarded(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            logListenerFailure(e);
        }
    }

    private void logListenerFailure(Throwable cause) {
        LOG.error("a listener of the client '{}' failed", clientName, cause);
    }
}
