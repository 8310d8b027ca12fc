package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.fetch.AnswerFetcher;
import org.hopproof.verifier.fetch.AnswerRequest;
import org.hopproof.verifier.fetch.AnswerSources;
import org.hopproof.verifier.fetch.FetchCounters;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Pool;
import org.hopproof.verifier.fetch.QueryRunner;
import org.hopproof.verifier.fetch.Waiters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each request until it has a result or its deadline has passed. Confined to one event loop.
 *
 * <p>A request keeps no answers: each step reads the cache anew, and ends the request or makes it wait. A step follows
 * when the awaited questions have ended, when the window of the {@link AdmissionController} has opened, or when the
 * request's timer expires. A waiting request always has a timer, so none is lost.
 */
public final class RequestScheduler implements Waiters {
    /** Leaves 15 ms of the 200 ms for the way from the router and back. */
    public static final int TIME_LIMIT_MILLIS = 185;

    /** Handles have 8 bits for the index of their event loop. */
    public static final int MAX_LOOP_COUNT = 256;

    /** The time that a second round gets besides its round trip, when a guessed end stays silent. */
    private static final int HEDGE_MARGIN_MILLIS = 60;

    /** A source with fewer waiting requests is not deferred, even while others fill the window. */
    private static final int GUARANTEED_REQUEST_COUNT = 16;

    private static final int MAX_BACKGROUND_COUNT = 4_096;
    private static final int REQUEST_BYTES = 576;
    private static final int EVIDENCE_BYTES_PER_HOP = 4_096;
    private static final long MAX_WAITING_BYTES = 1L << 26;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(RequestScheduler.class);

    /**
     * What a scheduler is built from.
     *
     * @param otherLoops takes the handle of a request that must be resumed on another event loop
     * @param maxWaitingBytes the memory of this loop's waiting requests, past which new ones are refused
     */
    public record Dependencies(
            int loopIndex,

            LogReader log,
            AnswerSources sources,
            Supplier<AspaRecords> aspaSupplier,
            LongConsumer otherLoops,
            IntFunction<RequestScheduler> schedulersByIndex,
            long maxWaitingBytes) {}

    /** A request that reached its deadline with questions in flight. */
    private static final class LateRequest {
        final RequestSource source;
        final long requestId;
        int awaitedAnswerCount;

        LateRequest(PathRequest request) {
            source = request.source;
            requestId = request.requestId;
            awaitedAnswerCount = request.awaitedAnswerCount;
        }
    }

    private final int loopIndex;
    private final ScheduledExecutorService eventLoop;
    private final LogReader log;
    private final LongConsumer otherLoops;
    private final long maxWaitingBytes;
    private final IntFunction<RequestScheduler> schedulersByIndex;
    private final QueryRunner runner;
    private final FetchCounters counters;
    private final PathEvaluator evaluator;
    private final QuestionPlanner planner;
    private final Result result;
    private final Pool<PathRequest> requests;
    private final AdmissionController admission = new AdmissionController();
    private final TimerWheel timers = new TimerWheel();

    /** Handles in order of arrival. */
    private final LongArrayFIFOQueue deferredRequests = new LongArrayFIFOQueue();

    /** By the handle that their questions hold. Each question ends within about a second. */
    private final Long2ObjectOpenHashMap<LateRequest> lateRequests = new Long2ObjectOpenHashMap<>();

    private long wakeUpMillis = NEVER;
    private long progressMillis = Long.MIN_VALUE;
    private long oldestDeferredMillis;
    private long waitingBytes;
    private int backgroundCount;
    private int retryCount;

    @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
    private long prefetchSink;

    public RequestScheduler(Dependencies dependencies) {
        loopIndex = dependencies.loopIndex();
        eventLoop = dependencies.sources().eventLoop();
        log = dependencies.log();
        otherLoops = dependencies.otherLoops();
        maxWaitingBytes = Math.min(MAX_WAITING_BYTES, dependencies.maxWaitingBytes());
        requests = new Pool<>(id -> new PathRequest(id, dependencies.loopIndex()));
        evaluator = new PathEvaluator(log, dependencies.aspaSupplier());
        result = evaluator.result;
        schedulersByIndex = dependencies.schedulersByIndex();
        runner = new QueryRunner(loopIndex, log, dependencies.sources(), this);
        counters = runner.getCounters();
        planner = new QuestionPlanner(evaluator, new AnswerFetcher(log, runner), runner);
    }

