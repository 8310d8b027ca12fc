package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Supplier;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkBatch;
import org.hopproof.verifier.fetch.AnswerSources;
import org.hopproof.verifier.fetch.FetchCounters;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.QuestionDispatcher;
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
 * Results are delivered under no lock.
 */
/** Takes the paths of one event loop to their results. Confined to that loop. */
public final class Pipeline implements Waiters {
    /** Leaves 15 ms of the 200 ms for the way from the router and back. */
    public static final int TIME_LIMIT_MILLIS = 185;

    /** A waiter has 8 bits for the index of its event loop. */
    public static final int MAX_LOOP_COUNT = 256;

    /** The state of this many paths stays in a core's first cache from one stage to the next. */
    static final int BATCH_SIZE = LinkBatch.CAPACITY;

    /**
     * A watched path that has had its result has another after each outcome, and goes on asking until this age. That is less
     * than a question's timeout, so silent provers cannot keep it asking. A later miss still leads to its live question, since
     * the retry would only repeat the lookup.
     */
    private static final int LATE_LIMIT_MILLIS = 5 * TIME_LIMIT_MILLIS;

    private static final int OUTCOME_BITS = 2;
    private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);

    /** Takes a message for {@link #receiveMessages} to the event loop with {@code loopIndex}. */
    @FunctionalInterface
    public interface Forwarder {
        void forwardMessage(int loopIndex, long message);
    }

    private final int loopIndex;
    private final LogReader log;
    private final Forwarder forwarder;
    private final Evaluation evaluation;
    private final QuestionDispatcher dispatcher;
    private final StepScheduler scheduler;
    private final PathEvaluator evaluator;
    private final QuestionPlanner planner;
    private final int[] batch = new int[BATCH_SIZE];
    private final LinkBatch links = new LinkBatch();

    /** Each is a waiter and its outcome. */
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
        evaluation = new Evaluation(loopIndex);
        dispatcher = new QuestionDispatcher(log, sources, this);
        scheduler =
                new StepScheduler(sources.eventLoop(), log, evaluation, dispatcher, this::runStages, maxWaitingBytes);
        evaluator = new PathEvaluator(log, evaluation, aspaSupplier);
        planner =
                new QuestionPlanner(evaluation, evaluator, new AnswerFetcher(log, evaluation, dispatcher), dispatcher);
    }

    public FetchCounters getCounters() {
        return dispatcher.counters;
    }

    public StepScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the path that a caller may fill and use until the stages run again. */
    public NormalizedPath getScratchPath() {
        return evaluation.path;
    }

    /** Returns the reused result of the scratch path if the cache decides it, and otherwise null. */
    public @Nullable Result readScratchPath(PathSource source) {
        NormalizedPath path = evaluation.path;
        links.loadSinglePath(source.querier.cache(), path.asns, path.getHopCount(), log.getDirectory());
        return evaluator.readPath(source, links, 0) ? evaluator.result : null;
    }

    /**
     * Queues a path that has no result due. The source gets one by the deadline, and during {@link #runStages} if the cache
     * decides the path. That call must follow in the same task. The log must have been refreshed since {@code arrivalMillis}.
     *
     * @param mode one of the public flags of {@link Evaluation}
     */
    public void submitPath(PathSource source, int pathId, long arrivalMillis, int mode) {
        evaluation.start(source, pathId, arrivalMillis, mode);
        scheduler.markReady();
    }

    /** Reports that the path of the evaluation in {@code slot} now has {@code pathId}. Not during {@link #runStages}. */
    public void movePath(int slot, int pathId) {
        evaluation.selectSlot(slot);
        evaluation.setInt(Evaluation.PATH_ID, pathId);
    }

    @Override
    public void wakeWaiter(long waiter, int outcome) {
        long message = waiter << OUTCOME_BITS | outcome;
        if (Evaluation.getLoopIndex(waiter) == loopIndex) {
            messages.add(message);
        } else {
            forwarder.forwardMessage(Evaluation.getLoopIndex(waiter), message);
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
                loadLinks(count);
                stepPaths(count);
                dispatcher.sendLookups();
                wakePaths();
            }
        } finally {
            isRunning = false;
        }
    }

    private void wakePaths() {
        for (int start = 0; start < messages.size(); start += BATCH_SIZE) {
            int end = Math.min(start + BATCH_SIZE, messages.size());
            int sum = 0;
            for (int index = start; index < end; index++) {
                evaluation.selectWaiter(messages.getLong(index) >>> OUTCOME_BITS);
                sum += evaluation.prefetchSlot();
            }
            for (int index = start; index < end; index++) {
                evaluation.selectWaiter(messages.getLong(index) >>> OUTCOME_BITS);
                sum += evaluation.prefetchPath();
            }
            prefetchSum += sum;
            for (int index = start; index < end; index++) {
                int outcome = (int) messages.getLong(index) & (1 << OUTCOME_BITS) - 1;
                evaluation.recordOutcome(messages.getLong(index) >>> OUTCOME_BITS, outcome);
                scheduler.handleOutcome(outcome != PROVIDER);
            }
        }
        messages.clear();
    }

    private void loadLinks(int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            evaluation.selectSlot(batch[index]);
            PathSource source = evaluation.getOwner();
            source.store.addLinks(evaluation.getPathId(), source.querier.cache(), links);
        }
        for (int index = 0; index < count; index++) {
            evaluation.selectSlot(batch[index]);
            sum += evaluation.getOwner().prefetchResultTarget(evaluation.getPathId());
        }
        prefetchSum += sum;
        links.loadWords(log.getDirectory());
        links.prefetchProvers(log.getDirectory());
    }

    private void stepPaths(int count) {
        try (CacheLock lock = new CacheLock()) {
            for (int index = 0; index < count; index++) {
                evaluation.selectSlot(batch[index]);
                if (stepPath(index, lock)) {
                    lock.close();
                    deliverResult();
                }
            }
        } finally {
            links.clear();
        }
    }

    /** Returns true when the evaluator has the result of the path at {@code index} of the batch, and false when it waits. */
    private boolean stepPath(int index, CacheLock lock) {
        try {
            PathSource source = evaluation.getOwner();
            evaluation.loadPath();
            if (evaluator.readPath(source, links, index)) {
                return true;
            }
            if (scheduler.refuseEvaluation()) {
                decideRefusal();
                return true;
            }
            if (scheduler.deferEvaluation()) {
                return false;
            }
            source.querier.cache().recordUse(log.getNowMillis());
            lock.lockCache(source.querier.cache());
            // Another event loop may have written an answer since the first read, and no outcome would wake its waiter.
            return (links.reloadIfOutdated(index, source.querier.cache(), log.getDirectory())
                            && evaluator.readPath(source, links, index))
                    || planPath(source, lock);
        } catch (RuntimeException | OutOfMemoryError e) {
            return decideFailure(e);
        }
    }

    /** Returns true when the evaluator has the path's result, and false when the path waits. */
    private boolean planPath(PathSource source, CacheLock lock) {
        boolean isLate = evaluation.hasFlag(Evaluation.COMPLETE);
        long ageMillis = log.getNowMillis() - evaluation.getArrivalMillis();
        boolean mayAsk = isLate
                ? ageMillis < LATE_LIMIT_MILLIS || evaluation.hasFlag(Evaluation.MISSED)
                : ageMillis < TIME_LIMIT_MILLIS;
        evaluation.setFlags(Evaluation.MISSED, false);
        Reason missingCause = planner.fetchGap(mayAsk && !evaluation.hasFlag(Evaluation.CACHE_ONLY));
        if (evaluation.awaitedCount > 0 || evaluation.isBlocked) {
            if (!isLate) {
                scheduler.awaitOutcomes();
                return false;
            }
            missingCause = planner.fetchGap(false);
        }
        lock.close();
        evaluator.decidePath(source, missingCause);
        planner.reportRefusals();
        return true;
    }

    /** A refusal must cost far less than a verdict, so it does not find out why each answer is missing. */
    private void decideRefusal() {
        evaluation.isRetryable = true;
        evaluator.decidePath(evaluation.getOwner(), Reason.OVERLOADED);
        if (!evaluator.result.leakProven) {
            evaluator.result.setRefused(Reason.OVERLOADED, null);
        }
    }

    private boolean decideFailure(Throwable cause) {
        LOG.error("the evaluation of a path failed", cause);
        evaluator.result.setRefused(Reason.OVERLOADED, "the node failed to evaluate the path; see its log");
        evaluation.isRetryable = true;
        return true;
    }

    private void deliverResult() {
        try {
            evaluation.getOwner().completePath(evaluation, evaluator.result);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("the delivery of a result failed", e);
        }
        scheduler.completeEvaluation();
    }
}
