package org.hopproof.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.util.List;
import org.hopproof.core.BadInputException;

/**
 * The framing of both directions: payload length (4 bytes), protocol version (1), request id (4), method or response
 * code (1), payload. Confined to the channel's event loop.
 */
abstract class FrameHandler extends ByteToMessageDecoder {
    static final int MAX_PAYLOAD_LENGTH = 512 << 20;
    static final int VERSION = 2;
    private static final int HEADER_LENGTH = 10;
    private static final int CHUNK_LENGTH = 64 << 10;

    final Channel channel;

    /** While set, input is buffered and not decoded. */
    boolean isPaused;

    FrameHandler(Channel channel) {
        this.channel = channel;
    }

    final void install(SslHandler tls) {
        channel.pipeline().addLast(tls, new ChunkedWriteHandler(), this);
    }

    abstract int getMaxPayloadLength();

    /** {@code body} holds the code and the payload, and is valid only during the call. */
    abstract void handleFrame(int requestId, ByteBuf body);

    abstract void handlePartialFrame();

    /** Must end the connection. */
    abstract void handleOtherVersion(int version, int requestId);

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!channel.isActive()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (isPaused || input.readableBytes() < HEADER_LENGTH) {
            return;
        }
        int length = input.getInt(input.readerIndex());
        int version = input.getByte(input.readerIndex() + Integer.BYTES);
        if (version != VERSION) {
            handleOtherVersion(version, input.getInt(input.readerIndex() + Integer.BYTES + 1));
            return;
        }
        if (length < 0 || length > getMaxPayloadLength()) {
            throw new BadInputException("payload length " + length + " exceeds " + getMaxPayloadLength());
        }
        if (input.readableBytes() < HEADER_LENGTH + length) {
            handlePartialFrame();
            return;
        }
        handleFrame(input.skipBytes(Integer.BYTES + 1).readInt(), input.readSlice(1 + length));
    }

    /**
     * Writes a frame from a heap buffer. A large one is encrypted only as fast as the socket drains, so a snapshot that
     * many hosts fetch at once is in memory once.
     */
    final ChannelFuture writeFrame(int requestId, Enum<?> code, ByteBuf payload) {
        return writeFrame(VERSION, requestId, code, payload);
    }

    final ChannelFuture writeFrame(int version, int requestId, Enum<?> code, ByteBuf payload) {
        ByteBuf header = Unpooled.buffer(HEADER_LENGTH)
                .writeInt(payload.readableBytes())
                .writeByte(version)
                .writeInt(requestId)
                .writeByte(code.ordinal());
        ByteBuf frame = Unpooled.wrappedBuffer(header, payload);
        return channel.writeAndFlush(
                frame.readableBytes() <= CHUNK_LENGTH
                        ? frame
                        : new ChunkedStream(new ByteBufInputStream(frame, true), CHUNK_LENGTH));
    }
}
