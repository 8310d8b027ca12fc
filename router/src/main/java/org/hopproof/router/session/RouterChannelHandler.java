package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The socket's side of a {@link RouterConnection}. It reads as much as the {@link RouterLoop} grants, passes that to the
 * connection in the loop's buffer, and keeps only an incomplete message. Runs on that loop.
 */
final class RouterChannelHandler extends ChannelInboundHandlerAdapter {
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(1 << 17, 1 << 18);

    /** Too little to count as a backlog. */
    private static final int BRIDGED_READ_BYTES = RouterLoop.SMALL_READ_BYTES / 2;

    private final RouterConnection connection;
    private final RouterLoop loop;
    private @Nullable Channel channel;

    /** The start of a message. Its header, if that is whole, has been checked. */
    private byte[] remainder = ByteArrays.EMPTY_ARRAY;

    private int remainderLength;

    /** The size of the next read if that is a turn, and otherwise 0. */
    private int turnBytes;

    private boolean awaitsTurn;
    private boolean isWindowOpen = true;
    private boolean isMoving;

    /** Whether a {@link SocketLoopBridge} calls this handler. Set before the other loop gets the socket. */
    private boolean isBridged;

    private int readTimeoutSeconds;
    private int writeTimeoutSeconds;

    RouterChannelHandler(RouterConnection connection, RouterLoop loop) {
        this.connection = connection;
        this.loop = loop;
    }

    /** Makes one read for each poll, of the size that the loop grants at that time. */
    private final class FairReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return isBridged ? BRIDGED_READ_BYTES : turnBytes == 0 ? loop.getReadSize() : turnBytes;
                }
            };
        }
    }

    Channel getChannel() {
        return Objects.requireNonNull(channel, "the handler is not in a pipeline");
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config().setRecvByteBufAllocator(new FairReadAllocator());
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        connection.startSession(channel.localAddress());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object received) {
        ByteBuf bytes = (ByteBuf) received;
        try {
            if (!connection.isClosed()) {
                if (bytes.readableBytes() >= RouterLoop.SMALL_READ_BYTES && !awaitsTurn) {
                    awaitsTurn = true;
                    if (!loop.addBacklog(this)) {
                        updateAutoRead();
                    }
                }
                turnBytes = 0;
                readInput(bytes);
                if (isBridged) {
                    updateAutoRead();
                }
            }
        } finally {
            bytes.release();
        }
    }

    private void readInput(ByteBuf bytes) {
        int length = remainderLength + bytes.readableBytes();
        if (remainderLength >= connection.headerLength && length < connection.getMessageLength(remainder, 0)) {
            setRemainder(ByteArrays.grow(remainder, length, remainderLength));
            bytes.readBytes(remainder, remainderLength, bytes.readableBytes());
            remainderLength = length;
            return;
        }
        byte[] input = loop.getInputBuffer(length);
        System.arraycopy(remainder, 0, input, 0, remainderLength);
        bytes.readBytes(input, remainderLength, bytes.readableBytes());
        int appliedLength = connection.applyInput(input, length);
        remainderLength = length - appliedLength;
        setRemainder(ByteArrays.copy(input, appliedLength, remainderLength));
    }

    private void setRemainder(byte[] newRemainder) {
        connection.addMemoryUsage(newRemainder.length - remainder.length);
        remainder = newRemainder;
    }

    void startTurn(int byteCount) {
        turnBytes = byteCount;
        awaitsTurn = false;
        updateAutoRead();
    }

    void setWindowOpen(boolean isOpen) {
        if (isOpen != isWindowOpen) {
            isWindowOpen = isOpen;
            updateAutoRead();
        }
    }

    private void updateAutoRead() {
        if (getChannel().isOpen() && !isMoving) {
            getChannel().config().setAutoRead(isWindowOpen && !awaitsTurn);
        }
    }

    boolean isWritable() {
        return !isMoving && getChannel().isWritable();
    }

    /** The idle timeouts start again on the other loop. */
    @SuppressWarnings("ReferenceEquality")
    void moveSocket() {
        if (loop.socketLoop == loop.eventLoop) {
            return;
        }
        Channel moved = getChannel();
        isMoving = true;
        moved.config().setAutoRead(false);
        moved.deregister().addListener(deregistered -> {
            if (moved.isOpen()) {
                moved.pipeline().remove(IdleStateHandler.class);
                moved.pipeline().replace(this, null, new SocketLoopBridge(this, loop.eventLoop));
                isBridged = true;
                loop.socketLoop
                        .register(moved)
                        .addListener(registered -> connection.executeInSession(this::finishMove));
            } else {
                connection.endSession("the connection ended", Unpooled.EMPTY_BUFFER);
            }
        });
    }

    private void finishMove() {
        if (!getChannel().isRegistered()) {
            connection.endSession("the connection ended", Unpooled.EMPTY_BUFFER);
            return;
        }
        isMoving = false;
        setIdleTimeouts(readTimeoutSeconds, writeTimeoutSeconds);
        updateAutoRead();
        connection.scheduleBurstEnd();
    }

    void setIdleTimeouts(int readSeconds, int writeSeconds) {
        readTimeoutSeconds = readSeconds;
        writeTimeoutSeconds = writeSeconds;
        if (getChannel().pipeline().get(IdleStateHandler.class) != null) {
            getChannel().pipeline().remove(IdleStateHandler.class);
        }
        if (getChannel().isActive()) {
            getChannel().pipeline().addFirst(new IdleStateHandler(readSeconds, writeSeconds, 0));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle && !connection.isClosed()) {
            connection.onIdle(idle.state());
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.scheduleBurstEnd();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.endSession("the connection ended", Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof IOException) {
            connection.endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
        } else {
            connection.handleFailure(failure);
        }
    }
}
