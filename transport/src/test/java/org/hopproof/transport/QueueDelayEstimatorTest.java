package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDelayEstimatorTest {
    private static final int LATE_HOST = 0;
    private final QueueDelayEstimator estimator = new QueueDelayEstimator();

    @Test
    void lateHostThatSendsMostMessagesDoesNotRaiseTheDelayOfTheOthers() {
        for (int millis = 0; millis < 10_000; millis++) {
            estimator.addSample(LATE_HOST, 400, millis);
            if (millis % 10 == 0) {
                estimator.addSample(1 + millis / 10 % 7, 0, millis);
            }
        }

        assertThat(estimator.getMillis()).isLessThan(5);
    }

    @Test
    void delayOfTheOnlyHostThatIsAskedCounts() {
        estimator.addSample(1, 0, 0);
        for (int millis = 0; millis < 1_000; millis++) {
            estimator.addSample(LATE_HOST, 100, millis);
        }

        assertThat(estimator.getMillis()).isBetween(90, 110);
    }

    @Test
    void delayThatAllHostsShareCounts() {
        for (int millis = 0; millis < 200; millis++) {
            estimator.addSample(millis % 8, 100, millis);
        }

        assertThat(estimator.getMillis()).isBetween(90, 110);
    }
}
