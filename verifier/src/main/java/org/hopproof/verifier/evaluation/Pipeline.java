package org.hopproof.verifier.evaluation;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Supplier;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.fetch.AnswerSources;
import org.hopproof.verifier.fetch.FetchCounters;
import org.hopproof.verifier.fetch.LinkRefresher;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.fetch.QuestionDispatcher;
import org.hopproof.verifier.fetch.SlotTable;
import org.hopproof.verifier.fetch.Waiters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/*
 * New paths, and those that an outcome or a timer has woken, pass these stages in batches:
 *
 *   read      decides each path that the cache decides, or that is refused; it takes no lock
 *   plan      under the cache's lock, chooses the questions of the others and enters them as waiters of those links
 *   request   derives the ids of the lookups and sends them
 *
 * OutcomeBatch opens and checks the answers, and wakes the waiters. A waiter of another event loop is sent to that loop.
 *
 * A waiting path keeps its citations in its record, and each answer that proves a hop is added to them. If that has happened for all
 * its questions, under one view, the last answer decides it with no further step.
 *
 * Results are delivered under no lock.
 *
 * A load that misses the core's caches takes about 200 ns, and a core overlaps about 16 that are independent. So a stage
 * begins with one short loop over its batch for each level of dependent loads. Java has no prefetch instruction: a prefetch
 * is a load whose value is added to a field. Otherwise the stages are bound by
 * their instructions. See journal/verifier-instructions.md.
 */
/** Takes the paths of one event loop to their results. Confined to that loop. */
public final class Pipeline implements Waiters {
    /** Leaves 15 ms of the 200 ms for the way from the router and back. */
    public static final int TIME_LIMIT_MILLIS = 185;

    /** A waiter has 8 bits for the index of its event loop. */
    public static final int MAX_LOOP_COUNT = 256;

    /** The state of this many paths stays in a core's first cache from one stage to the next. */
    public static final int BATCH_SIZE = 64;

    /**
     * A watched path that has had its result has another after each outcome, and goes on asking until this age. That is less
     * than a question's timeout, so silent provers cannot keep it asking. A later miss still leads to its live question, since
     * the retry would only repeat the lookup.
     */
    private static final int LATE_LIMIT_MILLIS = 5 * TIME_LIMIT_MILLIS;

