package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.function.IntConsumer;

/**
 * Decides whether a request that the cache cannot decide sends its questions now, waits, or is refused. It reads no
 * clock. Not thread-safe.
 *
 * <p>Work waits before it has cost a prover or a relay anything. While the window of questions is full, each session's
 * requests wait in a queue of their own, and the sessions take turns as it opens. A request that has waited past the
 * {@link WaitLimit} is refused. One that has sent a question never waits here again.
 *
 * <p>The relays grant the window of lookups. That of live questions is what the provers have lately answered in a round trip
 * plus a target delay. Until the delay shows congestion, a high rate is assumed instead, so that a burst can start at once. Many
 * hosts share a relay, and each may get far less than that rate. So the assumption returns only once the backlog has ended.
 */
final class AdmissionController {
    /** The waiting requests of one session, oldest first. Each is its arrival in milliseconds, which wraps, above its slot. */
    private record SessionQueue(PathSource.Backlog session, LongArrayFIFOQueue entries) {}

    /** The queueing that a question may meet at a low rate: the most that leaves time for two rounds. */
    private static final int TARGET_DELAY_MILLIS = 70;

    /** The same at a high rate. It keeps the provers busy during a garbage collection of this host. */
    private static final int MIN_TARGET_DELAY_MILLIS = 25;

    /** Between those rates, the number of questions that may be queued. */
    private static final int TARGET_QUEUE_SIZE = 2_500;

    /** The transport is slow from when its delay exceeds this, until it stays below {@link #FAST_DELAY_MILLIS} without a backlog. */
    private static final int SLOW_DELAY_MILLIS = 85;

    private static final int FAST_DELAY_MILLIS = 60;

    /** Enough to measure the rate. The windows of all hosts of a relay add up to its queue. */
    private static final int MIN_WINDOW_SIZE = 16;

    /** Unless the transport is slow, a burst may start at 100,000 questions a second before its rate has been measured. */
    private static final int INITIAL_QUESTIONS_PER_MILLI = 100;

    /** Below this queue delay the window is not enforced: it is then filled by a silent prover, and not by load. */
    private static final int MIN_CONGESTED_DELAY_MILLIS = 5;

    /** The rate is averaged over this many delayed round trips. Over less than one, the window oscillates. */
    private static final int RATE_SPAN_COUNT = 3;

    private final WaitLimit waitLimit = new WaitLimit();
    private final ArrayDeque<SessionQueue> ring = new ArrayDeque<>();
    private final IdentityHashMap<PathSource.Backlog, SessionQueue> queuesBySession = new IdentityHashMap<>();
    private long lastBacklogMillis = Long.MIN_VALUE / 2;
    private long progressMillis = Long.MIN_VALUE / 2;
    private long progressCount;
    private double recentAnswerCount;
    private double recentMillis;
    private long windowSize = Long.MAX_VALUE;
    private int queueDelayMillis;
    private int lookupDelayMillis;
    private boolean isTransportSlow;

    /** When requests last waited for the window, or the delay last reached {@link #FAST_DELAY_MILLIS}. */
    private long congestionMillis;

    private float roundTripMillis;

    /** Records how long a new request has waited for the event loop. */
    void recordArrival(long arrivalMillis, long nowMillis) {
        lastBacklogMillis = nowMillis - arrivalMillis > WaitLimit.MIN_ROUND_MILLIS ? nowMillis : lastBacklogMillis;
    }

    /** Returns whether requests wait for the window, or have waited for the event loop within the last round. */
    boolean hasBacklog(long nowMillis) {
        return hasWaitingRequests() || nowMillis - lastBacklogMillis < WaitLimit.MIN_ROUND_MILLIS;
    }

    boolean hasWaitingRequests() {
        return !ring.isEmpty();
    }

    void recordRoundTrip(int millis) {
        roundTripMillis += (millis - roundTripMillis) / 64;
    }

    /** Records what a lookup takes now, which is mostly its wait for the relays' bandwidth. */
    void recordLookupDelay(int millis) {
        lookupDelayMillis = millis;
    }

    /** Records the transport's queue delay and the total number of questions that have ended. */
    void recordProgress(int delayMillis, long endedQuestionCount, long nowMillis) {
        queueDelayMillis = delayMillis;
        long elapsedMillis = nowMillis - progressMillis;
        double spanMillis = roundTripMillis + TARGET_DELAY_MILLIS;
        congestionMillis = delayMillis >= FAST_DELAY_MILLIS || hasWaitingRequests() ? nowMillis : congestionMillis;
        isTransportSlow =
                delayMillis >= SLOW_DELAY_MILLIS || (isTransportSlow && nowMillis - congestionMillis <= spanMillis);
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
                Math.min(rate * TARGET_DELAY_MILLIS, Math.max(rate * MIN_TARGET_DELAY_MILLIS, TARGET_QUEUE_SIZE));
        windowSize = delayMillis < MIN_CONGESTED_DELAY_MILLIS && !isTransportSlow
                ? Long.MAX_VALUE
                : Math.max(MIN_WINDOW_SIZE, (long) (rate * roundTripMillis + queueSize));
    }

    /** Returns the time after which a question with {@code millis} of round trip is late compared with the others. */
    int getOverdueMillis(int millis) {
        return Math.max(millis + 3 * queueDelayMillis / 2, 3 * lookupDelayMillis / 2);
    }

    /** Returns how many live questions may be in flight. */
    long getWindowSize() {
        return windowSize;
    }

    /** Returns the time that a question is expected to take. */
    int getRoundMillis() {
        return Math.max((int) roundTripMillis + queueDelayMillis, lookupDelayMillis);
    }

    /** Returns whether a request that has sent no question is refused. */
    boolean isTooOld(long arrivalMillis, long nowMillis) {
        return nowMillis - arrivalMillis > waitLimit.getMillis(getRoundMillis(), nowMillis);
    }

    void addRequest(PathSource.Backlog session, int slot, long arrivalMillis) {
        SessionQueue queue = queuesBySession.get(session);
        if (queue == null) {
            queue = new SessionQueue(session, new LongArrayFIFOQueue());
            queuesBySession.put(session, queue);
            ring.add(queue);
        }
        queue.entries.enqueue(arrivalMillis << 32 | slot);
    }

    /** Removes the oldest request of the session whose turn it is, and returns its slot. One must be waiting. */
    int pollRequest() {
        SessionQueue queue = ring.remove();
        int slot = (int) queue.entries.dequeueLong();
        keepIfWaiting(queue);
        if (ring.isEmpty()) {
            waitLimit.recordEmptyQueue();
        }
        return slot;
    }

    /** Removes the requests that are too old, and passes their slots to {@code receiver}, which must not call back. */
    void removeOldRequests(long nowMillis, IntConsumer receiver) {
        if (ring.isEmpty()) {
            waitLimit.recordEmptyQueue();
            return;
        }
        int minArrivalMillis = (int) nowMillis - waitLimit.getMillis(getRoundMillis(), nowMillis);
        for (int count = ring.size(); count > 0; count--) {
            SessionQueue queue = ring.remove();
            LongArrayFIFOQueue entries = queue.entries;
            while (!entries.isEmpty() && (int) (entries.firstLong() >> 32) - minArrivalMillis < 0) {
                waitLimit.recordRefusal(nowMillis);
                receiver.accept((int) entries.dequeueLong());
            }
            keepIfWaiting(queue);
        }
    }

    private void keepIfWaiting(SessionQueue queue) {
        if (queue.entries.isEmpty()) {
            queuesBySession.remove(queue.session);
        } else {
            ring.add(queue);
        }
    }
}
