package org.hopproof.lab.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;

/** Waits for a condition that another process brings about. */
public final class Polling {
    /** A condition whose check reads files or sockets. */
    @FunctionalInterface
    public interface Condition {
        boolean check() throws IOException;
    }

    /** A value that may not exist yet. */
    @FunctionalInterface
    public interface Query<T> {
        Optional<T> find() throws IOException;
    }

    private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns once {@code condition} holds. After {@code timeout} it fails with "waiting for {@code subject}". */
    public static void waitUntil(String subject, Duration timeout, Condition condition) throws IOException {
        waitForValue(subject, timeout, () -> Optional.of(condition.check()).filter(holds -> holds));
    }

    /** Returns the first value that {@code query} finds, and fails like {@link #waitUntil}. */
    public static <T> T waitForValue(String subject, Duration timeout, Query<T> query) throws IOException {
        return waitForValue(subject, timeout, DEFAULT_INTERVAL, query);
    }

    /** The time between two attempts doubles until it is {@code maxInterval}. */
    public static <T> T waitForValue(String subject, Duration timeout, Duration maxInterval, Query<T> query)
            throws IOException {
        long startNanos = System.nanoTime();
        for (long interval = 1 + maxInterval.toMillis() / 64;
                ;
                interval = Math.min(2 * interval, maxInterval.toMillis())) {
            Optional<T> value = query.find();
            if (value.isPresent()) {
                return value.get();
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("timed out after " + timeout.toSeconds() + " s waiting for " + subject);
            }
            sleep(Duration.ofMillis(interval));
        }
    }

    /** Returns at once if {@code duration} is negative. */
    public static void sleep(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(Math.max(0, duration.toMillis()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting");
        }
    }
}
