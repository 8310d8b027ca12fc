package org.hopproof.lab.cluster;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.PendingWriteQueue;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.cluster.Faults.Condition;
import org.jspecify.annotations.Nullable;

/**
 * Queues the bytes of one outbound connection, in both directions, as a partitioned or slow network does. Bytes
 * are delivered in order once the condition allows, and are discarded only when the connection closes. The handler is
 * in the pipeline only while a condition applies or bytes are queued. Confined to the channel's event loop.
 */
final class FaultHandler extends ChannelDuplexHandler {
    private record QueuedRead(Object message, long arrivalNanos) {}

    private record PendingConnect(
            SocketAddress remote, @Nullable SocketAddress local, ChannelPromise promise, long startNanos) {}

    private final ArrayDeque<QueuedRead> reads = new ArrayDeque<>();
    private final ArrayDeque<Long> writeNanos = new ArrayDeque<>();

    /** Counts towards the channel's writability, so that senders see backpressure. */
    @SuppressWarnings("NullAway.Init")
    private PendingWriteQueue writes;

    private Condition outbound = Condition.CLEAR;
    private Condition inbound = Condition.CLEAR;
    private @Nullable PendingConnect pendingConnect;
    private @Nullable Future<?> timer;

    private FaultHandler() {}

    /** Sets the conditions of the connection. Must be called on its event loop. */
    static void applyConditions(ChannelPipeline pipeline, Condition outbound, Condition inbound) {
        FaultHandler handler = pipeline.get(FaultHandler.class);
        if (handler == null) {
            if (!pipeline.channel().isOpen() || (outbound.equals(Condition.CLEAR) && inbound.equals(Condition.CLEAR))) {
                return;
            }
            handler = new FaultHandler();
            pipeline.addFirst(handler);
        }
        handler.outbound = outbound;
        handler.inbound = inbound;
        handler.scheduleRelease(pipeline.context(handler));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        writes = new PendingWriteQueue(context);
    }

    @Override
    public void connect(
            ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        pendingConnect = new PendingConnect(remote, local, promise, System.nanoTime());
        Runnable expire = () -> {
            if (pendingConnect != null) {
                promise.tryFailure(new ConnectTimeoutException("connection timed out: " + remote));
            }
        };
        context.executor()
                .schedule(expire, context.channel().config().getConnectTimeoutMillis(), TimeUnit.MILLISECONDS);
        scheduleRelease(context);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!context.channel().isOpen()) {
            context.write(message, promise);
            return;
        }
        writeNanos.add(System.nanoTime());
        writes.add(message, promise);
        if (writeNanos.size() == 1) {
            scheduleRelease(context);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        reads.add(new QueuedRead(message, System.nanoTime()));
        if (reads.size() == 1) {
            scheduleRelease(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        while (!inbound.blocked() && !reads.isEmpty()) {
            context.fireChannelRead(reads.remove().message);
        }
        context.fireChannelInactive();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!reads.isEmpty()) {
            ReferenceCountUtil.release(reads.remove().message);
        }
        writeNanos.clear();
        if (!writes.isEmpty()) {
            writes.removeAndFailAll(new ClosedChannelException());
        }
        if (pendingConnect != null) {
            pendingConnect.promise.tryFailure(new ClosedChannelException());
        }
    }

    private void scheduleRelease(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
        }
        long waitNanos = isIdle() ? 0 : Math.min(getConnectWait(), Math.min(getWriteWait(), getReadWait()));
        if (waitNanos != Long.MAX_VALUE && !context.isRemoved()) {
            timer = context.executor().schedule(() -> releaseDueEvents(context), waitNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void releaseDueEvents(ChannelHandlerContext context) {
        PendingConnect due = pendingConnect;
        if (due != null && getConnectWait() <= 0) {
            pendingConnect = null;
            context.connect(due.remote, due.local, due.promise);
        }
        if (getWriteWait() <= 0) {
            while (getWriteWait() <= 0) {
                writeNanos.remove();
                writes.removeAndWrite();
            }
            context.flush();
        }
        if (getReadWait() <= 0) {
            while (getReadWait() <= 0) {
                context.fireChannelRead(reads.remove().message);
            }
            context.fireChannelReadComplete();
        }
        if (!isIdle()) {
            scheduleRelease(context);
        } else if (!context.isRemoved()) {
            context.pipeline().remove(this);
        }
    }

    private boolean isIdle() {
        return outbound.equals(Condition.CLEAR)
                && inbound.equals(Condition.CLEAR)
                && pendingConnect == null
                && writeNanos.isEmpty()
                && reads.isEmpty();
    }

    /** A TCP handshake needs both directions and takes one round trip. */
    private long getConnectWait() {
        Condition roundTrip =
                new Condition(outbound.blocked() || inbound.blocked(), outbound.delayMillis() + inbound.delayMillis());
        return pendingConnect == null ? Long.MAX_VALUE : getWaitNanos(roundTrip, pendingConnect.startNanos);
    }

    private long getWriteWait() {
        return writeNanos.isEmpty() ? Long.MAX_VALUE : getWaitNanos(outbound, writeNanos.element());
    }

    private long getReadWait() {
        return reads.isEmpty() ? Long.MAX_VALUE : getWaitNanos(inbound, reads.element().arrivalNanos);
    }

    private static long getWaitNanos(Condition condition, long startNanos) {
        return condition.blocked()
                ? Long.MAX_VALUE
                : startNanos + TimeUnit.MILLISECONDS.toNanos(condition.delayMillis()) - System.nanoTime();
    }
}