    public FetchCounters getCounters() {
        return counters;
    }

    public boolean acceptsBackgroundRequest() {
        return backgroundCount < MAX_BACKGROUND_COUNT;
    }

    public boolean acceptsRetry() {
        return retryCount < MAX_BACKGROUND_COUNT;
    }

    /** Returns whether new requests have lately waited neither for this event loop nor for the window. */
    public boolean hasSpareCapacity() {
        recordProgress(log.getNowMillis());
        return !isWindowFull() && !admission.hasBacklog(log.getNowMillis());
    }

    /** Reads the time and the log for the following requests. Deferred requests go before them. */
    public void beginBatch() {
        log.refresh();
        resumeDeferredRequests();
    }

    /** Returns a request that the caller fills and passes to {@link #submitRequest} or {@link #releaseRequest}. */
    @SuppressWarnings("ReferenceEquality")
    public PathRequest createRequest(RequestSource source) {
        PathRequest request = requests.acquire();
        // A store of a reference costs a barrier of the garbage collector, and the last request is usually reused.
        if (request.source != source || request.querier != source.querier) {
            request.source = source;
            request.querier = source.querier;
        }
        request.isBackground = false;
        request.isRetry = false;
        request.isCacheOnly = false;
        return request;
    }

    public void releaseRequest(PathRequest request) {
        request.proposedPolicy = null;
        request.path.trimArrays();
        requests.release(request.id);
    }

    /**
     * Starts {@code request}. The log must have been refreshed since {@code arrivalMillis}. The source gets the result
     * during this call if the cache decides the path.
     *
     * @param tokenSource the update whose link tokens are loaded if they are needed; null if the path has them
     */
    public void submitRequest(PathRequest request, long arrivalMillis, @Nullable Update tokenSource) {
        prefetchSink = request.querier.cache().prefetchLinks(request.path.asns, request.path.getHopCount());
        if (evaluator.readPath(request)) {
            completeRequest(request);
            return;
        }
        if (tokenSource != null) {
            request.path.loadTokens(tokenSource);
        }
        admission.recordArrival(arrivalMillis, log.getNowMillis());
        request.arrivalMillis = arrivalMillis;
        request.hedgeMillis = NEVER;
        request.isHedged = false;
        request.round = 0;
        request.roundTripMillis = 0;
        request.isAdmitted = request.isBackground;
        runStep(request, true);
    }

    @Override
    public void resumeRequest(long handle) {
        if (AnswerRequest.getLoopIndex(handle) != loopIndex) {
            otherLoops.accept(handle);
            return;
        }
        PathRequest request = requests.get(PathRequest.getId(handle));
        if (request.handle == handle && --request.awaitedAnswerCount == 0) {
            // A blocked request has not sent all of its round yet.
            request.round += request.isBlocked ? 0 : 1;
            runStep(request, false);
        } else if (request.handle != handle && !lateRequests.isEmpty()) {
            LateRequest late = lateRequests.get(handle);
            if (late != null) {
                if (--late.awaitedAnswerCount == 0) {
                    lateRequests.remove(handle);
                }
                late.source.handleLateOutcome(late.requestId, late.awaitedAnswerCount == 0);
            }
        }
    }

    @Override
    public void executeOnLoop(int index, Consumer<QueryRunner> task) {
        RequestScheduler target = schedulersByIndex.apply(index);
        target.eventLoop.execute(() -> task.accept(target.runner));
    }

    @Override
    public void interruptRequest(long handle) {
        PathRequest request = requests.get(PathRequest.getId(handle));
        if (request.handle == handle && request.awaitedAnswerCount > 1) {
            runStep(request, false);
        } else {
            resumeRequest(handle);
        }
    }

