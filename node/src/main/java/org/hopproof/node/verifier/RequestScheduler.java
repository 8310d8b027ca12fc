package org.hopproof.node.verifier;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.node.transport.AnswerListener;
import org.hopproof.node.transport.QuestionSender;

/** Runs each request until it has a result or its deadline has passed. Confined to one event loop. */
final class RequestScheduler implements AnswerFetcher.Waiters {

    static final int MAX_WAITING_REQUESTS = 1 << 17;

    private final EventLoop eventLoop;
    private final LogReader log;
    private final AnswerFetcher fetcher;
    private final PathEvaluator evaluator;
    private final Pool<PathRequest> requests = new Pool<>(PathRequest::new);
    private final Result result = new Result();

    /** Handles in deadline order; those of completed requests are skipped. */
    private final LongArrayFIFOQueue deadlines = new LongArrayFIFOQueue();

    private final Runnable expiryTask = this::expireRequests;
    private boolean isExpiryScheduled;
    private int backgroundCount;

    RequestScheduler(
            EventLoop eventLoop,
            LogReader log,
            Function<AnswerListener, QuestionSender> linksFactory,
            Questioning questioning,
            VerifierCounters counters) {
        this.eventLoop = eventLoop;
        this.log = log;
        fetcher = new AnswerFetcher(log, linksFactory, eventLoop, counters, this);
        evaluator = new PathEvaluator(log, fetcher, questioning);
    }

    QuestionSender getLinks() {
        return fetcher.getLinks();
    }

    int getBackgroundCount() {
        return backgroundCount;
    }

    /** Returns a request that the caller fills and passes to {@link #submitRequest} or {@link #releaseRequest}. */
    PathRequest createRequest(NetworkVerifier verifier, PathRequest.Owner owner) {
        PathRequest request = requests.acquire();
        request.verifier = verifier;
        request.owner = owner;
        request.isBackground = false;
        request.timeLimitMillis = VerifierSession.TIME_LIMIT_MILLIS;
        request.isHeld = false;
        request.round = 0;
        request.awaitedAnswerCount = 0;
        return request;
    }

    void releaseRequest(PathRequest request) {
        request.evidence = null;
        request.proposedPolicy = null;
        requests.release(request.id);
    }

    /** Starts {@code request}. Its owner gets the result during this call if the cache decides the path. */
    void submitRequest(PathRequest request) {
        backgroundCount += request.isBackground ? 1 : 0;
        log.refresh();
        boolean hasRoom = request.isBackground
                || (request.timeLimitMillis > 0 && requests.getAcquiredCount() <= MAX_WAITING_REQUESTS);
        if (runFirstRound(request, hasRoom)) {
            return;
        }
        request.deadlineMillis = log.getNowMillis() + request.timeLimitMillis;
        deadlines.enqueue(request.getHandle());
        scheduleExpiry(request.timeLimitMillis);
    }

    /** Returns whether the request is complete. */
    private boolean runFirstRound(PathRequest request, boolean mayAsk) {
        if (!mayAsk) {
            request.awaitedAnswerCount = 0;
        }
        if (!evaluator.evaluatePath(request, result, mayAsk)) {
            return false;
        }
        if (!mayAsk && result.reason == Reason.TIMEOUT) {
            result.setRefused(Reason.OVERLOADED, null);
        }
        completeRequest(request);
        return true;
    }

    @Override
    public void resumeRequest(long handle) {
        PathRequest request = requests.get((int) handle);
        if (request.getHandle() == handle && --request.awaitedAnswerCount == 0) {
            request.round++;
            log.refresh();
            if (evaluator.evaluatePath(request, result, true)) {
                completeRequest(request);
            }
        }
    }

    private void completeRequest(PathRequest request) {
        request.generation++;
        backgroundCount -= request.isBackground ? 1 : 0;
        request.owner.completeRequest(request, result);
        releaseRequest(request);
    }

    private void scheduleExpiry(int delayMillis) {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            eventLoop.schedule(expiryTask, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void expireRequests() {
        isExpiryScheduled = false;
        while (!deadlines.isEmpty()) {
            long handle = deadlines.firstLong();
            PathRequest request = requests.get((int) handle);
            if (request.getHandle() == handle) {
                log.refresh();
                int remainingMillis = request.deadlineMillis - log.getNowMillis();
                if (remainingMillis > 0) {
                    scheduleExpiry(remainingMillis);
                    return;
                }
                request.isHeld = false;
                request.awaitedAnswerCount = 0;
                request.round++;
                evaluator.evaluatePath(request, result, false);
                completeRequest(request);
            }
            deadlines.dequeueLong();
        }
    }
}
