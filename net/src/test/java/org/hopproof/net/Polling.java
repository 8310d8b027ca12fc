package org.hopproof.net;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for the effects of other threads, and fails the test after a timeout of 60 s unless another is given. */
public final class Polling {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final long INTERVAL_MILLIS = 5;

    private Polling() {}

    public static void waitUntil(Callable<Boolean> condition) {
        waitUntil(DEFAULT_TIMEOUT, condition);
    }

    public static void waitUntil(Duration timeout, Callable<Boolean> condition) {
        waitUntil("the condition holds", timeout, condition, Boolean::booleanValue);
    }

    /** Returns the first value of {@code read} that satisfies {@code condition}. */
    public static <T> T waitUntil(Callable<T> read, Predicate<T> condition) {
        return waitUntil("the condition holds", DEFAULT_TIMEOUT, read, condition);
    }

    public static <T> T waitUntil(String description, Duration timeout, Callable<T> read, Predicate<T> condition) {
        long startNanos = System.nanoTime();
        try {
            while (true) {
                T value = read.call();
                if (condition.test(value)) {
                    return value;
                }
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new AssertionError("waited " + timeout.toSeconds() + " s until " + description
                            + "; the last value was " + value);
                }
                Thread.sleep(INTERVAL_MILLIS);
            }
        } catch (Exception e) {
            throw new AssertionError("failed while waiting until " + description, e);
        }
    }
}
