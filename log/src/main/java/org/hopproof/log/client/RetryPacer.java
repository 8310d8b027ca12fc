package org.hopproof.log.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Spaces a client's attempts while no replica serves it, so that a large federation does not bury returning replicas in
 * handshakes. The pause grows with the length of the outage, up to a limit that grows with the number of hosts. It has no
 * clock, and is not thread-safe.
 */
final class RetryPacer {
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** All hosts together then make at most about 25,000 attempts a second. */
    private static final long PAUSE_NANOS_PER_HOST = 50_000;

    /** A client notices the end of an outage at most this part of its length late. */
    private static final int OUTAGE_DIVISOR = 8;

    /** The first pause after a replica has shed a connection. It doubles with each further one. */
    private static final long MIN_SHED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A shed connection still costs a replica a fifth of a handshake. 100,000 hosts then make about 6,000 attempts a second. */
    private static final long MAX_SHED_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** A replica drops packets or queues requests under load, so a timeout multiplies both limits on the pause by this. */
    private static final int TIMEOUT_FACTOR = 4;

    enum Failure {
        /** A failure that came at once and is no sign of load, such as a closed port. */
        PROMPT,
        TIMEOUT,
        /** The replica closed the connection before any response. */
        SHED
    }

    private final RandomGenerator random;

    /** Before its first sync, a client must assume a large federation. */
    private long maxPauseNanos = MAX_PAUSE_NANOS;

    private boolean isFailing;
    private long firstFailureNanos;
    private long dueNanos;
    private long shedPauseNanos;

    RetryPacer(RandomGenerator random) {
        this.random = random;
    }

    void setHostCount(int hostCount) {
        maxPauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_NANOS_PER_HOST * hostCount);
    }

    void recordSuccess() {
        isFailing = false;
    }

    /** Failures that are far apart, as of a host that connects only to write, are no outage. */
    void recordFailure(long nowNanos, Failure failure) {
        if (!isFailing || nowNanos - dueNanos > 2 * MAX_PAUSE_NANOS) {
            isFailing = true;
            firstFailureNanos = nowNanos;
            shedPauseNanos = 0;
        }
        shedPauseNanos = failure == Failure.SHED
                ? Math.min(MAX_SHED_PAUSE_NANOS, Math.max(MIN_SHED_PAUSE_NANOS, 2 * shedPauseNanos))
                : shedPauseNanos;
        long outagePauseNanos = Math.min(maxPauseNanos, (nowNanos - firstFailureNanos) / OUTAGE_DIVISOR);
        long pauseNanos =
                Math.max(shedPauseNanos, (failure == Failure.TIMEOUT ? TIMEOUT_FACTOR : 1) * outagePauseNanos);
        dueNanos = nowNanos + random.nextLong(pauseNanos / 2, pauseNanos + 1);
    }

    /** Returns 0 if an attempt may be sent now. */
    long getWaitNanos(long nowNanos) {
        return isFailing ? Math.max(0, dueNanos - nowNanos) : 0;
    }
}
