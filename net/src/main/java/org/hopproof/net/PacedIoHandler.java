package org.hopproof.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a minimum interval between an event loop's polls, as interrupt moderation does for a network card. A write
 * and the wake-up that it causes cost more than several questions, so a loop that polls as fast as it can spends most
 * of its time on them. A loop that was idle for the interval, has tasks to run, or has lately been busy for less than
 * a quarter of the time, polls at once. One with little work waits less.
 *
 * <p>The interval can grow with the number of sockets that the last poll found ready, which bounds a relay's packet rate.
 */
final class PacedIoHandler implements IoHandler {
    private static final long MAX_INTERVAL_NANOS = 8_000_000;

    /** A loop that is busy for less than one part in this of the full interval can afford a shorter one. */
    private static final int INTERVAL_PER_WORK = 4;

    /** Pacing starts when a loop's work has exceeded that part of the time by this much, and ends as it falls back. */
    private static final long BURST_NANOS = 2_000_000;

    /** Ready sockets lengthen the interval only until the loop is busy for this share of it. See journal/wide-area.md. */
    private static final double TARGET_UTILIZATION = 0.4;

    private final IoHandler delegate;
    private final long intervalNanos;
    private final AtomicLong nanosPerEvent;
    private final WorkMeter meter = new WorkMeter();
    private long pollStartNanos = System.nanoTime();
    private long pollEndNanos = pollStartNanos;
    private long lastRunNanos = pollStartNanos;
    private long excessWorkNanos;
    private int eventCount;

    PacedIoHandler(IoHandler delegate, long intervalNanos, AtomicLong nanosPerEvent) {
        this.nanosPerEvent = nanosPerEvent;
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        long workNanos = meter.ioNanos + nowNanos - pollEndNanos;
        excessWorkNanos += workNanos - (nowNanos - lastRunNanos) / INTERVAL_PER_WORK;
        excessWorkNanos = Math.max(0, Math.min(2 * BURST_NANOS, excessWorkNanos));
        lastRunNanos = nowNanos;
        // Counted from the start of the last poll, so that a loop with an interval's worth of work never sleeps.
        long delayNanos = pollStartNanos + getIntervalNanos(workNanos) - nowNanos;
        if (delayNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(delayNanos);
        }
        pollStartNanos = System.nanoTime();
        meter.ioNanos = 0;
        meter.context = context;
        eventCount = delegate.run(meter);
        pollEndNanos = System.nanoTime();
        return eventCount;
    }

    private long getIntervalNanos(long workNanos) {
        long eventNanos = Math.min(eventCount * nanosPerEvent.get(), (long) (workNanos / TARGET_UTILIZATION));
        long loadNanos = excessWorkNanos < BURST_NANOS ? 0 : Math.min(intervalNanos, INTERVAL_PER_WORK * workNanos);
        return Math.max(loadNanos, Math.min(MAX_INTERVAL_NANOS, eventNanos));
    }

    /** Passes the event loop's context on, and takes the time that a poll spent on ready sockets. */
    private static final class WorkMeter implements IoHandlerContext {
        @SuppressWarnings("NullAway.Init")
        IoHandlerContext context;

        long ioNanos;

        @Override
        public boolean canBlock() {
            return context.canBlock();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return context.delayNanos(currentTimeNanos);
        }

        @Override
        public long deadlineNanos() {
            return context.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            ioNanos += activeNanos;
        }
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
