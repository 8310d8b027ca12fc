package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollIntervalTest {
    private static final long POLL_COST_NANOS = 100_000;

    private final PollInterval interval = new PollInterval();

    /** Runs a second of passes, whose events take {@code workShare} of the time. Returns the share that the polls took. */
    private double runSecond(double workShare, long minPassNanos) {
        long pollCount = 0;
        long nowNanos = 0;
        for (; nowNanos < 1_000_000_000; pollCount++) {
            long passNanos =
                    Math.max(Math.max(interval.getNanos(), minPassNanos), (long) (POLL_COST_NANOS / (1 - workShare)));
            interval.recordPass(POLL_COST_NANOS + (long) (workShare * passNanos), passNanos);
            nowNanos += passNanos;
        }
        return (double) (pollCount * POLL_COST_NANOS) / nowNanos;
    }

    @Test
    void loopWithRareEventsNeverPauses() {
        runSecond(0.05, 1_000_000);

        assertThat(interval.getNanos()).isZero();
    }

    @Test
    void pollsTakeLittleOfABusyLoop() {
        assertThat(runSecond(0.7, 0)).isLessThan(0.05);
        assertThat(interval.getNanos()).isLessThan(PollInterval.MAX_NANOS);
    }

    @Test
    void loopRespondsAtOnceAfterAnIdleTime() {
        runSecond(0.9, 0);

        interval.recordPass(POLL_COST_NANOS, 200_000_000);

        assertThat(interval.getNanos()).isZero();
    }
}
