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
 * of its time on them. A loop that was idle for the interval, or has tasks to run, polls at once.
 *
 * <p>The interval can grow with the number of sockets that the last poll found ready, which bounds a relay's packet rate.
 */
final class PacedIoHandler implements IoHandler {
    private static final long MAX_INTERVAL_NANOS = 8_000_000;

    private final IoHandler delegate;
    private final long intervalNanos;
    private final AtomicLong nanosPerEvent;
    private long nextPollNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, long intervalNanos, AtomicLong nanosPerEvent) {
        this.nanosPerEvent = nanosPerEvent;
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (nextPollNanos - nowNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(nextPollNanos - nowNanos);
        }
        // Counted from the start of the poll, so that a loop with an interval's worth of work never sleeps.
        long startNanos = System.nanoTime();
        int eventCount = delegate.run(context);
        nextPollNanos =
                startNanos + Math.max(intervalNanos, Math.min(MAX_INTERVAL_NANOS, eventCount * nanosPerEvent.get()));
        return eventCount;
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
