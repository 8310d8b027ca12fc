package org.hopproof.gateway.stream;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.hopproof.node.verifier.VerifierSession;

/**
 * The request batches that wait for one verifier loop, from every connection. Any thread may add a batch.
 *
 * <p>The loop also carries the questions and answers that verdicts wait for, so the queue is drained in time slices
 * with socket I/O between them. Overload is handled here because here the waiting time is known: a batch that can no
 * longer meet the deadline is refused, and once the queue has not been empty for a whole second, so is any batch that
 * waited more than a short time. A burst is thus absorbed, while under lasting overload admitted updates stay fast.
 */
final class BatchQueue {
    static final long BURST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(VerifierSession.TIME_LIMIT_MILLIS);
    static final long OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long OVERLOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Decodes a batch on the verifier's event loop and releases it. A time limit of 0 refuses it. */
    @FunctionalInterface
    interface BatchHandler {
        void handleBatch(ByteBuf frames, int timeLimitMillis);
    }

    private record Batch(BatchHandler handler, ByteBuf frames, long arrivalNanos) {}

    private final EventLoop eventLoop;
    private final LongSupplier clock;
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable startTask = this::startDraining;
    private final Runnable drainTask = this::drainSlice;
    private long busySinceNanos;

    BatchQueue(EventLoop eventLoop, LongSupplier clock) {
        this.eventLoop = eventLoop;
        this.clock = clock;
    }

    void addBatch(BatchHandler handler, ByteBuf frames) {
        batches.add(new Batch(handler, frames, clock.getAsLong()));
        scheduleDrain();
    }

    private void scheduleDrain() {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            try {
                // A scheduled task, unlike an executed one, runs only after the loop has polled its sockets.
                eventLoop.schedule(startTask, 0, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException hostIsClosed) {
                for (Batch batch = batches.poll(); batch != null; batch = batches.poll()) {
                    batch.frames().release();
                }
                isScheduled.set(false);
            }
        }
    }

    private void startDraining() {
        busySinceNanos = clock.getAsLong();
        drainSlice();
    }

    private void drainSlice() {
        long sliceStart = clock.getAsLong();
        for (long now = sliceStart; now - sliceStart < SLICE_NANOS; now = clock.getAsLong()) {
            Batch batch = batches.poll();
            if (batch == null) {
                isScheduled.set(false);
                if (!batches.isEmpty()) {
                    scheduleDrain();
                }
                return;
            }
            boolean isOverloaded = now - busySinceNanos > OVERLOAD_INTERVAL_NANOS;
            long maxWaitNanos = isOverloaded ? OVERLOAD_WAIT_NANOS : BURST_WAIT_NANOS;
            long waitNanos = now - batch.arrivalNanos();
            long timeLimitNanos = waitNanos > maxWaitNanos ? 0 : BURST_WAIT_NANOS - waitNanos;
            batch.handler().handleBatch(batch.frames(), (int) TimeUnit.NANOSECONDS.toMillis(timeLimitNanos));
        }
        eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
    }
}
