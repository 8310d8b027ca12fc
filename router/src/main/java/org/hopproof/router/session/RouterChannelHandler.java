package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The socket's side of a {@link RouterConnection}. It makes a {@link MessageBatch} of each read, starts its decoding, and
 * passes the batches and the channel's events to the connection in order. It stops reading while too many batches are
 * in use, so that TCP slows a fast router.
 *
 * <p>Its state belongs to the {@link RouterContext#socketLoop}. The connection may call it from its own loop.
 */
final class RouterChannelHandler extends ChannelInboundHandlerAdapter {
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(1 << 19, 1 << 20);

    private final RouterConnection connection;
    private final RouterContext routerContext;
    private final int readSize;

    /** Weak, so that an idle connection holds no buffers. */
    private final ArrayDeque<WeakReference<MessageBatch>> spareBatches = new ArrayDeque<>();

    /** Takes the next read. It has no whole message. */
    private @Nullable MessageBatch openBatch;

    private @Nullable Channel channel;
    private int usedBatchCount;

    RouterChannelHandler(RouterConnection connection, RouterContext routerContext, int readSize) {
        this.connection = connection;
        this.routerContext = routerContext;
        this.readSize = readSize;
    }

    Channel getChannel() {
        return Objects.requireNonNull(channel, "the handler is not in a pipeline");
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(readSize).maxMessagesPerRead(1));
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        SocketAddress localAddress = channel.localAddress();
        connection.executeInSession(() -> connection.startSession(localAddress));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object received) {
        ByteBuf bytes = (ByteBuf) received;
        MessageBatch batch = openBatch == null ? connection.createBatch() : openBatch;
        openBatch = batch;
        boolean hadHeader = batch.getLength() >= connection.headerLength;
        try {
            batch.appendBytes(bytes, connection.headerLength);
        } finally {
            bytes.release();
        }
        // A header is checked without waiting for the rest of its message.
        if (batch.getMessageCount() > 0 || (!hadHeader && batch.getLength() >= connection.headerLength)) {
            openBatch = takeSpareBatch();
            openBatch.continueFrom(batch);
            usedBatchCount++;
            connection.executeInSession(() -> connection.enqueueBatch(batch));
            connection.runCodecTask(batch.getLength(), batch::decodeMessages, () -> connection.onBatchDecoded(batch));
        }
        updateAutoRead();
    }

    private MessageBatch takeSpareBatch() {
        while (!spareBatches.isEmpty()) {
            MessageBatch batch = spareBatches.pop().get();
            if (batch != null) {
                return batch;
            }
        }
        return connection.createBatch();
    }

    void recycleBatch(MessageBatch batch) {
        RouterContext.executeTask(routerContext.socketLoop(), () -> {
            usedBatchCount--;
            spareBatches.push(new WeakReference<>(batch));
            updateAutoRead();
        });
    }

    /** A longer incomplete message has a malformed header, which ends the session once its batch is applied. */
    private void updateAutoRead() {
        getChannel()
                .config()
                .setAutoRead(usedBatchCount < RouterConnection.MAX_BATCH_COUNT
                        && Objects.requireNonNull(openBatch).getLength() < connection.maxMessageLength);
    }

    void setIdleTimeouts(int readSeconds, int writeSeconds) {
        RouterContext.executeTask(routerContext.socketLoop(), () -> {
            if (getChannel().pipeline().get(IdleStateHandler.class) != null) {
                getChannel().pipeline().remove(IdleStateHandler.class);
            }
            if (getChannel().isActive()) {
                getChannel().pipeline().addFirst(new IdleStateHandler(readSeconds, writeSeconds, 0));
            }
        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            connection.executeInSession(() -> connection.onIdle(idle.state()));
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.executeInSession(connection::scheduleBurstEnd);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.executeInSession(() -> connection.endInput("the connection ended"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        connection.executeInSession(() -> {
            if (failure instanceof IOException) {
                connection.endInput(String.valueOf(failure.getMessage()));
            } else {
                connection.handleFailure(failure);
            }
        });
        context.close();
    }
}