    private void runStep(PathRequest request, boolean wasRead) {
        boolean isComplete;
        try {
            isComplete = advanceRequest(request, wasRead);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("the evaluation of a path failed", e);
            result.setRefused(Reason.OVERLOADED, "the node failed to evaluate the path; see its log");
            request.isRetryable = true;
            isComplete = true;
        }
        if (isComplete) {
            request.renewHandle();
            if (request.chargedBytes > 0) {
                timers.cancelTimer(request.id);
                chargeRequest(request, -1);
                request.chargedBytes = 0;
            }
            completeRequest(request);
        }
    }

    /** Returns true when {@link #result} is the request's, and false when the request waits. */
    private boolean advanceRequest(PathRequest request, boolean wasRead) {
        long nowMillis = log.getNowMillis();
        recordProgress(nowMillis);
        request.maySend =
                request.isAdmitted || request.source.waitingCount < GUARANTEED_REQUEST_COUNT || !isWindowFull();
        if (!request.isAdmitted && refuseRequest(request, nowMillis)) {
            decideWithoutQuestions(request, wasRead);
            return true;
        }
        request.mayWait = !request.isCacheOnly && nowMillis < getDeadlineMillis(request);
        long sentCount = counters.sentQuestionCount;
        Reason missingCause;
        for (boolean needsRead = !wasRead; ; needsRead = true) {
            if (needsRead && evaluator.readPath(request)) {
                return true;
            }
            request.renewHandle();
            request.isBlocked = false;
            request.isOutdated = false;
            missingCause = planner.fetchGap(request);
            if (!request.isOutdated) {
                break;
            }
            log.refreshIfOutdated();
        }
        if (request.awaitedAnswerCount > 0 || request.isBlocked) {
            if (!request.isAdmitted && (counters.sentQuestionCount != sentCount || !request.isBlocked)) {
                request.isAdmitted = true;
                admission.recordRoundTrip(request.roundTripMillis);
            }
            suspendRequest(request, nowMillis);
            return false;
        }
        evaluator.decidePath(request, missingCause);
        planner.reportRefusals(request);
        return true;
    }

    private boolean refuseRequest(PathRequest request, long nowMillis) {
        boolean isNew = request.chargedBytes == 0;
        return (isNew && waitingBytes >= maxWaitingBytes)
                || admission.refuseRequest(
                        request.arrivalMillis,
                        getDeadlineMillis(request),
                        isNew && !request.maySend && !deferredRequests.isEmpty() ? nowMillis - oldestDeferredMillis : 0,
                        nowMillis);
    }

    /** A refusal must cost far less than a verdict, so it does not find out why each answer is missing. */
    private void decideWithoutQuestions(PathRequest request, boolean wasRead) {
        if (wasRead || !evaluator.readPath(request)) {
            request.isRetryable = true;
            evaluator.decidePath(request, Reason.OVERLOADED);
            if (!result.leakProven) {
                result.setRefused(Reason.OVERLOADED, null);
            }
        }
    }

    private void suspendRequest(PathRequest request, long nowMillis) {
        if (request.chargedBytes == 0) {
            request.chargedBytes = REQUEST_BYTES
                    + Long.BYTES * (request.path.length + request.path.tokenCount)
                    + (request.querier.evidence() == null ? 0 : EVIDENCE_BYTES_PER_HOP * request.path.length);
            chargeRequest(request, 1);
        }
        long deadlineMillis = getDeadlineMillis(request);
        long dueMillis = deadlineMillis;
        if (request.isBlocked && !request.maySend) {
            oldestDeferredMillis = deferredRequests.isEmpty() ? request.arrivalMillis : oldestDeferredMillis;
            deferredRequests.enqueue(request.handle);
            scheduleWakeUp(nowMillis + 1);
        } else if (request.isBlocked) {
            // Only one prover is congested, so the request must not delay the deferred ones.
            dueMillis = nowMillis + 2 + (nowMillis - request.arrivalMillis) / 4;
        }
        if (request.round == 0 && !request.isBlocked && request.awaitedAnswerCount > 0) {
            if (request.hedgeMillis == NEVER) {
                request.sentMillis = nowMillis;
                request.hedgeMillis = Math.max(
                        (nowMillis + request.roundTripMillis + deadlineMillis) / 2,
                        deadlineMillis - request.roundTripMillis - HEDGE_MARGIN_MILLIS);
            }
            dueMillis = request.hedgeMillis > nowMillis ? Math.min(dueMillis, request.hedgeMillis) : dueMillis;
        }
        scheduleWakeUp(timers.setTimer(request.id, Math.min(dueMillis, deadlineMillis), nowMillis));
    }

