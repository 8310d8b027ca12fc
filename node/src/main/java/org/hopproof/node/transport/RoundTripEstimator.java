package org.hopproof.node.transport;

import java.util.Arrays;

/**
 * The smallest of a connection's latest round trips. The minimum leaves out queueing, and the window lets the estimate
 * rise when the route becomes longer. Not thread-safe.
 */
final class RoundTripEstimator {
    static final int WINDOW_SIZE = 4;

    private final int[] samples = new int[WINDOW_SIZE];
    private int sampleCount;
    private int minimumMillis;

    /** Returns 0 before the first sample. */
    int getMillis() {
        return minimumMillis;
    }

    void addSample(int millis) {
        System.arraycopy(samples, 0, samples, 1, WINDOW_SIZE - 1);
        samples[0] = millis;
        sampleCount = Math.min(sampleCount + 1, WINDOW_SIZE);
        minimumMillis = Arrays.stream(samples, 0, sampleCount).min().orElseThrow();
    }

    void reset() {
        sampleCount = 0;
        minimumMillis = 0;
    }
}
