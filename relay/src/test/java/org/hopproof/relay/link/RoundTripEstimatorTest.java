package org.hopproof.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    @Test
    void risesOnlyAfterAWholeWindowOfLongerSamples() {
        estimator.addSample(5);
        for (int count = 1; count < RoundTripEstimator.WINDOW_SIZE; count++) {
            estimator.addSample(90);
            assertThat(estimator.getMillis()).isEqualTo(5);
        }
        estimator.addSample(80);
        assertThat(estimator.getMillis()).isEqualTo(80);
    }
}
