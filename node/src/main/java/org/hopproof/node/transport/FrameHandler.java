package org.hopproof.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a connection's bytes into {@link Frames}, and coalesces the frames written during one pass of the event
 * loop, or a longer time that the subclass sets, into one write. An idle connection holds no buffer but that
 * for one partial frame. Confined to its event loop.
 */
abstract class FrameHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FrameHandler.class);

    /** The payload of one TLS record. */
    private static final int CHUNK_LENGTH = 16 * 1024;

    private static final int CHUNKS_PER_FLUSH = 4;
    private static final int MAX_FRAME_LENGTH = Frames.HEADER_LENGTH + Frames.MAX_BODY_LENGTH;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 2 << 20);
    private static final FastThreadLocal<byte[]> INPUT = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[CHUNK_LENGTH + MAX_FRAME_LENGTH];
        }
    };

    final Channel channel;
    private final byte[] partialFrame = new byte[MAX_FRAME_LENGTH];
    private final Runnable flushTask = this::flushOutput;
    private int partialLength;
    private @Nullable ByteBuf output;
    private int unflushedChunkCount;
    private boolean isFlushScheduled;

    FrameHandler(Channel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(WATER_MARK);
    }

    /** Handles one frame; an exception closes the connection. {@code bytes} is reused after the call. */
    abstract void handleFrame(int type, byte[] bytes, int offset, int length);

    /** Returns how long a batch that starts with a frame of {@code type} collects more. Called once for each batch. */
    long reserveFlushDelayNanos(int type) {
        return 0;
    }

    /** Writes a frame's header and returns the buffer, to which the caller appends {@code bodyLength} bytes. */
    final ByteBuf startFrame(int type, int bodyLength) {
        ByteBuf buffer = output;
        if (buffer != null && buffer.writableBytes() < Frames.HEADER_LENGTH + bodyLength) {
            output = null;
            channel.write(buffer);
            buffer = null;
            if (++unflushedChunkCount == CHUNKS_PER_FLUSH) {
                unflushedChunkCount = 0;
                channel.flush();
            }
        }
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(CHUNK_LENGTH, CHUNK_LENGTH);
            output = buffer;
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                long delayNanos = reserveFlushDelayNanos(type);
                if (delayNanos > 0) {
                    channel.eventLoop().schedule(flushTask, delayNanos, TimeUnit.NANOSECONDS);
                } else {
                    channel.eventLoop().execute(flushTask);
                }
            }
        }
        return buffer.writeMedium(bodyLength << 8 | type);
    }

    final void sendHello() {
        startFrame(Frames.HELLO, Frames.HELLO_LENGTH).writeInt(Frames.VERSION);
    }

    private void flushOutput() {
        isFlushScheduled = false;
        unflushedChunkCount = 0;
        ByteBuf buffer = output;
        if (buffer != null) {
            output = null;
            channel.writeAndFlush(buffer);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            byte[] bytes = INPUT.get();
            while (input.isReadable() && channel.isOpen()) {
                int chunkLength = Math.min(input.readableBytes(), CHUNK_LENGTH);
                System.arraycopy(partialFrame, 0, bytes, 0, partialLength);
                input.readBytes(bytes, partialLength, chunkLength);
                int end = partialLength + chunkLength;
                int offset = handleFrames(bytes, end);
                partialLength = end - offset;
                System.arraycopy(bytes, offset, partialFrame, 0, partialLength);
            }
        } finally {
            input.release();
        }
    }

    /** Returns the offset after the last complete frame. */
    private int handleFrames(byte[] bytes, int end) {
        int offset = 0;
        while (end - offset >= Frames.HEADER_LENGTH) {
            int length = (bytes[offset] & 0xFF) << 8 | (bytes[offset + 1] & 0xFF);
            if (length > Frames.MAX_BODY_LENGTH) {

                throw new IllegalArgumentException(
                        "frame length " + length + " is over the limit " + Frames.MAX_BODY_LENGTH);
            }
            if (end - offset < Frames.HEADER_LENGTH + length) {
                break;
            }
            handleFrame(bytes[offset + 2], bytes, offset + Frames.HEADER_LENGTH, length);
            offset += Frames.HEADER_LENGTH + length;
        }
        return offset;
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("connection with {} failed: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOGGER.warn("closing the connection with {}", channel.remoteAddress(), cause);
        }
        context.close();
    }
}
