package org.hopproof.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectBackoffTest {
    private final ConnectBackoff backoff = new ConnectBackoff();

    @Test
    void delayDoublesUpToALimitThatGrowsWithTheHostCount() {
        assertThat(backoff.isBackgroundAttemptDue(0)).isTrue();
        for (int expectedMillis : new int[] {1_000, 2_000, 4_000, 8_000, 16_000, 20_000, 20_000}) {
            backoff.recordAttempt(0, 1_000);

            assertThat(backoff.isBackgroundAttemptDue(expectedMillis / 2 - 1)).isFalse();
            assertThat(backoff.isBackgroundAttemptDue(expectedMillis)).isTrue();
        }
    }

    @Test
    void smallFederationRetriesEverySecond() {
        for (int attempt = 0; attempt < 10; attempt++) {
            backoff.recordAttempt(0, 50);

            assertThat(backoff.isBackgroundAttemptDue(1_000)).isTrue();
            assertThat(backoff.isAttemptPostponed(5_000)).isFalse();
        }
    }

    @Test
    void resetRestoresTheBaseDelayAndNoShorterOne() {
        for (int attempt = 0; attempt < 10; attempt++) {
            backoff.recordAttempt(0, 1_000);
        }
        assertThat(backoff.isAttemptPostponed(999)).isFalse();
        assertThat(backoff.isAttemptPostponed(1_000)).isTrue();

        backoff.reset();

        assertThat(backoff.isBackgroundAttemptDue(499)).isFalse();
        assertThat(backoff.isBackgroundAttemptDue(1_000)).isTrue();
    }
}
