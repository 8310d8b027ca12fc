package org.hopproof.gateway;

import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Waits for the effects of other threads, and fails the test after 60 s. */
public final class Polling {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private Polling() {}

    public static void waitUntil(Callable<Boolean> condition) throws Exception {
        waitUntil(condition, Boolean::booleanValue);
    }

    /** Returns the first value of {@code read} that satisfies {@code condition}. */
    public static <T> T waitUntil(Callable<T> read, Predicate<T> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            T value = read.call();
            if (condition.test(value)) {
                return value;
            }
            if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
                throw new AssertionError("timeout; the last value was " + value);
            }
            Thread.sleep(10);
        }
    }
}
