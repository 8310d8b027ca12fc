package org.hopproof.lab.history.run;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A group of blocking tasks, each on its own thread. Thread-safe. */
final class Tasks implements AutoCloseable {
    @FunctionalInterface
    interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final ExecutorService executor;
    private final List<Future<?>> futures = new CopyOnWriteArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    Tasks(String threadName) {
        executor = Executors.newCachedThreadPool(new DefaultThreadFactory(threadName, true));
    }

    void startTask(Task task) {
        futures.add(executor.submit(() -> {
            task.run();
            return null;
        }));
    }

    /** Sleeps, and returns false as soon as {@link #stopTasks} has been called. */
    boolean sleepUnlessStopped(long millis) throws InterruptedException {
        return !stopSignal.await(millis, TimeUnit.MILLISECONDS);
    }

    /** Asks the tasks to end, waits for them, and throws the first failure of one. */
    void stopTasks() throws IOException, InterruptedException {
        stopSignal.countDown();
        for (Future<?> future : futures) {
            try {
                future.get();
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getMessage(), e);
            }
        }
    }

    /** Interrupts the tasks that still run, and waits for them. */
    @Override
    public void close() {
        stopSignal.countDown();
        executor.shutdownNow();
        try {
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
