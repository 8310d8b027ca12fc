package org.hopproof.prover.budget;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.budget.LedgerFiles.Content;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's group commit, and the clock of its budgets. Thread-safe; one thread of its own does all I/O.
 *
 * <p>The ledger's clock starts at the wall time of its creation and advances only with the monotonic clock of a
 * running host, so neither a clock step nor a restart refills a budget.
 */
final class Ledger implements Closeable {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CLOCK_SAVE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);
    private static final Logger LOGGER = LoggerFactory.getLogger(Ledger.class);

    private record Barrier(boolean isCheckpoint, CompletableFuture<Long> future) {}

    private final LedgerFiles files;
    private final Clock clock;
    private final Supplier<List<LedgerEntry>> snapshotSource;
    private final long startMillis;
    private final long startNanos;
    private final Queue<LedgerEntry> entries = new ConcurrentLinkedQueue<>();
    private final Queue<Barrier> barriers = new ConcurrentLinkedQueue<>();
    private final Thread thread = TaskGuard.createThread("budget-ledger", this::runCommitLoop);
    private final AtomicLong version = new AtomicLong();
    private final AtomicLong minCheckpoint = new AtomicLong();
    private long checkpoint;
    private long savedMillis;
    private volatile long timeMillis;
    private volatile boolean hasFailed;
    private volatile boolean isClosed;
    private volatile long durableCheckpoint;

    Ledger(
            LedgerFiles files,
            Clock clock,
            long timeMillis,
            long checkpoint,
            Supplier<List<LedgerEntry>> snapshotSource) {
        this.files = files;
        this.clock = clock;
        this.snapshotSource = snapshotSource;
        this.checkpoint = checkpoint;
        durableCheckpoint = checkpoint;
        this.timeMillis = timeMillis;
        savedMillis = timeMillis;
        startMillis = timeMillis;
        startNanos = clock.getMonotonicNanos();
    }

    /** Makes the current state durable and starts committing. After a failed write it retries each second. */
    void start() {
        entries.clear();
        writeBatch(List.of());
        thread.start();
    }

    /** Returns the ledger's clock, which lags by up to a second. */
    long getTimeMillis() {
        return timeMillis;
    }

    /** Returns false from a failed write until a snapshot has succeeded. */
    boolean isWritable() {
        return !hasFailed && !isClosed;
    }

    /** Queues {@code entry} for the next commit, which follows within a second. */
    void append(LedgerEntry entry) {
        entries.add(entry);
        version.incrementAndGet();
    }

    /** Completes, on the ledger's thread and in call order, once every entry appended so far is durable. */
    CompletableFuture<?> commit() {
        return addBarrier(false);
    }

    /** Returns a number that rises with every entry and every checkpoint. */
    long getVersion() {
        return version.get();
    }

    /** Follows a change of the export that needs no entry. */
    void incrementVersion() {
        version.incrementAndGet();
    }

    long getDurableCheckpoint() {
        return durableCheckpoint;
    }

    /** Returns a number that this ledger holds durably, and that exceeds that of any older copy of it. */
    CompletableFuture<Long> createCheckpoint() {
        return addBarrier(true);
    }

    /** Makes the checkpoint number at least {@code number} from the next commit on. */
    void raiseCheckpoint(long number) {
        minCheckpoint.accumulateAndGet(number, Math::max);
    }

    private CompletableFuture<Long> addBarrier(boolean isCheckpoint) {
        CompletableFuture<Long> future = new CompletableFuture<>();
        barriers.add(new Barrier(isCheckpoint, future));
        if (isClosed) {
            future.completeExceptionally(new IOException("the budget ledger is closed"));
        }
        LockSupport.unpark(thread);
        return future;
    }

    private void runCommitLoop() {
        while (!isClosed) {
            if (barriers.isEmpty()) {
                LockSupport.parkNanos(IDLE_TIMEOUT_NANOS);
            }
            commitPending();
        }
        commitPending();
    }

    private void commitPending() {
        // Barriers are taken before entries, so that each finds the entries that preceded it.
        List<Barrier> waiting = drainQueue(barriers);
        List<LedgerEntry> batch = drainQueue(entries);
        timeMillis = startMillis + TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - startNanos);
        boolean isCheckpoint = waiting.stream().anyMatch(Barrier::isCheckpoint);
        boolean isClockDue = timeMillis - savedMillis >= CLOCK_SAVE_INTERVAL_MILLIS;
        checkpoint = Math.max(checkpoint, minCheckpoint.get());
        if (batch.isEmpty() && !isCheckpoint && !isClockDue && !hasFailed && checkpoint == durableCheckpoint) {
            waiting.forEach(barrier -> barrier.future().complete(checkpoint));
            return;
        }
        if (isCheckpoint) {
            checkpoint++;
        }
        IOException failure = writeBatch(batch);
        if (failure == null && durableCheckpoint != checkpoint) {
            durableCheckpoint = checkpoint;
            version.incrementAndGet();
        }
        for (Barrier barrier : waiting) {
            if (failure == null) {
                barrier.future().complete(checkpoint);
            } else {
                barrier.future().completeExceptionally(failure);
            }
        }
    }

    private @Nullable IOException writeBatch(List<LedgerEntry> batch) {
        try {
            // After a failed fsync the journal's content is undefined, so only a snapshot restores the ledger.
            if (hasFailed || !files.hasCapacity(batch.size())) {
                files.writeSnapshot(new Content(timeMillis, checkpoint, snapshotSource.get()));
            } else {
                files.writeCommit(new Content(timeMillis, checkpoint, batch));
            }
        } catch (IOException e) {
            if (!hasFailed) {
                LOGGER.error("Cannot write the budget ledger; refusing questions that need it: {}", e.toString());
            }
            hasFailed = true;
            return new IOException("cannot write the budget ledger: " + e.getMessage(), e);
        }
        if (hasFailed) {
            LOGGER.info("The budget ledger is writable again");
            hasFailed = false;
        }
        savedMillis = timeMillis;
        return null;
    }

    private static <T> List<T> drainQueue(Queue<T> queue) {
        List<T> items = new ArrayList<>();
        for (T item; (item = queue.poll()) != null; ) {
            items.add(item);
        }
        return items;
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        files.close();
    }
}