    private void chargeRequest(PathRequest request, int sign) {
        waitingBytes += (long) sign * request.chargedBytes;
        request.source.waitingCount += sign;
        backgroundCount += request.isBackground && !request.isRetry ? sign : 0;
        retryCount += request.isRetry ? sign : 0;
    }

    private void completeRequest(PathRequest request) {
        try {
            request.source.completeRequest(request, result);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("the delivery of a result failed", e);
        } finally {
            releaseRequest(request);
        }
    }

    private static long getDeadlineMillis(PathRequest request) {
        return request.arrivalMillis + TIME_LIMIT_MILLIS;
    }

    private void recordProgress(long nowMillis) {
        if (nowMillis != progressMillis) {
            progressMillis = nowMillis;
            admission.recordProgress(runner.getQueueDelayMillis(), counters.endedQuestionCount, nowMillis);
        }
    }

    private boolean isWindowFull() {
        return admission.isWindowFull(counters.openQuestionCount, counters.openLookupCount);
    }

    /** Steps the oldest deferred requests, until the window is full and the oldest is not to be refused. */
    private void resumeDeferredRequests() {
        long nowMillis = log.getNowMillis();
        while (!deferredRequests.isEmpty()) {
            recordProgress(nowMillis);
            long handle = deferredRequests.firstLong();
            PathRequest request = requests.get(PathRequest.getId(handle));
            if (request.handle == handle && isWindowFull() && !refuseRequest(request, nowMillis)) {
                oldestDeferredMillis = request.arrivalMillis;
                break;
            }
            deferredRequests.dequeueLong();
            if (request.handle == handle) {
                runStep(request, false);
            }
        }
    }

    private void scheduleWakeUp(long dueMillis) {
        if (dueMillis < wakeUpMillis) {
            wakeUpMillis = dueMillis;
            eventLoop.schedule(
                    () -> handleWakeUp(dueMillis), Math.max(1, dueMillis - log.getNowMillis()), TimeUnit.MILLISECONDS);
        }
    }

    private void handleWakeUp(long dueMillis) {
        if (dueMillis != wakeUpMillis) {
            return;
        }
        // Stays below every time until the end, so that the steps schedule no task of their own.
        wakeUpMillis = Long.MIN_VALUE;
        try {
            log.refresh();
            resumeDeferredRequests();
            long nowMillis = log.getNowMillis();
            for (int id = timers.pollExpired(nowMillis); id != TimerWheel.NONE; id = timers.pollExpired(nowMillis)) {
                PathRequest request = requests.get(id);
                if (request.round == 0 && nowMillis >= request.hedgeMillis && nowMillis < getDeadlineMillis(request)) {
                    // More questions would not help a request whose replies are only as slow as all others.
                    long overdueMillis = request.sentMillis + admission.getOverdueMillis(request.roundTripMillis);
                    if (nowMillis < overdueMillis && request.awaitedAnswerCount > 0 && !request.isBlocked) {
                        timers.setTimer(id, Math.min(overdueMillis, getDeadlineMillis(request)), nowMillis);
                        continue;
                    }
                    request.round = 1;
                    request.isHedged = true;
                }
                if (nowMillis >= getDeadlineMillis(request) && request.awaitedAnswerCount > 0) {
                    lateRequests.put(request.handle, new LateRequest(request));
                }
                runStep(request, false);
            }
        } finally {
            wakeUpMillis = NEVER;
            if (!deferredRequests.isEmpty()) {
                scheduleWakeUp(log.getNowMillis() + 1);
            } else if (!timers.isEmpty()) {
                scheduleWakeUp(timers.getNextDueMillis());
            }
        }
    }
}
