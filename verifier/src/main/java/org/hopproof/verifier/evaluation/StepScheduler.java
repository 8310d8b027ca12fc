package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.QuestionDispatcher;
import org.hopproof.verifier.fetch.SlotTable;

/**
 * Decides when each evaluation of a {@link Pipeline} has its next step: after an outcome, when the window of the {@link
 * AdmissionController} has opened, or when its timer expires. One that waits for its result always has a timer, so none
 * is lost. Confined to one event loop.
 */
public final class StepScheduler {
    /** The time that a second round gets besides its round trip, when a guessed end stays silent. */
    private static final int HEDGE_MARGIN_MILLIS = 60;

    /** The retries that may be open while the window is full. */
    private static final int GUARANTEED_RETRY_COUNT = 4;

    /** After this many steps, outcomes share a step, so that a long path cannot cause one for each of its ends. */
    private static final int MAX_IMMEDIATE_STEP_COUNT = 8;

    /** One late outcome can wake a whole table, which must leave time for new paths. */
    private static final int LATE_STEPS_PER_MILLI = 512;

    private static final int MAX_BACKGROUND_COUNT = 4_096;
    private static final int BYTES_PER_PATH = 96;
    private static final int BYTES_PER_HOP = 32;
    private static final int EVIDENCE_BYTES_PER_HOP = 4_096;
    private static final long MAX_WAITING_BYTES = 1L << 26;
    private static final long NEVER = DueTimes.NEVER;

    private final ScheduledExecutorService eventLoop;
    private final LogReader log;
    private final SlotTable<Evaluation, PathSource> evaluations;
    private final QuestionDispatcher dispatcher;
    private final Runnable stages;
    private final long maxWaitingBytes;
    private final AdmissionController admission = new AdmissionController();
    private final IntConsumer oldRequestHandler = this::handleOldRequest;
    private final DueTimes timers = new DueTimes();

    /** Emptied in each run of the stages. The first {@link #polledCount} have had their step. */
    private final IntArrayList readySlots = new IntArrayList();

    private int polledCount;

    private long wakeUpMillis = NEVER;
    private long progressMillis = Long.MIN_VALUE;
    private long removalMillis = Long.MIN_VALUE;
    private long waitingBytes;
    private int backgroundCount;
    private int retryCount;

    /** In the current millisecond. */
    private int lateStepCount;

    StepScheduler(
            ScheduledExecutorService eventLoop,
            LogReader log,
            SlotTable<Evaluation, PathSource> evaluations,
            QuestionDispatcher dispatcher,
            Runnable stages,
            long maxWaitingBytes) {
        this.eventLoop = eventLoop;
        this.log = log;
        this.evaluations = evaluations;
        this.dispatcher = dispatcher;
        this.stages = stages;
        this.maxWaitingBytes = Math.min(MAX_WAITING_BYTES, maxWaitingBytes);
    }

    public boolean acceptsBackgroundPath() {
        return backgroundCount < MAX_BACKGROUND_COUNT;
    }

    /** A retry is never deferred, so it must not take the window from the paths that wait for it. */
    public boolean acceptsRetry() {
        boolean hasRoom = getFreeWindowSize() > 0 && !admission.hasWaitingRequests();
        return retryCount < (hasRoom ? MAX_BACKGROUND_COUNT : GUARANTEED_RETRY_COUNT);
    }

    /** Returns the time that a question is expected to take. */
    public int getRoundMillis() {
        recordProgress();
        return admission.getRoundMillis();
    }

    /** Returns whether new paths have lately waited neither for this event loop nor for the window. */
    public boolean hasSpareCapacity() {
        recordProgress();
        return getFreeWindowSize() > 0 && !admission.hasBacklog(log.getNowMillis());
    }

    void markReady(Evaluation evaluation) {
        if (!evaluation.hasFlag(Evaluation.READY)) {
            evaluation.setFlags(Evaluation.READY, true);
            readySlots.add(evaluation.index);
        }
    }

