package org.hopproof.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for the effects of other threads. */
public final class Polling {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final long INTERVAL_NANOS = 2_000_000;

    private Polling() {}

    public static void waitUntil(BooleanSupplier condition) {
        waitUntil(DEFAULT_TIMEOUT, condition);
    }

    /** Fails the test if {@code condition} does not hold within {@code timeout}. */
    public static void waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new AssertionError("the condition did not hold within " + timeout.toSeconds() + " s");
            }
            LockSupport.parkNanos(INTERVAL_NANOS);
        }
    }
}
