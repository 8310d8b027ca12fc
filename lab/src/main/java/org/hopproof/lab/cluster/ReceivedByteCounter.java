package org.hopproof.lab.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.LongAdder;

/** Adds the bytes that one TCP connection receives to a total. As the pipeline's first handler it includes those of TLS. */
public final class ReceivedByteCounter extends ChannelInboundHandlerAdapter {
    private final LongAdder byteCount;

    public ReceivedByteCounter(LongAdder byteCount) {
        this.byteCount = byteCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf bytes) {
            byteCount.add(bytes.readableBytes());
        }
        context.fireChannelRead(message);
    }
}
