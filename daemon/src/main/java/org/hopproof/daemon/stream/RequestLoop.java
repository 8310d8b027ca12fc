package org.hopproof.daemon.stream;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.Frames;

/**
 * Runs the requests of every connection on one verifier loop. Any thread may add a batch; all else is confined to that loop.
 *
 * <p>A pass takes all batches that have arrived. Their requests begin at once for one time slice, and the rest wait in their
 * sessions' queues for the {@link SessionScheduler}. Between two passes the loop reads its sockets, and so finishes the
 * paths whose answers have arrived before it begins more.
 */
final class RequestLoop {
    /** Makes larger batches of lookups and results. journal/pacing.md has the measurements. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** For a loop that also reads the streams, where the longer slice cost a tenth of a first flood its deadline. */
    private static final long SHARED_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** How often refused routes ask for spare capacity. A lookup window holds more than this much work. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    final EventLoop eventLoop;
    final LongSupplier nanoClock;
    final SessionScheduler scheduler;
    final LoadMeter loadMeter;

    /** Scratch space, so that its memory does not grow with the sessions. */
    final Update update = new Update();

    final byte[] frame = new byte[Frames.HEADER_LENGTH + Frames.MAX_REQUEST_BODY_LENGTH];
    final ResultStage resultStage = new ResultStage();
    private final long sliceNanos;
    private final Runnable loadListener;
    private byte[] batchFrames = {};

    private final Queue<Runnable> batches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable passTask = this::runPass;
    private final List<ServerSession.Binding> batchBindings = new ArrayList<>();
    private boolean isRetryScheduled;
    private boolean isInPass;
    private long passStartNanos;

    /** {@code loadListener} runs after each rise of the load. */
    RequestLoop(EventLoop eventLoop, boolean readsStreams, LongSupplier nanoClock, Runnable loadListener) {
        sliceNanos = readsStreams ? SHARED_SLICE_NANOS : SLICE_NANOS;
        this.eventLoop = eventLoop;
        this.nanoClock = nanoClock;
        this.loadListener = loadListener;
        scheduler = new SessionScheduler(nanoClock);
        loadMeter = new LoadMeter(nanoClock.getAsLong());
    }

    /** A batch that throws does not keep the later ones from running. */
    void addBatch(Runnable batch) {
        batches.add(batch);
        schedulePass(false);
    }

    byte[] getBatchArray(int length) {
        if (batchFrames.length < length) {
            batchFrames = new byte[length];
        }
        return batchFrames;
    }

    /** Returns whether the requests of the next batch may begin without waiting. */
    boolean hasTimeLeft() {
        return !scheduler.hasWaitingRequests() && nanoClock.getAsLong() - passStartNanos < sliceNanos;
    }

    /** A result during a pass has needed no question. */
    boolean isInPass() {
        return isInPass;
    }

    long getPassStartNanos() {
        return passStartNanos;
    }

    /** Has the batch of {@code binding} ended by {@link #endBatches}, at the latest at the end of the pass. */
    void addBinding(ServerSession.Binding binding) {
        batchBindings.add(binding);
    }

    void endBatches() {
        while (!batchBindings.isEmpty()) {
            batchBindings.remove(batchBindings.size() - 1).endBatch();
        }
    }

    private void schedulePass(boolean pollsFirst) {
        if (isScheduled.get() || !isScheduled.compareAndSet(false, true)) {
            return;
        }
        boolean isAccepted = false;
        try {
            if (pollsFirst) {
                // A scheduled task, unlike an executed one, runs only after the loop has polled its sockets.
                eventLoop.schedule(passTask, 0, TimeUnit.NANOSECONDS);
            } else {
                eventLoop.execute(passTask);
            }
            isAccepted = true;
        } catch (RejectedExecutionException hostIsClosed) {
            batches.clear();
        } finally {
            if (!isAccepted) {
                isScheduled.set(false);
            }
        }
    }

    private void runPass() {
        boolean hasMoreWork = true;
        isInPass = true;
        passStartNanos = nanoClock.getAsLong();
        try {
            boolean isBacklogged = scheduler.hasWaitingRequests();
            // Bounded, because other threads keep adding batches.
            for (int count = batches.size(); count > 0; count--) {
                batches.remove().run();
            }
            hasMoreWork = scheduler.runTurns((isBacklogged ? nanoClock.getAsLong() : passStartNanos) + sliceNanos);
            endBatches();
            if (loadMeter.updateLoad(passStartNanos)) {
                loadListener.run();
            }
        } finally {
            isInPass = false;
            isScheduled.set(false);
            if (hasMoreWork || !batches.isEmpty()) {
                schedulePass(true);
            } else if (scheduler.hasRefusedRoutes()) {
                scheduleRetry();
            }
        }
    }

    private void scheduleRetry() {
        if (!isRetryScheduled && !eventLoop.isShuttingDown()) {
            isRetryScheduled = true;
            eventLoop.schedule(
                    () -> {
                        isRetryScheduled = false;
                        schedulePass(false);
                    },
                    RETRY_INTERVAL_NANOS,
                    TimeUnit.NANOSECONDS);
        }
    }
}