    /**
     * Fills {@code batch} with the slots whose step is due, and returns their number. Deferred paths come last, as far as the
     * window has room, so that the second round of a begun path precedes them.
     */
    int pollBatch(int[] batch) {
        recordProgress();
        removeOldRequests();
        if (readySlots.isEmpty()) {
            return pollDeferred(batch);
        }
        int count = 0;
        for (; count < batch.length && polledCount < readySlots.size(); count++) {
            batch[count] = readySlots.getInt(polledCount++);
            Evaluation evaluation = evaluations.getSlot(batch[count]);
            evaluation.setFlags(Evaluation.READY | Evaluation.THROTTLED, false);
            evaluation.stepCount++;
        }
        if (polledCount == readySlots.size()) {
            readySlots.clear();
            polledCount = 0;
        }
        return count;
    }

    /** A path that has left the queue in another way still has an entry there, which lacks {@link Evaluation#DEFERRED}. */
    private int pollDeferred(int[] batch) {
        // A path asks about two ends in its first round.
        long maxCount = Math.min(batch.length, (getFreeWindowSize() + 1) / 2);
        int count = 0;
        while (count < maxCount && admission.hasWaitingRequests()) {
            Evaluation evaluation = evaluations.getSlot(admission.pollRequest());
            if (evaluation.hasFlag(Evaluation.DEFERRED)) {
                evaluation.setFlags(Evaluation.DEFERRED, false);
                evaluation.setFlags(Evaluation.RESUMED, true);
                batch[count++] = evaluation.index;
            }
        }
        return count;
    }

    private void removeOldRequests() {
        if (removalMillis != progressMillis) {
            removalMillis = progressMillis;
            admission.removeOldRequests(progressMillis, oldRequestHandler);
        }
    }

    private void handleOldRequest(int slot) {
        Evaluation evaluation = evaluations.getSlot(slot);
        if (evaluation.hasFlag(Evaluation.DEFERRED)) {
            evaluation.setFlags(Evaluation.DEFERRED, false);
            markReady(evaluation);
        }
    }

    /** Returns whether a path that the cache does not decide is refused. */
    boolean refuseEvaluation(Evaluation evaluation) {
        if (evaluation.hasFlag(Evaluation.ADMITTED)) {
            return false;
        }
        long nowMillis = log.getNowMillis();
        if (!evaluation.hasFlag(Evaluation.SUSPENDED)) {
            admission.recordArrival(evaluation.arrivalMillis, nowMillis);
            if (waitingBytes >= maxWaitingBytes) {
                return true;
            }
        }
        return admission.isTooOld(evaluation.arrivalMillis, nowMillis);
    }

    /** Returns whether the path must wait for the window, and makes it wait if so. */
    boolean deferEvaluation(Evaluation evaluation) {
        if (evaluation.hasFlag(Evaluation.ADMITTED | Evaluation.RESUMED)
                || (getFreeWindowSize() > 0 && !admission.hasWaitingRequests())) {
            evaluation.setFlags(Evaluation.RESUMED | Evaluation.DEFERRED, false);
            return false;
        }
        if (!evaluation.hasFlag(Evaluation.DEFERRED)) {
            evaluation.setFlags(Evaluation.DEFERRED, true);
            admission.addRequest(evaluation.getOwner().backlog, evaluation.index, evaluation.arrivalMillis);
        }
        suspendEvaluation(evaluation, NEVER);
        scheduleWakeUp(log.getNowMillis() + 1);
        return true;
    }

