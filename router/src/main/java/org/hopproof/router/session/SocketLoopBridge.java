package org.hopproof.router.session;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;

/**
 * Takes the position of a {@link RouterChannelHandler} whose socket has moved to another loop, and passes it each event on the
 * routers' loop. One read is under way at a time.
 */
final class SocketLoopBridge extends ChannelInboundHandlerAdapter {
    private final RouterChannelHandler target;
    private final EventLoop targetLoop;

    SocketLoopBridge(RouterChannelHandler target, EventLoop targetLoop) {
        this.target = target;
        this.targetLoop = targetLoop;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object received) {
        context.channel().config().setAutoRead(false);
        passEvent(context, () -> target.channelRead(context, received));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        passEvent(context, () -> target.userEventTriggered(context, event));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        passEvent(context, () -> target.channelWritabilityChanged(context));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        passEvent(context, () -> target.channelInactive(context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        passEvent(context, () -> target.exceptionCaught(context, failure));
    }

    private void passEvent(ChannelHandlerContext context, Runnable event) {
        RouterContext.executeTask(targetLoop, () -> {
            try {
                event.run();
            } catch (RuntimeException | Error e) {
                target.exceptionCaught(context, e);
            }
        });
    }
}
