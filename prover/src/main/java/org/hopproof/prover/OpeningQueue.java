package org.hopproof.prover;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The questions that one event loop answers later, because their opening must be recomputed or they wait for a ledger
 * checkpoint. Queriers take turns, and the event loop serves its sockets between time slices, so a flood delays neither
 * other queriers nor questions with a link token by much. Confined to that event loop.
 */
final class OpeningQueue {
    static final int MAX_COUNT_PER_QUERIER = 1024;

    /** Past this total, a querier may queue only {@link #GUARANTEED_COUNT_PER_QUERIER} questions. */
    private static final int SHARED_COUNT = 4096;

    private static final int GUARANTEED_COUNT_PER_QUERIER = 4;
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final class QuerierQueue {
        final int querier;
        final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();

        /** Includes the tasks that wait for a checkpoint. */
        int taskCount;

        QuerierQueue(int querier) {
            this.querier = querier;
        }
    }

    private final Int2ObjectMap<QuerierQueue> queues = new Int2ObjectOpenHashMap<>();
    private final ArrayDeque<QuerierQueue> readyQueues = new ArrayDeque<>();
    private int taskCount;
    private boolean isScheduled;

    boolean isFull(int querier) {
        QuerierQueue queue = taskCount < MAX_COUNT_PER_QUERIER ? null : queues.get(querier);
        return queue != null
                && queue.taskCount >= (taskCount < SHARED_COUNT ? MAX_COUNT_PER_QUERIER : GUARANTEED_COUNT_PER_QUERIER);
    }

    /** Runs {@code task} in the querier's turn, once {@code checkpoint} has completed or failed. */
    void submitTask(EventLoop eventLoop, int querier, @Nullable CompletableFuture<?> checkpoint, Runnable task) {
        QuerierQueue queue = queues.computeIfAbsent(querier, QuerierQueue::new);
        queue.taskCount++;
        taskCount++;
        if (checkpoint == null) {
            addReadyTask(eventLoop, queue, task);
        } else {
            checkpoint.whenCompleteAsync((ignored, failure) -> addReadyTask(eventLoop, queue, task), eventLoop);
        }
    }

    private void addReadyTask(EventLoop eventLoop, QuerierQueue queue, Runnable task) {
        if (queue.readyTasks.isEmpty()) {
            readyQueues.addLast(queue);
        }
        queue.readyTasks.addLast(task);
        scheduleTimeSlice(eventLoop);
    }

    private void scheduleTimeSlice(EventLoop eventLoop) {
        if (!isScheduled && !readyQueues.isEmpty()) {
            // Unlike a task from execute, a scheduled task that schedules itself runs after the next poll.
            eventLoop.schedule(() -> runTimeSlice(eventLoop), 0, TimeUnit.NANOSECONDS);
            isScheduled = true;
        }
    }

    private void runTimeSlice(EventLoop eventLoop) {
        long startNanos = eventLoop.ticker().nanoTime();
        try {
            do {
                removeNextTask().run();
            } while (!readyQueues.isEmpty() && eventLoop.ticker().nanoTime() - startNanos < TIME_SLICE_NANOS);
        } finally {
            isScheduled = false;
            scheduleTimeSlice(eventLoop);
        }
    }

    private Runnable removeNextTask() {
        QuerierQueue queue = readyQueues.removeFirst();
        Runnable task = queue.readyTasks.removeFirst();
        taskCount--;
        if (--queue.taskCount == 0) {
            queues.remove(queue.querier);
        } else if (!queue.readyTasks.isEmpty()) {
            readyQueues.addLast(queue);
        }
        return task;
    }
}