    /** Suspends a path whose step waits for an end or is blocked. */
    void awaitOutcomes(Evaluation evaluation) {
        if (evaluation.awaitedCount > 0 && !evaluation.hasFlag(Evaluation.ADMITTED)) {
            evaluation.setFlags(Evaluation.ADMITTED, true);
            admission.recordRoundTrip(evaluation.roundTripMillis);
        }
        if (evaluation.awaitedCount < evaluation.waitCount) {
            evaluation.setFlags(Evaluation.EAGER, true);
        }
        if (evaluation.awaitedCount > 0 && !evaluation.hasFlag(Evaluation.SENT)) {
            evaluation.setFlags(Evaluation.SENT, true);
            evaluation.sendDelayMillis = (int) (log.getNowMillis() - evaluation.arrivalMillis);
        }
        // Only one prover of a blocked path is congested, so the path must not delay the deferred ones.
        suspendEvaluation(
                evaluation,
                Math.min(getHedgeMillis(evaluation), evaluation.isBlocked ? getBackOffMillis(evaluation) : NEVER));
    }

    /** Follows the end of one wait. {@code mayNeedQuestion} says that the outcome may be the cause of a further question. */
    void handleOutcome(Evaluation evaluation, boolean mayNeedQuestion) {
        boolean isLast = evaluation.waitCount == 0;
        int stepCount = evaluation.stepCount;
        int delayMillis = isLast || stepCount < MAX_IMMEDIATE_STEP_COUNT ? 0 : stepCount / 4;
        if (!evaluation.hasFlag(Evaluation.COMPLETE)) {
            if (isLast || mayNeedQuestion || evaluation.hasFlag(Evaluation.EAGER)) {
                scheduleStep(evaluation, delayMillis);
            }
        } else if (evaluation.getOwner().acceptsLateResult(evaluation.pathId)) {
            scheduleStep(evaluation, delayMillis + lateStepCount++ / LATE_STEPS_PER_MILLI);
        } else {
            closeIfUnused(evaluation, evaluation.getOwner());
        }
    }

    private void scheduleStep(Evaluation evaluation, int delayMillis) {
        if (delayMillis == 0) {
            markReady(evaluation);
        } else if (!evaluation.hasFlag(Evaluation.THROTTLED)) {
            evaluation.setFlags(Evaluation.THROTTLED, true);
            setTimer(evaluation, log.getNowMillis() + delayMillis);
        }
    }

    /** Follows the delivery of a result. */
    void completeEvaluation(Evaluation evaluation, PathSource source) {
        if (evaluation.hasFlag(Evaluation.SUSPENDED)) {
            countSuspended(evaluation, -1);
        }
        evaluation.setFlags(Evaluation.SUSPENDED | Evaluation.DEFERRED | Evaluation.CITED, false);
        evaluation.setFlags(Evaluation.COMPLETE | Evaluation.ADMITTED, true);
        if (closeIfUnused(evaluation, source)) {
            return;
        }
        timers.cancelTimer(evaluation.index);
        // A watched path counts towards the memory of routes, so a silent prover cannot crowd out new paths with it.
        if (source.acceptsLateResult(evaluation.pathId)) {
            releaseCharge(evaluation);
        }
    }

    private boolean closeIfUnused(Evaluation evaluation, PathSource source) {
        if (evaluation.waitCount > 0 || evaluation.hasFlag(Evaluation.READY)) {
            return false;
        }
        timers.cancelTimer(evaluation.index);
        releaseCharge(evaluation);
        evaluation.clear();
        evaluations.freeSlot(evaluation, source);
        source.store.setEvaluationSlot(evaluation.pathId, 0);
        source.releasePath(evaluation.pathId);
        return true;
    }

    private void releaseCharge(Evaluation evaluation) {
        waitingBytes -= evaluation.chargedBytes;
        evaluation.chargedBytes = 0;
    }

    private long getBackOffMillis(Evaluation evaluation) {
        return log.getNowMillis() + 2 + (log.getNowMillis() - evaluation.arrivalMillis) / 4;
    }

