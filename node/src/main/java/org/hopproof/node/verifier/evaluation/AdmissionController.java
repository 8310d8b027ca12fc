package org.hopproof.node.verifier.evaluation;

/**
 * Decides whether a request that the cache cannot decide sends its questions now, waits, or is refused. It reads no
 * clock. Not thread-safe.
 *
 * <p>Work waits before it has cost a prover anything: the questions in flight are limited to what the provers have
 * lately answered in a round trip plus {@link #TARGET_DELAY_MILLIS}, and further requests are held. A burst may wait
 * for as long as its deadline allows. A queue that stands for {@link #OVERLOAD_MILLIS} is an overload, and then a
 * request is refused after a short wait, so that the admitted ones still have time for two rounds.
 */
final class AdmissionController {
    /** The queueing that a question may meet. */
    private static final int TARGET_DELAY_MILLIS = 35;

    /** A request that has waited less than this is not in a standing queue. */
    private static final int SHORT_WAIT_MILLIS = 20;

    private static final int OVERLOAD_MILLIS = 500;
    private static final int OVERLOAD_WAIT_MILLIS = 30;

    /** Enough for full batches. */
    private static final int MIN_WINDOW_SIZE = 256;

    /** While the delay is low, a burst may start at 100,000 questions a second before its rate has been measured. */
    private static final int INITIAL_QUESTIONS_PER_MILLI = 100;

    /** Below this queue delay the window is not enforced: it is then filled by a silent prover, and not by load. */
    private static final int MIN_CONGESTED_DELAY_MILLIS = 5;

    /** The rate is averaged over this many delayed round trips. Over less than one, the window oscillates. */
    private static final int RATE_SPAN_COUNT = 3;

    /** Tells a standing queue from a burst. */
    private static final class QueueMonitor {
        private long startMillis;
        private long lastMillis = Long.MIN_VALUE / 2;
        private boolean isStanding;

        void recordWait(long waitMillis, long nowMillis) {
            if (waitMillis < SHORT_WAIT_MILLIS || nowMillis - lastMillis > OVERLOAD_MILLIS) {
                startMillis = nowMillis;
            }
            lastMillis = nowMillis;
            isStanding = nowMillis - startMillis > OVERLOAD_MILLIS;
        }

        boolean isStanding(long nowMillis) {
            return isStanding && nowMillis - lastMillis <= OVERLOAD_MILLIS;
        }
    }

    private final QueueMonitor inputQueue = new QueueMonitor();
    private final QueueMonitor heldQueue = new QueueMonitor();
    private long progressMillis = Long.MIN_VALUE / 2;
    private long progressCount;
    private double recentAnswerCount;
    private double recentMillis;
    private long windowSize = Long.MAX_VALUE;
    private int queueDelayMillis;
    private float roundTripMillis;

    /** Records how long a batch waited in its caller's queue. */
    void recordInputWait(long waitMillis, long nowMillis) {
        inputQueue.recordWait(waitMillis, nowMillis);
    }

    /** Records how long the oldest held request has waited since its arrival, or 0 if none is held. */
    void recordHeldWait(long waitMillis, long nowMillis) {
        heldQueue.recordWait(waitMillis, nowMillis);
    }

    void recordRoundTrip(int millis) {
        roundTripMillis += (millis - roundTripMillis) / 64;
    }

    /** Records the transport's queue delay and the total number of questions that have ended. */
    void recordProgress(int delayMillis, long endedQuestionCount, long nowMillis) {
        queueDelayMillis = delayMillis;
        long elapsedMillis = nowMillis - progressMillis;
        double spanMillis = roundTripMillis + TARGET_DELAY_MILLIS;
        if (elapsedMillis > spanMillis || recentAnswerCount == 0) {
            // The time before the first answer of a burst says nothing about its rate.
            recentAnswerCount = endedQuestionCount == progressCount ? 0 : 1;
            recentMillis = 1;
        } else {
            double decay = 1 - elapsedMillis / (RATE_SPAN_COUNT * spanMillis);
            recentAnswerCount = decay * recentAnswerCount + (double) (endedQuestionCount - progressCount);
            recentMillis = decay * recentMillis + (double) elapsedMillis;
        }
        progressMillis = nowMillis;
        progressCount = endedQuestionCount;
        double rate = Math.max(recentAnswerCount / recentMillis, isTransportSlow() ? 0 : INITIAL_QUESTIONS_PER_MILLI);
        windowSize = delayMillis < MIN_CONGESTED_DELAY_MILLIS
                ? Long.MAX_VALUE
                : Math.max(MIN_WINDOW_SIZE, (long) (rate * spanMillis));
    }

    /** Returns whether replies are slow in general, and not only from one prover. */
    boolean isTransportSlow() {
        return queueDelayMillis >= TARGET_DELAY_MILLIS / 2;
    }

    boolean isWindowFull(long inFlightCount) {
        return inFlightCount >= windowSize;
    }

    /** Returns whether a request that arrived at {@code arrivalMillis} and has sent no question is refused. */
    boolean isRefused(long arrivalMillis, long deadlineMillis, long nowMillis) {
        long waitMillis = nowMillis - arrivalMillis;
        // One that has hardly waited is always tried, so that the estimates cannot lock everything out.
        return waitMillis >= SHORT_WAIT_MILLIS
                && (nowMillis + (long) roundTripMillis + queueDelayMillis >= deadlineMillis
                        || (waitMillis > OVERLOAD_WAIT_MILLIS
                                && (inputQueue.isStanding(nowMillis) || heldQueue.isStanding(nowMillis))));
    }
}
