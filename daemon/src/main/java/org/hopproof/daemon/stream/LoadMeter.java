package org.hopproof.daemon.stream;

import java.util.concurrent.TimeUnit;
import org.hopproof.gateway.client.HostLoad;

/**
 * Derives one verifier loop's {@link HostLoad} from its counts of requests and results. A client cannot measure that: the
 * sessions share the loop equally, so an overloaded host still answers a session's few repeated requests at once.
 *
 * <p>It reads no clock. Only {@link #getLoad} is thread-safe.
 */
final class LoadMeter {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long BACKLOG_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Longer, because a client that has slowed down causes refusals only now and then. */
    private static final long REFUSAL_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

    /** Fewer late or refused requests in an interval are those of a failed prover, and say nothing about this host. */
    private static final int MIN_COUNT = 16;

    private static final int RESULTS_PER_REFUSAL = 32;

    private long pendingCount;
    private long intervalStartNanos;

    /** The requests that were pending at the start of the interval, less the results since. */
    private long backlogCount;

    private int resultCount;
    private int refusalCount;
    private volatile long backlogEndNanos;
    private volatile long refusalEndNanos;

    LoadMeter(long nowNanos) {
        intervalStartNanos = nowNanos;
        backlogEndNanos = nowNanos;
        refusalEndNanos = nowNanos;
    }

    void recordRequest() {
        pendingCount++;
    }

    void recordResult(boolean isRefusal) {
        removeRequests(1);
        resultCount++;
        refusalCount += isRefusal ? 1 : 0;
    }

    /** Records that {@code count} requests will get no result. */
    void removeRequests(long count) {
        pendingCount -= count;
        backlogCount -= count;
    }

    /** Ends the interval if it is over. Returns whether the load has risen. */
    boolean updateLoad(long nowNanos) {
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return false;
        }
        HostLoad previous = getLoad(nowNanos);
        if (backlogCount >= MIN_COUNT) {
            backlogEndNanos = nowNanos + BACKLOG_HOLD_NANOS;
        }
        // An interval can be long, if no request has arrived since the refusals.
        if (refusalCount >= Math.max(MIN_COUNT, resultCount / RESULTS_PER_REFUSAL)) {
            refusalEndNanos = intervalStartNanos + REFUSAL_HOLD_NANOS;
        }
        intervalStartNanos = nowNanos;
        backlogCount = pendingCount;
        resultCount = 0;
        refusalCount = 0;
        return getLoad(nowNanos).compareTo(previous) > 0;
    }

    HostLoad getLoad(long nowNanos) {
        if (refusalEndNanos - nowNanos > 0) {
            return HostLoad.REFUSING;
        }
        return backlogEndNanos - nowNanos > 0 ? HostLoad.BACKLOGGED : HostLoad.NORMAL;
    }
}
