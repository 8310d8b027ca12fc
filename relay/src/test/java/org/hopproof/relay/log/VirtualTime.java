package org.hopproof.relay.log;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Clock;

/** A clock and a scheduler on the test's thread. */
final class VirtualTime implements Clock {
    private record Task(long dueMillis, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
    private long nowMillis;
    private long taskCount;

    /** Returns an action that cancels the task. */
    Runnable scheduleTask(long delayMillis, Runnable action) {
        Task task = new Task(nowMillis + delayMillis, taskCount++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    void runFor(long millis) {
        long endMillis = nowMillis + millis;
        while (!tasks.isEmpty() && tasks.peek().dueMillis() <= endMillis) {
            Task task = tasks.remove();
            nowMillis = task.dueMillis();
            task.action().run();
        }
        nowMillis = endMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }
}
