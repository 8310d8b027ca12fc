package org.hopproof.daemon.stream;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The request batches that wait for one verifier loop, from every connection. Any thread may add a batch.
 *
 * <p>The loop also carries the questions and answers that verdicts wait for, so the queue is drained in time slices
 * with socket I/O between them. It refuses nothing: the verifier decides that from each batch's arrival time.
 */
final class BatchQueue {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop eventLoop;
    private final Queue<Runnable> batches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable drainTask = this::drainSlice;

    BatchQueue(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** A batch that throws does not keep the later ones from running. */
    void addBatch(Runnable batch) {
        batches.add(batch);
        scheduleDrain();
    }

    private void scheduleDrain() {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            boolean isAccepted = false;
            try {
                // A scheduled task, unlike an executed one, runs only after the loop has polled its sockets.
                eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
                isAccepted = true;
            } catch (RejectedExecutionException hostIsClosed) {
                batches.clear();
            } finally {
                if (!isAccepted) {
                    isScheduled.set(false);
                }
            }
        }
    }

    private void drainSlice() {
        try {
            long endNanos = System.nanoTime() + SLICE_NANOS;
            for (Runnable batch = batches.poll(); batch != null; ) {
                batch.run();
                batch = System.nanoTime() - endNanos < 0 ? batches.poll() : null;
            }
        } finally {
            isScheduled.set(false);
            if (!batches.isEmpty()) {
                scheduleDrain();
            }
        }
    }
}
