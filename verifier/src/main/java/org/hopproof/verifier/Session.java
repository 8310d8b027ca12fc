package org.hopproof.verifier;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.fetch.EvidenceCollector;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.QueuedUpdate;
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
        QueuedUpdate entry = loop.updates.getNextEntry();
        String error = loadEntry(entry, requestId, update);
        if (error != null) {
            completeRequest(requestId, Result.refuse(Reason.MALFORMED_PATH, error));
        } else if (withEvidence) {
            submitRequest(createRequestTable(EvidenceCollector.createQuerier(entry.path, querier)), entry);
        } else {
            loop.updates.addUpdate(this, UpdateQueue.VERIFY);
        }
        endCall();
    }

    @Override
    public void announce(long routeId, Update update) {
        if (isClosed) {
            return;
        }
        recordArrival();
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
        QueuedUpdate entry = loop.updates.getNextEntry();
        String error = loadEntry(entry, routeId, update);
        if (error != null) {
            loop.updates.addUpdate(this, UpdateQueue.WITHDRAW);
            loop.updates.runUpdates();
            if (!isClosed) {
                target.refuseMalformedRoute(routeId, update, error);
            }
        } else {
            entry.key = PathEncoder.hashPath(entry.path, update);
            entry.isMemoryExhausted = loop.updates.isMemoryExhausted();
            // A refusal at a limit is reported during the call, and so is the repetition of a held leak.
            boolean isAppliedAtOnce = entry.isMemoryExhausted || target.isNearlyFull() || !loop.log.isUsable();
            loop.updates.addUpdate(this, UpdateQueue.ANNOUNCE);
            if (isAppliedAtOnce) {
                loop.updates.runUpdates();
            }
        }
        endCall();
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
            loop.updates.getNextEntry().id = routeId;
            loop.updates.addUpdate(this, UpdateQueue.WITHDRAW);
            endCall();
        }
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

    AnswerCache getCache() {
        return querier.cache();
    }

    /** See {@link RouteTable#prefetchRoutes}. */
    int prefetchRoutes(int level, boolean isAnnouncement, QueuedUpdate[] updates, int start, int end) {
        return table == null ? 0 : table.prefetchRoutes(level, isAnnouncement, updates, start, end);
    }

    /**
     * Applies a range of {@code updates} of one {@code kind}. The links of requests are in the pipeline's batch, from
     * {@code linkIndex} on. A failure ends this session, and no other of the queue.
     */
    void applyUpdates(int kind, QueuedUpdate[] updates, int start, int end, int linkIndex) {
        querier.cache().recordUse(loop.log.getNowMillis());
        try {
            for (int index = start; index < end && !isClosed; index++) {
                if (kind == UpdateQueue.VERIFY) {
                    applyRequest(updates[index], linkIndex + index - start);
                } else if (kind == UpdateQueue.ANNOUNCE) {
                    Objects.requireNonNull(table).announceRoute(updates[index]);
                } else {
                    Objects.requireNonNull(table).withdrawRoute(updates[index].id);
                }
            }
        } catch (RuntimeException e) {
            LOG.error("an update of the client '{}' failed", clientName, e);
            onTableAbort("the node failed to process an update; see its log");
        }
    }

    /** Follows the application of the whole queue, for a range of announcements. */
    void deliverStoredResults(QueuedUpdate[] updates, int start, int end) {
        for (int index = start; index < end && table != null; index++) {
            table.deliverStoredResult(updates[index]);
        }
    }

    private void applyRequest(QueuedUpdate entry, int linkIndex) {
        Result result = loop.pipeline.readPath(requests, entry.path, linkIndex);
        if (result != null) {
            completeRequest(entry.id, result);
            return;
        }
        if (requests.isFull()) {
            requests = createRequestTable(querier);
        }
        submitRequest(requests, entry);
    }

    private void submitRequest(RequestTable target, QueuedUpdate entry) {
        loop.encoder.encodePath(entry.path, entry.attributes);
        loop.pipeline.submitPath(
                target, target.addRequest(entry.id, loop.encoder), entry.arrivalMillis, Evaluation.FOREGROUND);
    }

    private @Nullable String loadEntry(QueuedUpdate entry, long entryId, Update update) {
        entry.id = entryId;
        entry.arrivalMillis = arrivalMillis;
        return entry.loadUpdate(update, querier.asn());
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
