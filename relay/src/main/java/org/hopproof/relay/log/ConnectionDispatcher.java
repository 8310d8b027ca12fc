package org.hopproof.relay.log;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/** Tells a log client's connection from a link by its TLS server name, and then leaves the pipeline. */
public final class ConnectionDispatcher extends AbstractSniHandler<Boolean> {
    private static final int MAX_CLIENT_HELLO_LENGTH = 16 << 10;

    private final @Nullable LogServer logServer;
    private final Runnable linkInitializer;
    private final Runnable handoverListener;

    /** Bytes that arrive during the handover start another lookup. */
    private boolean isDispatched;

    /** {@code handoverListener} runs when the connection becomes that of {@code logServer}. */
    public ConnectionDispatcher(@Nullable LogServer logServer, Runnable linkInitializer, Runnable handoverListener) {
        super(MAX_CLIENT_HELLO_LENGTH, Timing.TASK_TIMEOUT_MILLIS);
        this.logServer = logServer;
        this.linkInitializer = linkInitializer;
        this.handoverListener = handoverListener;
    }

    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String serverName) {
        return context.executor().newSucceededFuture(RelayMethod.SERVER_NAME.equals(serverName));
    }

    @Override
    protected void onLookupComplete(ChannelHandlerContext context, @Nullable String serverName, Future<Boolean> isLog) {
        if (isDispatched) {
            return;
        }
        isDispatched = true;
        Channel channel = context.channel();
        if (!isLog.getNow()) {
            linkInitializer.run();
            context.pipeline().remove(this);
        } else if (logServer == null) {
            channel.close();
        } else {
            handoverListener.run();
            // The removal passes the buffered ClientHello on.
            logServer.adoptConnection(channel, () -> context.pipeline().remove(this));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
