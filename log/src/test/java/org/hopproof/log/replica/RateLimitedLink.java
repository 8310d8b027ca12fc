package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One direction between two replicas. Its connections share the rate equally, in packets. Thread-safe. */
final class RateLimitedLink {
    static final long UNLIMITED = 0;
    private static final int PACKET_LENGTH = 4096;

    private final LongSupplier bytesPerSecond;
    private long idleNanos = System.nanoTime();

    RateLimitedLink(LongSupplier bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the time until a packet that is queued now has passed. */
    private synchronized long reservePacket(int length) {
        long rate = bytesPerSecond.getAsLong();
        long nowNanos = System.nanoTime();
        idleNanos =
                rate == UNLIMITED ? nowNanos : Math.max(idleNanos, nowNanos) + TimeUnit.SECONDS.toNanos(length) / rate;
        return idleNanos - nowNanos;
    }

    /** Returns the first handler of a connection that writes to this link and reads from {@code reverse}. */
    ChannelHandler createHandler(RateLimitedLink reverse) {
        PacketQueue outbound = new PacketQueue();
        PacketQueue inbound = reverse.new PacketQueue();
        return new ChannelDuplexHandler() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                if (outbound.isBypassed()) {
                    context.write(message, promise);
                } else {
                    outbound.addBytes(context, (ByteBuf) message, context::writeAndFlush);
                    promise.trySuccess();
                }
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (inbound.isBypassed()) {
                    context.fireChannelRead(message);
                } else {
                    inbound.addBytes(
                            context,
                            (ByteBuf) message,
                            packet -> context.fireChannelRead(packet).fireChannelReadComplete());
                }
            }
        };
    }

    /** Confined to its connection's event loop. */
    private final class PacketQueue {
        private final Queue<ByteBuf> packets = new ArrayDeque<>();

        boolean isBypassed() {
            return packets.isEmpty() && bytesPerSecond.getAsLong() == UNLIMITED;
        }

        void addBytes(ChannelHandlerContext context, ByteBuf bytes, Consumer<ByteBuf> receiver) {
            boolean wasEmpty = packets.isEmpty();
            while (bytes.isReadable()) {
                byte[] packet = new byte[Math.min(PACKET_LENGTH, bytes.readableBytes())];
                bytes.readBytes(packet);
                packets.add(Unpooled.wrappedBuffer(packet));
            }
            bytes.release();
            if (wasEmpty) {
                schedulePacket(context, receiver);
            }
        }

        private void schedulePacket(ChannelHandlerContext context, Consumer<ByteBuf> receiver) {
            if (!packets.isEmpty() && context.channel().isOpen()) {
                context.executor()
                        .schedule(
                                () -> {
                                    receiver.accept(packets.element());
                                    packets.remove();
                                    schedulePacket(context, receiver);
                                },
                                reservePacket(packets.element().readableBytes()),
                                TimeUnit.NANOSECONDS);
            }
        }
    }
}
