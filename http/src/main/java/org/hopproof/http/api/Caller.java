package org.hopproof.http.api;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.hopproof.net.Clock;
import org.hopproof.prover.state.StateDriver;

/**
 * Tells whether the sender of a request must still expect it to take effect. Thread-safe.
 *
 * <p>A write replaces the record of a sync that precedes its planning. So a change that is planned only while its caller
 * waits cannot follow one that was acknowledged after the caller gave up.
 */
final class Caller {
    private final BooleanSupplier isConnected;
    private final Clock clock;
    private final long sendNanos;
    private final long sendWallMillis;

    /** @param readDelayNanos the longest time for which the request may have waited unread */
    Caller(BooleanSupplier isConnected, Clock clock, long readDelayNanos) {
        this.isConnected = isConnected;
        this.clock = clock;
        sendNanos = clock.getMonotonicNanos() - readDelayNanos;
        sendWallMillis = clock.getWallMillis() - TimeUnit.NANOSECONDS.toMillis(readDelayNanos);
    }

    boolean isConnected() {
        return isConnected.getAsBoolean();
    }

    /** Takes the larger of the two clocks' readings, so that a suspend counts. */
    boolean hasTimedOut() {
        long elapsedMillis = Math.max(
                TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - sendNanos),
                clock.getWallMillis() - sendWallMillis);
        return elapsedMillis >= TimeUnit.SECONDS.toMillis(StateDriver.CHANGE_TIMEOUT_SECONDS);
    }
}
