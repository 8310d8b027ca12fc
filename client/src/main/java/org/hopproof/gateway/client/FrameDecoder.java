package org.hopproof.gateway.client;

import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;

/**
 * Splits a connection's bytes into frames. They are parsed in one array for each thread, which stays in its core's cache.
 * A connection keeps only a frame that is incomplete. After an exception, all further input is dropped.
 */
public abstract class FrameDecoder extends ChannelInboundHandlerAdapter {
    /** The length of a full TLS record. */
    private static final int CHUNK_LENGTH = 16 * 1024;

    private static final int MIN_PARTIAL_CAPACITY = 512;

    private static final FastThreadLocal<byte[]> CHUNK = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[CHUNK_LENGTH];
        }
    };

    private final int maxBodyLength;
    private byte[] partialFrame = new byte[MIN_PARTIAL_CAPACITY];
    private int partialLength;
    private boolean hasFailed;

    protected FrameDecoder(int maxBodyLength) {
        this.maxBodyLength = maxBodyLength;
    }

    /** Handles the body from {@code start} to {@code end}. The rest of {@code bytes} may be another connection's. */
    protected abstract void handleFrame(int type, byte[] bytes, int start, int end);

    /** Follows one or more consecutive frames in {@code bytes}, which may be overwritten afterwards. */
    protected void endFrames(byte[] bytes) {}

    /** Returns the bytes that this connection has allocated for an incomplete frame. */
    protected final int getPartialCapacity() {
        return partialLength == 0 ? 0 : partialFrame.length;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            byte[] chunk = CHUNK.get();
            while (!hasFailed && input.isReadable()) {
                int length = Math.min(CHUNK_LENGTH, input.readableBytes());
                input.readBytes(chunk, 0, length);
                decodeChunk(chunk, length);
            }
        } catch (RuntimeException | Error e) {
            hasFailed = true;
            throw e;
        } finally {
            input.release();
        }
    }

    private void decodeChunk(byte[] chunk, int length) {
        int start = partialLength == 0 ? 0 : continuePartialFrame(chunk, length);
        while (length - start >= Frames.HEADER_LENGTH) {
            int header = (int) INT.get(chunk, start);
            int end = start + getFrameLength(header);
            if (end > length) {
                break;
            }
            handleFrame(Frames.getType(header), chunk, start + Frames.HEADER_LENGTH, end);
            start = end;
        }
        endFrames(chunk);
        appendPartial(chunk, start, length - start);
    }

    /** Returns the number of bytes of {@code chunk} that belong to the incomplete frame. */
    private int continuePartialFrame(byte[] chunk, int length) {
        int headerCount = Math.min(length, Math.max(0, Frames.HEADER_LENGTH - partialLength));
        appendPartial(chunk, 0, headerCount);
        if (partialLength < Frames.HEADER_LENGTH) {
            return length;
        }
        int header = (int) INT.get(partialFrame, 0);
        int frameLength = getFrameLength(header);
        int bodyCount = Math.min(length - headerCount, frameLength - partialLength);
        appendPartial(chunk, headerCount, bodyCount);
        if (partialLength == frameLength) {
            partialLength = 0;
            handleFrame(Frames.getType(header), partialFrame, Frames.HEADER_LENGTH, frameLength);
            endFrames(partialFrame);
            if (partialFrame.length > MIN_PARTIAL_CAPACITY) {
                partialFrame = new byte[MIN_PARTIAL_CAPACITY];
            }
        }
        return headerCount + bodyCount;
    }

    private void appendPartial(byte[] chunk, int start, int count) {
        if (partialLength + count > partialFrame.length) {
            partialFrame = Arrays.copyOf(
                    partialFrame, Math.min(Frames.HEADER_LENGTH + maxBodyLength, 2 * (partialLength + count)));
        }
        System.arraycopy(chunk, start, partialFrame, partialLength, count);
        partialLength += count;
    }

    private int getFrameLength(int header) {
        int bodyLength = Frames.getBodyLength(header);
        if (bodyLength > maxBodyLength) {
            throw new CorruptedFrameException("frame length " + bodyLength + " exceeds " + maxBodyLength);
        }
        return Frames.HEADER_LENGTH + bodyLength;
    }
}
