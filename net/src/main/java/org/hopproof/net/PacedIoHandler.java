package org.hopproof.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a {@link PollInterval} between an event loop's polls, as interrupt moderation does for a network card. A write and the
 * wake-up that it causes cost as much as dozens of questions. A loop that has tasks to run never pauses.
 */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final PollInterval interval = new PollInterval();
    private final WorkMeter meter = new WorkMeter();
    private long pollStartNanos = System.nanoTime();
    private long pollEndNanos = pollStartNanos;
    private long lastRunNanos = pollStartNanos;

    PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        interval.recordPass(meter.ioNanos + nowNanos - pollEndNanos, nowNanos - lastRunNanos);
        lastRunNanos = nowNanos;
        // Counted from the start of the last poll, so that a loop with an interval's worth of work never sleeps.
        long delayNanos = pollStartNanos + interval.getNanos() - nowNanos;
        if (delayNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(delayNanos);
        }
        pollStartNanos = System.nanoTime();
        meter.ioNanos = 0;
        meter.context = context;
        int eventCount = delegate.run(meter);
        pollEndNanos = System.nanoTime();
        return eventCount;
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
