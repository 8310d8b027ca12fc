package org.hopproof.relay.link;

import java.util.Arrays;

/**
 * The smallest of the latest round trips. The minimum leaves out queueing, and the window lets the estimate rise when
 * the route becomes longer. Thread-safe.
 */
public final class RoundTripEstimator {
    public static final int WINDOW_SIZE = 4;

    private final int[] samples = new int[WINDOW_SIZE];
    private int sampleCount;
    private volatile int minimumMillis;
    private volatile boolean isSampleRequested;
    private volatile boolean isCurrent;
    private volatile boolean isUnreachable;

    /** Returns 0 before the first sample. */
    public int getMillis() {
        return minimumMillis;
    }

    /** Returns whether the window is not yet full, or {@link #requestSample} was called since the last sample. */
    public synchronized boolean isSampleDue() {
        return sampleCount < WINDOW_SIZE || isSampleRequested;
    }

    /** Returns whether there is a sample, and {@link #markUnreachable} was not called since the last. */
    public boolean isCurrent() {
        return isCurrent;
    }

    /** Returns whether {@link #markUnreachable} was called, and no sample was added since. */
    public boolean isUnreachable() {
        return isUnreachable;
    }

    public synchronized void markUnreachable() {
        isUnreachable = true;
        isCurrent = false;
    }

    public void requestSample() {
        isSampleRequested = true;
    }

    /** Discards the samples for an estimate from another source. */
    public synchronized void replaceSamples(int millis) {
        for (int count = 0; count < WINDOW_SIZE; count++) {
            addSample(millis);
        }
    }

    public synchronized void addSample(int millis) {
        System.arraycopy(samples, 0, samples, 1, WINDOW_SIZE - 1);
        samples[0] = millis;
        isSampleRequested = false;
        sampleCount = Math.min(sampleCount + 1, WINDOW_SIZE);
        minimumMillis = Arrays.stream(samples, 0, sampleCount).min().orElseThrow();
        isCurrent = true;
        isUnreachable = false;
    }
}
