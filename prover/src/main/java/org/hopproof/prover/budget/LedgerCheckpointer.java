package org.hopproof.prover.budget;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the ledger durable and then appends its checkpoint number to the log, so that the next start detects any older
 * copy of it. One append is in flight at a time, and serves all requests that preceded it. Thread-safe.
 */
final class LedgerCheckpointer {
    private static final long RETRY_DELAY_MILLIS = 200;
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerCheckpointer.class);

    private final Ledger ledger;
    private final ScheduledExecutorService executor;
    private @Nullable LongFunction<CompletableFuture<?>> logAppender;
    private @Nullable CompletableFuture<Void> nextCheckpoint;
    private boolean needsNewNumber;
    private boolean isAppending;

    LedgerCheckpointer(Ledger ledger, ScheduledExecutorService executor) {
        this.ledger = ledger;
        this.executor = executor;
    }

    /** Starts appending through {@code appender}, which runs on the executor. */
    synchronized void start(LongFunction<CompletableFuture<?>> appender) {
        logAppender = appender;
        startNextAppend();
    }

    /**
     * Completes on the executor, in call order, once the log holds a checkpoint that covers every entry appended so far.
     * It never fails: the append is repeated until it succeeds.
     */
    synchronized CompletableFuture<Void> requestCheckpoint() {
        needsNewNumber = true;
        return repeatCheckpoint();
    }

    /** Like {@link #requestCheckpoint}, but keeps the number, so that the ledger's copies stay current. */
    synchronized CompletableFuture<Void> repeatCheckpoint() {
        CompletableFuture<Void> requested = nextCheckpoint == null ? new CompletableFuture<>() : nextCheckpoint;
        nextCheckpoint = requested;
        startNextAppend();
        return requested;
    }

    private void startNextAppend() {
        if (!isAppending && nextCheckpoint != null && logAppender != null) {
            isAppending = true;
            appendCheckpoint(logAppender, needsNewNumber, nextCheckpoint);
            needsNewNumber = false;
            nextCheckpoint = null;
        }
    }

    private void appendCheckpoint(
            LongFunction<CompletableFuture<?>> appender, boolean isNew, CompletableFuture<Void> result) {
        CompletableFuture<Long> number =
                isNew ? ledger.createCheckpoint() : CompletableFuture.completedFuture(ledger.getDurableCheckpoint());
        number.thenComposeAsync(appender::apply, executor)
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            if (failure == null) {
                                result.complete(null);
                                finishAppend();
                            } else {
                                LOGGER.debug(
                                        "The ledger checkpoint failed and will be retried: {}", failure.toString());
                                executor.schedule(
                                        () -> appendCheckpoint(appender, number.isCompletedExceptionally(), result),
                                        RETRY_DELAY_MILLIS,
                                        TimeUnit.MILLISECONDS);
                            }
                        },
                        executor);
    }

    private synchronized void finishAppend() {
        isAppending = false;
        startNextAppend();
    }
}
