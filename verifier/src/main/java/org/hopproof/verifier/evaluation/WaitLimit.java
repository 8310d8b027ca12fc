package org.hopproof.verifier.evaluation;

/**
 * How long an update may wait in a queue before its verification begins. It reads no clock. Not thread-safe.
 *
 * <p>A burst may use all the time that one round of questions leaves of the deadline. A queue that has reached that limit
 * and does not run empty is an overload: waiting gains nothing then, and every update would begin at the last moment. So
 * from the first refusal the limit falls, until it leaves time for {@link #OVERLOAD_ROUND_COUNT} rounds. It falls
 * gradually, because a sudden drop would refuse most of a backlog that was about to drain.
 */
public final class WaitLimit {
    /** The least time that a round is given, and the least limit, so that a wrong estimate cannot refuse everything. */
    public static final int MIN_ROUND_MILLIS = 30;

    /** A path needs up to two. The third covers the way through the sockets, and pauses. */
    private static final int OVERLOAD_ROUND_COUNT = 3;

    private boolean isOverloaded;
    private long firstRefusalMillis;

    /** Returns the limit for questions that take {@code roundMillis} to be answered. */
    public int getMillis(int roundMillis, long nowMillis) {
        int givenMillis = Math.max(MIN_ROUND_MILLIS, roundMillis);
        long declineMillis = isOverloaded
                ? Math.min((OVERLOAD_ROUND_COUNT - 1L) * givenMillis, (nowMillis - firstRefusalMillis) / 2)
                : 0;
        return (int) Math.max(MIN_ROUND_MILLIS, Pipeline.TIME_LIMIT_MILLIS - givenMillis - declineMillis);
    }

    public void recordRefusal(long nowMillis) {
        firstRefusalMillis = isOverloaded ? firstRefusalMillis : nowMillis;
        isOverloaded = true;
    }

    public void recordEmptyQueue() {
        isOverloaded = false;
    }
}
