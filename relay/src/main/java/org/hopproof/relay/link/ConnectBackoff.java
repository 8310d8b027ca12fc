package org.hopproof.relay.link;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the attempts to open one link, so that a relay that is short of CPU is not kept so by TLS handshakes. The delay
 * doubles with each attempt that follows another closely. Its limit grows with the number of processes that dial the
 * relay, so a small federation reconnects as fast as it can. Not thread-safe.
 */
public final class ConnectBackoff {
    private static final int MAX_DELAY_MILLIS_PER_DIALER = 20;
    private static final int MAX_DELAY_MILLIS = 5_000;

    /** Longer than the delay and a handshake that times out. */
    private static final long RESET_NANOS =
            TimeUnit.MILLISECONDS.toNanos(MAX_DELAY_MILLIS + 2L * Timing.TASK_TIMEOUT_MILLIS);

    private long lastAttemptNanos;
    private long randomizedDelayNanos;

    /** 0 before the first attempt. */
    private long delayMillis;

    public boolean isDue(long nowNanos) {
        return delayMillis == 0 || nowNanos - lastAttemptNanos >= randomizedDelayNanos;
    }

    /** {@code dialerCount} is about the number of links that others open to the same relay. */
    public void recordAttempt(long nowNanos, int dialerCount) {
        long limitMillis = Math.min(MAX_DELAY_MILLIS, (long) MAX_DELAY_MILLIS_PER_DIALER * dialerCount);
        long doubledMillis = nowNanos - lastAttemptNanos > RESET_NANOS ? 0 : 2 * delayMillis;
        delayMillis = Math.max(Timing.PROBE_INTERVAL_MILLIS, Math.min(limitMillis, doubledMillis));
        lastAttemptNanos = nowNanos;
        randomizedDelayNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(
                Timing.PROBE_INTERVAL_MILLIS, ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis)));
    }
}
