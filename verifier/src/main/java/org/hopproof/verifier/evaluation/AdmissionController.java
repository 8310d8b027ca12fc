package org.hopproof.verifier.evaluation;

/**
 * Decides whether a request that the cache cannot decide sends its questions now, waits, or is refused. It reads no
 * clock. Not thread-safe.
 *
 * <p>Work waits before it has cost a prover anything: the questions in flight are limited to what the provers have
 * lately answered in a round trip plus a target delay, and further requests are deferred. A request waits once here, but
 * once for each round at the provers, so a short delay leaves more of the deadline for a backlog. A burst may wait for
 * as long as one round fits its deadline. Once requests have kept reaching that limit for {@link #OVERLOAD_MILLIS}, it
 * is an overload, which lasts until nothing has been refused for {@link #RECOVERY_MILLIS}. In an overload the admitted requests keep
 * time for two rounds, and the excess is refused on arrival, so that it is not evaluated twice.
 */
final class AdmissionController {
    /**
     * The queueing that a question may meet at a low rate: the most that leaves time for two rounds. A delay above the
     * target shrinks the window even if this loop does not cause it, as with the batching in a large federation.
     */
    private static final int MAX_TARGET_DELAY_MILLIS = 70;

    /** The same at a high rate. It keeps the provers busy during a garbage collection of this host. */
    private static final int MIN_TARGET_DELAY_MILLIS = 25;

    /** Between those rates, the number of questions that may be queued. */
    private static final int TARGET_QUEUE_SIZE = 2_500;

    /** The transport is slow from when its delay exceeds this, until it falls below {@link #FAST_DELAY_MILLIS}. */
    private static final int SLOW_DELAY_MILLIS = 85;

    private static final int FAST_DELAY_MILLIS = 60;

    /** Longer than the peak of a reset, because the start of an overload drops most of the backlog. */
    private static final int OVERLOAD_MILLIS = 300;

    private static final int RECOVERY_MILLIS = 100;

    /** A request that has waited no longer is tried, so that wrong estimates cannot lock everything out. It is also the least time that a round is given. */
    private static final int MIN_WAIT_MILLIS = 30;

    /** Enough for full batches. */
    private static final int MIN_WINDOW_SIZE = 256;

    /** Unless the transport is slow, a burst may start at 100,000 questions a second before its rate has been measured. */
    private static final int INITIAL_QUESTIONS_PER_MILLI = 100;

    /** Below this queue delay the window is not enforced: it is then filled by a silent prover, and not by load. */
    private static final int MIN_CONGESTED_DELAY_MILLIS = 5;

    /** The rate is averaged over this many delayed round trips. Over less than one, the window oscillates. */
    private static final int RATE_SPAN_COUNT = 3;

    private long firstRefusalMillis;
    private long lastRefusalMillis = Long.MIN_VALUE / 2;
    private long lastBacklogMillis = Long.MIN_VALUE / 2;
    private long progressMillis = Long.MIN_VALUE / 2;
    private long progressCount;
    private double recentAnswerCount;
    private double recentMillis;
    private long windowSize = Long.MAX_VALUE;
    private int queueDelayMillis;
    private boolean isTransportSlow;
    private float roundTripMillis;

    /** Records how long a new request has waited for the event loop. */
    void recordArrival(long arrivalMillis, long nowMillis) {
        lastBacklogMillis = nowMillis - arrivalMillis > MIN_WAIT_MILLIS ? nowMillis : lastBacklogMillis;
    }

    boolean hasBacklog(long nowMillis) {
        return nowMillis - lastBacklogMillis < RECOVERY_MILLIS;
    }

    void recordRoundTrip(int millis) {
        roundTripMillis += (millis - roundTripMillis) / 64;
    }

    /** Records the transport's queue delay and the total number of questions that have ended. */
    void recordProgress(int delayMillis, long endedQuestionCount, long nowMillis) {
        queueDelayMillis = delayMillis;
        isTransportSlow = delayMillis >= (isTransportSlow ? FAST_DELAY_MILLIS : SLOW_DELAY_MILLIS);
        long elapsedMillis = nowMillis - progressMillis;
        double spanMillis = roundTripMillis + MAX_TARGET_DELAY_MILLIS;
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
        double rate = Math.max(recentAnswerCount / recentMillis, isTransportSlow ? 0 : INITIAL_QUESTIONS_PER_MILLI);
        double queueSize =
                Math.min(rate * MAX_TARGET_DELAY_MILLIS, Math.max(rate * MIN_TARGET_DELAY_MILLIS, TARGET_QUEUE_SIZE));
        windowSize = delayMillis < MIN_CONGESTED_DELAY_MILLIS
                ? Long.MAX_VALUE
                : Math.max(MIN_WINDOW_SIZE, (long) (rate * roundTripMillis + queueSize));
    }

    /** Returns the time after which a question with {@code millis} of round trip is late compared with the others. */
    int getOverdueMillis(int millis) {
        return millis + 3 * queueDelayMillis / 2;
    }

    /** Returns how many live questions may be in flight. */
    long getWindowSize() {
        return windowSize;
    }

    /**
     * Returns whether a request that has sent no question is refused, and counts it if so.
     *
     * @param expectedWaitMillis for a request that would be deferred now, how long the oldest deferred one has waited; else 0
     */
    boolean refuseRequest(long arrivalMillis, long deadlineMillis, long expectedWaitMillis, long nowMillis) {
        boolean isRecent = nowMillis - lastRefusalMillis < RECOVERY_MILLIS;
        boolean isOverloaded = isRecent && lastRefusalMillis - firstRefusalMillis >= OVERLOAD_MILLIS;
        long roundMillis = Math.max(MIN_WAIT_MILLIS, (long) roundTripMillis + queueDelayMillis);
        long maxWaitMillis = Math.max(
                MIN_WAIT_MILLIS, deadlineMillis - arrivalMillis - (isOverloaded ? 5 * roundMillis / 2 : roundMillis));
        boolean isRefused =
                nowMillis - arrivalMillis > maxWaitMillis || (isOverloaded && 2 * expectedWaitMillis > maxWaitMillis);
        if (isRefused) {
            firstRefusalMillis = isRecent ? firstRefusalMillis : nowMillis;
            lastRefusalMillis = nowMillis;
        }
        return isRefused;
    }
}
