package org.hopproof.promises.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A group of threads, and the recorder's clock. A task's exception fails the recording. */
final class Tasks {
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
        Thread.sleep(Math.max(0, timeMs - getTimeMs()));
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
