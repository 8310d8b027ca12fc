package org.hopproof.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Closes an accepted connection at once while too many others wait for their event loop. Behind a long queue, each client would time
 * out before its handshake ends, and the server would spend all its time on those. It does the same at a limit on open connections, so that the
 * server keeps descriptors for its files. It belongs to a server channel whose event loop does nothing else.
 */
final class AcceptLimit extends ChannelInboundHandlerAdapter {
    private final int maxWaitingCount;
    private final long maxOpenCount;
    private final AtomicInteger openCount = new AtomicInteger();
    private final AtomicInteger waitingCount = new AtomicInteger();

    AcceptLimit(int maxWaitingCount, long maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
        this.maxWaitingCount = maxWaitingCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (waitingCount.get() >= maxWaitingCount || openCount.get() >= maxOpenCount) {
            // It has no event loop yet. Netty's own acceptor closes such a channel in the same way.
            ((Channel) accepted).unsafe().closeForcibly();
        } else {
            waitingCount.incrementAndGet();
            openCount.incrementAndGet();
            context.fireChannelRead(accepted);
        }
    }

    /** Follows the registration of an accepted connection. Thread-safe. */
    void recordRegistration(Channel channel) {
        channel.closeFuture().addListener(closed -> openCount.decrementAndGet());
        waitingCount.decrementAndGet();
    }
}
