package org.hopproof.promises.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A group of threads, and the recorder's clock. A task's exception fails the recording. */
final class Tasks {
    private static final long RETRY_TIMEOUT_MS = 60_000;
    private static final long START_NANOS = System.nanoTime();
    private static final long START_MS = System.currentTimeMillis();

    interface Task {
        void run() throws Exception;
    }

    private final List<Thread> threads = new ArrayList<>();
    private final List<FutureTask<Boolean>> futures = new ArrayList<>();

    static long getTimeMs() {
        return START_MS + (System.nanoTime() - START_NANOS) / 1_000_000;
    }

    static void sleepUntil(long timeMs) throws InterruptedException {
        long delayMs = timeMs - getTimeMs();
        // Thread.sleep(0) yields the CPU, so a sender that is behind its schedule would fall further behind.
        if (delayMs > 0) {
            Thread.sleep(delayMs);
        }
    }

    static boolean retryUntilTrue(Callable<Boolean> attempt) throws Exception {
        long deadlineMs = getTimeMs() + RETRY_TIMEOUT_MS;
        while (!attempt.call()) {
            if (getTimeMs() > deadlineMs) {
                return false;
            }
            Thread.sleep(500);
        }
        return true;
    }

    void startTask(Task task) {
        FutureTask<Boolean> future = new FutureTask<>(() -> {
            try {
                task.run();
                return true;
            } catch (InterruptedException e) {
                return false;
            }
        });
        Thread thread = new Thread(future);
        thread.setDaemon(true);
        thread.start();
        threads.add(thread);
        futures.add(future);
    }

    /** Runs {@code task} until {@link #stopAll}, with a pause after each run. */
    void repeatTask(long pauseMs, Task task) {
        startTask(() -> {
            while (true) {
                task.run();
                Thread.sleep(pauseMs);
            }
        });
    }

    void awaitAll() throws InterruptedException, ExecutionException {
        for (FutureTask<Boolean> future : futures) {
            future.get();
        }
    }

    void stopAll() throws InterruptedException, ExecutionException {
        threads.forEach(Thread::interrupt);
        awaitAll();
    }
}
