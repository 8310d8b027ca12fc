package org.hopproof.log.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RetryPacerTest {
    private final RetryPacer pacer = new RetryPacer(new SplittableRandom(1));
    private long nowNanos;

    /** Each attempt fails after 10 ms. Returns the last pause. */
    private Duration failFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (nowNanos < endNanos) {
            nowNanos += pacer.getWaitNanos(nowNanos) + Duration.ofMillis(10).toNanos();
            pacer.recordFailure(nowNanos, RetryPacer.Failure.PROMPT);
        }
        return Duration.ofNanos(pacer.getWaitNanos(nowNanos));
    }

    @Test
    void pauseGrowsWithTheOutageAndEndsWithIt() {
        pacer.setHostCount(100_000);
        assertThat(failFor(Duration.ofSeconds(2))).isLessThan(Duration.ofMillis(300));
        assertThat(failFor(Duration.ofMinutes(2))).isBetween(Duration.ofMillis(2500), Duration.ofSeconds(5));

        pacer.recordSuccess();
        assertThat(pacer.getWaitNanos(nowNanos)).isZero();
        assertThat(failFor(Duration.ofSeconds(2))).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void pauseDoublesWithEachShedConnectionInAnyFederation() {
        pacer.setHostCount(20);
        for (long maxMillis : new long[] {250, 500, 1000, 2000, 4000, 8000, 16_000, 20_000, 20_000}) {
            nowNanos += pacer.getWaitNanos(nowNanos);
            pacer.recordFailure(nowNanos, RetryPacer.Failure.SHED);
            assertThat(pacer.getWaitNanos(nowNanos) / 1_000_000).isBetween(maxMillis / 2, maxMillis);
        }

        pacer.recordSuccess();
        assertThat(failFor(Duration.ofSeconds(1))).isLessThanOrEqualTo(Duration.ofMillis(1));
    }

    @Test
    void timeoutsOfAGeneralStartBackOffFurtherThanPromptFailures() {
        for (int count = 0; count < 12; count++) {
            nowNanos += pacer.getWaitNanos(nowNanos) + Duration.ofMillis(1500).toNanos();
            pacer.recordFailure(nowNanos, RetryPacer.Failure.TIMEOUT);
        }
        assertThat(Duration.ofNanos(pacer.getWaitNanos(nowNanos)))
                .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(20));

        pacer.setHostCount(20);
        pacer.recordFailure(nowNanos, RetryPacer.Failure.TIMEOUT);
        assertThat(Duration.ofNanos(pacer.getWaitNanos(nowNanos))).isLessThanOrEqualTo(Duration.ofMillis(4));
    }

    @Test
    void smallFederationHardlyPauses() {
        pacer.setHostCount(20);
        assertThat(failFor(Duration.ofMinutes(2))).isLessThanOrEqualTo(Duration.ofMillis(1));
    }

    @Test
    void failureLongAfterAnotherStartsANewOutage() {
        pacer.recordFailure(0, RetryPacer.Failure.PROMPT);
        nowNanos = Duration.ofHours(1).toNanos();
        pacer.recordFailure(nowNanos, RetryPacer.Failure.PROMPT);
        assertThat(pacer.getWaitNanos(nowNanos)).isZero();
    }
}
