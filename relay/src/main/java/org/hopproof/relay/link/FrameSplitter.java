package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a link's plaintext into {@link Frames}, which are slices of the buffers that TLS has filled. Only a frame that spans
 * two of them is copied; Netty's decoders would copy all of the second. Confined to the channel's event loop.
 */
public final class FrameSplitter extends ChannelInboundHandlerAdapter {
    private @Nullable ByteBuf partialFrame;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            while (input.isReadable() && context.channel().isOpen()) {
                ByteBuf frame = readFrame(context, input);
                if (frame != null) {
                    context.fireChannelRead(frame);
                }
            }
        } finally {
            input.release();
        }
    }

    /** Returns null if {@code input} ends before the frame does. */
    private @Nullable ByteBuf readFrame(ChannelHandlerContext context, ByteBuf input) {
        ByteBuf partial = partialFrame;
        if (partial == null) {
            int length = getRequiredLength(input);
            if (length <= input.readableBytes()) {
                return input.readRetainedSlice(length);
            }
            partial = context.alloc().ioBuffer(length);
            partialFrame = partial;
        }
        int missingCount = getRequiredLength(partial) - partial.readableBytes();
        partial.writeBytes(input, Math.min(missingCount, input.readableBytes()));
        if (partial.readableBytes() < getRequiredLength(partial)) {
            return null;
        }
        partialFrame = null;
        return partial;
    }

    /** Returns the length of the frame at the reader index, or that of its length field while that is incomplete. */
    private static int getRequiredLength(ByteBuf bytes) {
        int length =
                Short.BYTES + (bytes.readableBytes() < Short.BYTES ? 0 : bytes.getUnsignedShort(bytes.readerIndex()));
        if (length > Frames.MAX_LENGTH) {
            throw new TooLongFrameException("frame length " + length + " exceeds " + Frames.MAX_LENGTH);
        }
        return length;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (partialFrame != null) {
            partialFrame.release();
            partialFrame = null;
        }
    }
}