    /** Returns when the path stops trusting the guesses of its first round. */
    private long getHedgeMillis(Evaluation evaluation) {
        if (evaluation.hasFlag(Evaluation.HEDGED) || !evaluation.hasFlag(Evaluation.SENT)) {
            return NEVER;
        }
        long sentMillis = evaluation.arrivalMillis + evaluation.sendDelayMillis;
        int roundTripMillis = evaluation.roundTripMillis;
        long deadlineMillis = evaluation.getDeadlineMillis();
        long dueMillis = Math.max(
                (sentMillis + roundTripMillis + deadlineMillis) / 2,
                deadlineMillis - roundTripMillis - HEDGE_MARGIN_MILLIS);
        // More questions would not help a path whose replies are only as slow as all others.
        dueMillis = Math.max(dueMillis, sentMillis + admission.getOverdueMillis(roundTripMillis));
        return dueMillis > log.getNowMillis() || evaluation.awaitsFirstRound() ? dueMillis : NEVER;
    }

    private void suspendEvaluation(Evaluation evaluation, long dueMillis) {
        if (!evaluation.hasFlag(Evaluation.SUSPENDED)) {
            evaluation.setFlags(Evaluation.SUSPENDED, true);
            countSuspended(evaluation, 1);
        }
        if (evaluation.chargedBytes == 0) {
            PathSource source = evaluation.getOwner();
            int bytesPerHop = source.querier.hasEvidence() ? EVIDENCE_BYTES_PER_HOP : BYTES_PER_HOP;
            evaluation.chargedBytes = BYTES_PER_PATH
                    + Integer.BYTES * source.store.getSize(evaluation.pathId)
                    + bytesPerHop * source.store.getLength(evaluation.pathId);
            waitingBytes += evaluation.chargedBytes;
        }
        setTimer(evaluation, dueMillis);
    }

    private void countSuspended(Evaluation evaluation, int difference) {
        if (evaluation.hasFlag(Evaluation.RETRY)) {
            retryCount += difference;
        } else if (evaluation.isBackground()) {
            backgroundCount += difference;
        }
    }

    private void setTimer(Evaluation evaluation, long dueMillis) {
        long deadlineMillis = evaluation.hasFlag(Evaluation.COMPLETE) ? NEVER : evaluation.getDeadlineMillis();
        long timerMillis = Math.min(dueMillis, deadlineMillis);
        timers.setTimer(evaluation.index, timerMillis);
        scheduleWakeUp(timerMillis);
    }

    private void recordProgress() {
        if (log.getNowMillis() != progressMillis) {
            progressMillis = log.getNowMillis();
            lateStepCount = 0;
            admission.recordLookupDelay(dispatcher.getLookupDelayMillis());
            admission.recordProgress(
                    dispatcher.getQueueDelayMillis(), dispatcher.counters.endedQuestionCount, progressMillis);
        }
    }

    private long getFreeWindowSize() {
        return Math.min(
                admission.getWindowSize() - dispatcher.counters.openQuestionCount, dispatcher.getFreeLookupCount());
    }

    private void scheduleWakeUp(long dueMillis) {
        if (dueMillis < wakeUpMillis) {
            wakeUpMillis = dueMillis;
            eventLoop.schedule(
                    () -> handleWakeUp(dueMillis), Math.max(1, dueMillis - log.getNowMillis()), TimeUnit.MILLISECONDS);
        }
    }

    private void handleTimer(int slot) {
        Evaluation evaluation = evaluations.getSlot(slot);
        long nowMillis = log.getNowMillis();
        if (nowMillis < evaluation.getDeadlineMillis() && nowMillis >= getHedgeMillis(evaluation)) {
            evaluation.setFlags(Evaluation.HEDGED | Evaluation.EAGER, true);
        }
        markReady(evaluation);
    }

    private void handleWakeUp(long dueMillis) {
        if (dueMillis != wakeUpMillis) {
            return;
        }
        // Stays below every time until the end, so that the steps schedule no task of their own.
        wakeUpMillis = Long.MIN_VALUE;
        try {
            log.refresh();
            recordProgress();
            timers.removeExpired(log.getNowMillis(), this::handleTimer);
            stages.run();
        } finally {
            wakeUpMillis = NEVER;
            if (admission.hasWaitingRequests()) {
                scheduleWakeUp(log.getNowMillis() + 1);
            } else {
                scheduleWakeUp(timers.getBoundMillis());
            }
        }
    }
}
