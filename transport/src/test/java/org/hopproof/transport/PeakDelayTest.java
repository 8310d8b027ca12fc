package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeakDelayTest {
    private final PeakDelay delay = new PeakDelay();

    @Test
    void oneLateReplyOutweighsThreeTimelyOnes() {
        delay.addSample(84, 0);
        assertThat(delay.getMillis(0)).isZero();

        delay.addSample(220, 0);
        for (int nowMillis = 100; nowMillis <= 300; nowMillis += 100) {
            delay.addSample(0, nowMillis);
        }
        assertThat(delay.getMillis(300)).isEqualTo(92);

        delay.addSample(0, 400);
        assertThat(delay.getMillis(400)).isZero();
    }

    @Test
    void peakIsBoundedAndExpires() {
        delay.addSample(Integer.MAX_VALUE, 0);

        assertThat(delay.getMillis(1_000)).isEqualTo(1_000);
        assertThat(delay.getMillis(1_001)).isZero();
        delay.addSample(Integer.MIN_VALUE, 1_001);
        assertThat(delay.getMillis(1_001)).isZero();
    }
}
