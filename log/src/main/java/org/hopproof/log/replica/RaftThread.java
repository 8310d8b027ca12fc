package org.hopproof.log.replica;

import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.net.Clock;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs a replica's Raft node, with its timers and its clock.
 *
 * <p>MicroRaft configures heartbeats in whole seconds, so its clock and timers run {@link #TIME_SCALE} times faster
 * than real time. The clock is monotonic, and no safety property depends on it.
 */
final class RaftThread implements RaftNodeExecutor, AutoCloseable {
    private static final int TIME_SCALE = 4;
    private static final long HEARTBEAT_PERIOD_MILLIS = 250;
    private static final long HEARTBEAT_TIMEOUT_MILLIS = 1500;
    private static final long ELECTION_TIMEOUT_MILLIS = 750;
    private static final int MAX_ELECTION_TIMEOUT_FACTOR = 4;
    private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 256;
    private static final int ENTRIES_PER_MESSAGE = 128;
    private static final long STALL_TIMEOUT_MILLIS = 2000;
    private static final Executor STALL_CHECKER =
            CompletableFuture.delayedExecutor(HEARTBEAT_PERIOD_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);

    private final ScheduledThreadPoolExecutor executor =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("log-raft", true));
    private final Consumer<Throwable> failureHandler;
    private volatile long taskStartNanos;
    private volatile boolean isRunningTask;

    // These two are confined to this thread.
    private int electionTimeoutFactor;
    private @Nullable Future<?> electionTimeout;

    RaftThread(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /**
     * MicroRaft's ring buffer holds one snapshot interval and the pending entries, and a start overwrites what does not
     * fit. A file spans two intervals while a snapshot is written, and after a restart all of it is pending, at its
     * replica and at each follower. The limit of pending entries therefore includes an interval, or {@code storedCount}.
     */
    static RaftConfig createConfig(int entriesPerSnapshot, int storedCount) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(HEARTBEAT_PERIOD_MILLIS * TIME_SCALE / 1000)
                .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_MILLIS * TIME_SCALE / 1000)
                .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MILLIS * TIME_SCALE)
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRY_COUNT + Math.max(entriesPerSnapshot, storedCount))
                .setAppendEntriesRequestBatchSize(ENTRIES_PER_MESSAGE)
                .setCommitCountToTakeSnapshot(entriesPerSnapshot)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
                .build();
    }

    /** Returns a clock that starts far from zero, which MicroRaft uses as the time of a heartbeat never received. */
    static java.time.Clock createScaledClock(Clock clock) {
        long originNanos = clock.getMonotonicNanos() - TimeUnit.DAYS.toNanos(1);
        InstantSource source = () -> Instant.EPOCH.plusNanos((clock.getMonotonicNanos() - originNanos) * TIME_SCALE);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Runs tasks in the order of submission, never inline. */
    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (executor.isShutdown()) {
            return;
        }
        if (task instanceof LeaderElectionTimeoutTask) {
            scheduleElectionTimeout(task, unit.toNanos(delay));
        } else {
            scheduleTask(task, unit.toNanos(delay));
        }
    }

    /**
     * A vote takes a round trip and a sync, so the timeout grows with each election that has not ended. MicroRaft would
     * let the timeout of an earlier election end a later one.
     */
    private void scheduleElectionTimeout(Runnable task, long scaledNanos) {
        if (electionTimeout != null) {
            electionTimeout.cancel(false);
        }
        electionTimeoutFactor = Math.min(MAX_ELECTION_TIMEOUT_FACTOR, electionTimeoutFactor + 1);
        electionTimeout = scheduleTask(task, scaledNanos * electionTimeoutFactor);
    }

    /** Call it on this thread when a leader is known. */
    void resetElectionTimeout() {
        electionTimeoutFactor = 0;
    }

    /** Adds up to half of the delay at random, so that replicas do not start elections together. */
    private Future<?> scheduleTask(Runnable task, long scaledNanos) {
        double nanos =
                (double) scaledNanos / TIME_SCALE * ThreadLocalRandom.current().nextDouble(1, 1.5);
        return executor.schedule(() -> runTask(task), (long) nanos, TimeUnit.NANOSECONDS);
    }

    /** Returns whether the current task has run for so long that the other replicas count this one as down. */
    boolean isStalled() {
        return isRunningTask
                && System.nanoTime() - taskStartNanos > TimeUnit.MILLISECONDS.toNanos(STALL_TIMEOUT_MILLIS);
    }

    /** Returns a copy of {@code response} that fails if this thread stalls first, as it does on a hung disk. */
    <T> CompletableFuture<T> failOnStall(CompletableFuture<T> response) {
        CompletableFuture<T> copy = response.copy();
        scheduleStallCheck(copy);
        return copy;
    }

    private void scheduleStallCheck(CompletableFuture<?> response) {
        if (!response.isDone()) {
            STALL_CHECKER.execute(() -> checkStall(response));
        }
    }

    private void checkStall(CompletableFuture<?> response) {
        if (isStalled()) {
            response.completeExceptionally(RpcException.createUnavailable("it has been blocked for over "
                    + STALL_TIMEOUT_MILLIS + " ms by its disk, a replay or a snapshot"));
        }
        scheduleStallCheck(response);
    }

    private void runTask(Runnable task) {
        taskStartNanos = System.nanoTime();
        isRunningTask = true;
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        } finally {
            isRunningTask = false;
        }
    }

    @Override
    public void close() {
        executor.shutdown();
        try {
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