    private static final int OUTCOME_BITS = 3;
    private static final int EPOCH_BITS = 21;
    private static final int WAITER_SHIFT = OUTCOME_BITS + EPOCH_BITS;
    private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);

    /** Takes a message for {@link #receiveMessages} to the event loop with {@code loopIndex}. */
    @FunctionalInterface
    public interface Forwarder {
        void forwardMessage(int loopIndex, long message);
    }

    private final int loopIndex;
    private final LogReader log;
    private final Forwarder forwarder;
    private final SlotTable<Evaluation, PathSource> evaluations = new SlotTable<>(Evaluation::new);
    private final NormalizedPath scratchPath = new NormalizedPath();
    private final QuestionDispatcher dispatcher;
    private final StepScheduler scheduler;
    private final PathEvaluator evaluator;
    private final QuestionPlanner planner;
    private final int[] batch = new int[BATCH_SIZE];
    private final LinkBatch links = new LinkBatch(evaluations);

    /** Each is a waiter, the epoch of its answer or 0, and the outcome. */
    private final LongArrayList messages = new LongArrayList();

    private boolean isRunning;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** {@code maxWaitingBytes} is the memory of this loop's waiting paths, past which new ones are refused. */
    public Pipeline(
            int loopIndex,
            LogReader log,
            AnswerSources sources,
            Supplier<AspaRecords> aspaSupplier,
            Forwarder forwarder,
            long maxWaitingBytes) {
        this.loopIndex = loopIndex;
        this.log = log;
        this.forwarder = forwarder;
        dispatcher = new QuestionDispatcher(log, sources, this);
        scheduler =
                new StepScheduler(sources.eventLoop(), log, evaluations, dispatcher, this::runStages, maxWaitingBytes);
        evaluator = new PathEvaluator(log, links, aspaSupplier);
        planner = new QuestionPlanner(evaluator, new AnswerFetcher(loopIndex, log, evaluator, dispatcher), dispatcher);
    }

    public FetchCounters getCounters() {
        return dispatcher.counters;
    }

    public StepScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the path that a caller may fill and use until it calls a listener. */
    public NormalizedPath getScratchPath() {
        return scratchPath;
    }

    /** Returns the reused result of the scratch path if the cache decides it, and otherwise null. */
    public @Nullable Result readScratchPath(PathSource source) {
        NormalizedPath path = scratchPath;
        return evaluator.readPath(source, path.asns, 0, path.length, path.getRole(), LinkBatch.NO_LINK)
                ? evaluator.result
                : null;
    }

    /**
     * Queues a path that has no result due. The source gets one by the deadline, and during {@link #runStages} if the cache
     * decides the path. That call must follow in the same task. The log must have been refreshed since {@code arrivalMillis}.
     *
     * @param mode one of the public flags of {@link Evaluation}
     */
    public void submitPath(PathSource source, int pathId, long arrivalMillis, int mode) {
        int slot = source.store.getEvaluationSlot(pathId);
        Evaluation evaluation = slot == 0 ? evaluations.allocateSlot(source) : evaluations.getSlot(slot);
        source.store.setEvaluationSlot(pathId, evaluation.index);
        evaluation.pathId = pathId;
        evaluation.start(arrivalMillis, mode);
        scheduler.markReady(evaluation);
    }

    /** Loads the records of the next {@code count} evaluations into the core's cache. The caller must keep the result. */
    public int prefetchFreeEvaluations(int count) {
        int sum = 0;
        for (int index = 0, endIndex = evaluations.countFreeSlots(count); index < endIndex; index++) {
            sum += evaluations.peekFreeSlot(index).prefetchFields();
        }
        return sum;
    }

    /** Reports that the path of the evaluation in {@code slot} now has {@code pathId}. Not during {@link #runStages}. */
    public void movePath(int slot, int pathId) {
        evaluations.getSlot(slot).pathId = pathId;
    }

    /** See {@link LinkRefresher}. */
    public LinkRefresher createRefresher(EventLoop eventLoop, Querier querier) {
        return new LinkRefresher(eventLoop, log, dispatcher, querier);
    }

    /** Makes the evaluations and questions of a long-lived {@code source} cheaper, until {@link #releaseSource}. */
    public void retainSource(PathSource source) {
        evaluations.retainOwner(source);
        dispatcher.retainQuerier(source.querier);
    }

    public void releaseSource(PathSource source) {
        evaluations.releaseOwner(source);
        dispatcher.releaseQuerier(source.querier);
    }

    @Override
    public void wakeWaiter(long waiter, int outcome, int epoch) {
        long message = waiter << WAITER_SHIFT | outcome;
        if (Evaluation.getLoopIndex(waiter) != loopIndex) {
            // That loop may have another directory, so it gets no epoch.
            forwarder.forwardMessage(Evaluation.getLoopIndex(waiter), message);
        } else {
            messages.add(epoch >>> EPOCH_BITS == 0 ? message | (long) epoch << OUTCOME_BITS : message);
        }
    }

    public void receiveMessages(long[] forwarded) {
        log.refresh();
        messages.addElements(messages.size(), forwarded);
        runStages();
    }

    @Override
    public void runStages() {
        if (isRunning) {
            return;
        }
        isRunning = true;
        try {
            wakePaths();
            for (int count = scheduler.pollBatch(batch); count > 0; count = scheduler.pollBatch(batch)) {
                int missingCount = links.readLinks(batch, count, log.getDirectory());
                prefetchSum += dispatcher.prefetchFreeQuestions(missingCount);
                stepPaths(count);
                dispatcher.sendLookups();
                wakePaths();
            }
        } finally {
            isRunning = false;
        }
    }

    private void wakePaths() {
        try {
            for (int start = 0; start < messages.size(); start += BATCH_SIZE) {
                int end = Math.min(start + BATCH_SIZE, messages.size());
                prefetchWaiters(start, end);
                for (int index = start; index < end; index++) {
                    wakePath(messages.getLong(index));
                }
            }
        } finally {
            messages.clear();
        }
    }

    private void prefetchWaiters(int start, int end) {
        int sum = 0;
        for (int index = 0; index < end - start; index++) {
            batch[index] = Evaluation.getSlot(messages.getLong(start + index) >>> WAITER_SHIFT);
        }
        for (int index = 0; index < end - start; index++) {
            sum += evaluations.getSlot(batch[index]).prefetchFields();
        }
        for (int index = 0; index < end - start; index++) {
            Evaluation evaluation = evaluations.getSlot(batch[index]);
            sum += evaluation.getOwner().store.prefetchPath(evaluation.pathId);
        }
        for (int index = 0; index < end - start; index++) {
            Evaluation evaluation = evaluations.getSlot(batch[index]);
            sum += evaluation.getOwner().prefetchResultTarget(evaluation.pathId);
        }
        prefetchSum += sum;
    }

    private void wakePath(long message) {
        int outcome = (int) message & (1 << OUTCOME_BITS) - 1;
        int epoch = (int) (message >>> OUTCOME_BITS) & (1 << EPOCH_BITS) - 1;
        int endIndex = Evaluation.getEndIndex(message >>> WAITER_SHIFT);
        Evaluation evaluation = evaluations.getSlot(Evaluation.getSlot(message >>> WAITER_SHIFT));
        PathSource source = evaluation.getOwner();
        evaluation.recordOutcome(endIndex, outcome);
        Answer answer = outcome == PROVIDER ? Answer.PROVIDER : outcome == PEER ? Answer.PEER : Answer.NONE;
        boolean isCited = evaluation.hasFlag(Evaluation.CITED)
                && answer != Answer.NONE
                && epoch != 0
                && source.store.citeAnswer(evaluation.pathId, endIndex, answer.ordinal(), epoch);
        evaluation.setFlags(Evaluation.CITED, isCited);
        if (isCited
                && evaluation.waitCount == 0
                && !evaluation.hasFlag(Evaluation.READY)
                && decideCitedPath(evaluation, source)) {
            deliverResult(evaluation, source);
        } else {
            scheduler.handleOutcome(evaluation, outcome != PROVIDER);
        }
    }

    private boolean decideCitedPath(Evaluation evaluation, PathSource source) {
        try {
            return evaluator.decideCitedPath(evaluation, source);
        } catch (RuntimeException | OutOfMemoryError e) {
            return decideFailure(evaluation, e);
        }
    }

    private void stepPaths(int count) {
        try (CacheLock lock = new CacheLock()) {
            for (int index = 0; index < count; index++) {
                Evaluation evaluation = evaluations.getSlot(batch[index]);
                PathSource source = evaluation.getOwner();
                if (stepPath(evaluation, source, index, lock)) {
                    lock.close();
                    deliverResult(evaluation, source);
                }
            }
        }
    }

    /** Returns true when the evaluator has the path's result, and false when the path waits. */
    private boolean stepPath(Evaluation evaluation, PathSource source, int pathIndex, CacheLock lock) {
        try {
            AnswerCache cache = source.querier.getCache();
            int outcomeCount = cache.getOutcomeCount();
            evaluation.setFlags(Evaluation.CITED, false);
            if (evaluator.readEvaluation(evaluation, source, links.findFirstLink(pathIndex, outcomeCount))) {
                return true;
            }
            if (scheduler.refuseEvaluation(evaluation)) {
                decideRefusal(evaluation, source);
                return true;
            }
            if (scheduler.deferEvaluation(evaluation)) {
                return false;
            }
            cache.recordUse(log.getNowMillis());
            lock.lockCache(cache);
            // Another event loop may have written an answer since the first read, and no outcome would wake its waiter.
            return (cache.getOutcomeCount() != outcomeCount
                            && evaluator.readEvaluation(evaluation, source, LinkBatch.NO_LINK))
                    || planPath(evaluation, source, lock);
        } catch (RuntimeException | OutOfMemoryError e) {
            return decideFailure(evaluation, e);
        }
    }

    /** Returns true when the evaluator has the path's result, and false when the path waits. */
    private boolean planPath(Evaluation evaluation, PathSource source, CacheLock lock) {
        boolean isLate = evaluation.hasFlag(Evaluation.COMPLETE);
        long ageMillis = log.getNowMillis() - evaluation.arrivalMillis;
        boolean mayAsk = isLate
                ? ageMillis < LATE_LIMIT_MILLIS || evaluation.hasFlag(Evaluation.MISSED)
                : ageMillis < TIME_LIMIT_MILLIS;
        evaluation.setFlags(Evaluation.MISSED, false);
        Reason missingCause =
                planner.fetchGap(evaluation, source, mayAsk && !evaluation.hasFlag(Evaluation.CACHE_ONLY));
        if (evaluation.awaitedCount > 0 || evaluation.isBlocked) {
            if (!isLate) {
                evaluation.setFlags(Evaluation.CITED, evaluator.storeCitations(evaluation, source));
                scheduler.awaitOutcomes(evaluation);
                return false;
            }
            missingCause = planner.fetchGap(evaluation, source, false);
        }
        lock.close();
        evaluator.decidePath(evaluation, source, missingCause);
        planner.reportRefusals(source);
        return true;
    }

    /** A refusal must cost far less than a verdict, so it does not find out why each answer is missing. */
    private void decideRefusal(Evaluation evaluation, PathSource source) {
        evaluation.isRetryable = true;
        evaluator.decidePath(evaluation, source, Reason.OVERLOADED);
        if (!evaluator.result.leakProven) {
            evaluator.result.setRefused(Reason.OVERLOADED, null);
        }
    }

    private boolean decideFailure(Evaluation evaluation, Throwable cause) {
        LOG.error("the evaluation of a path failed", cause);
        evaluator.result.setRefused(Reason.OVERLOADED, "the node failed to evaluate the path; see its log");
        evaluation.isRetryable = true;
        return true;
    }

    private void deliverResult(Evaluation evaluation, PathSource source) {
        try {
            source.completePath(evaluation, evaluator.result);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("the delivery of a result failed", e);
        }
        scheduler.completeEvaluation(evaluation, source);
    }
}
