package org.hopproof.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectBackoffTest {
    private final ConnectBackoff backoff = new ConnectBackoff();
    private long nowMillis = -50_000;

    /** Returns the number of attempts, each of which fails at once. */
    private int countAttempts(int durationMillis, int dialerCount) {
        int attemptCount = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += Timing.TICK_MILLIS) {
            long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis);
            if (backoff.isDue(nowNanos)) {
                backoff.recordAttempt(nowNanos, dialerCount);
                attemptCount++;
            }
        }
        return attemptCount;
    }

    @Test
    void relayThatFailsGetsFewAttemptsFromEachOfManyPeers() {
        assertThat(countAttempts(60_000, 299)).isBetween(12, 35);
    }

    @Test
    void smallFederationReconnectsAtEachTick() {
        assertThat(countAttempts(60_000, 8)).isEqualTo(60_000 / Timing.TICK_MILLIS);
    }

    @Test
    void linkThatHasLastedIsReopenedAtOnce() {
        countAttempts(60_000, 299);
        nowMillis += 60_000;

        assertThat(countAttempts(2 * Timing.TICK_MILLIS, 299)).isEqualTo(2);
    }
}
