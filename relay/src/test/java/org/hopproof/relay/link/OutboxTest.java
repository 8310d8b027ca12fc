package org.hopproof.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int BUDGET_BYTES = 4 << 20;
    private static final int FRAME_LENGTH = 4_096;

    private final QueueBudget budget = new QueueBudget(BUDGET_BYTES);

    /** A connection whose writes complete only when the test says so. */
    private final class Connection extends ChannelOutboundHandlerAdapter {
        final Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
        final EmbeddedChannel channel = new EmbeddedChannel(this);
        final Outbox outbox = new Outbox(channel, budget);
        long writtenBytes;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            writtenBytes += ((ByteBuf) message).readableBytes();
            ((ByteBuf) message).release();
            pendingWrites.add(promise);
        }

        void sendFrames(int frameCount) {
            for (int index = 0; index < frameCount; index++) {
                outbox.sendFrame(channel.eventLoop(), 0, Unpooled.wrappedBuffer(new byte[FRAME_LENGTH]));
            }
            channel.runPendingTasks();
        }

        void completeWrites() {
            while (!pendingWrites.isEmpty()) {
                pendingWrites.remove().setSuccess();
            }
        }
    }

    @Test
    void stalledConnectionsShareOneBudgetAndSpareAnIdleOne() {
        List<Connection> stalled = Stream.generate(Connection::new).limit(100).toList();
        stalled.forEach(connection -> connection.sendFrames(64));

        long writtenBytes = stalled.stream()
                .mapToLong(connection -> connection.writtenBytes)
                .sum();
        assertThat(writtenBytes).isLessThan(BUDGET_BYTES + stalled.size() * (32L << 10));
        assertThat(budget.getUsedBytes()).isBetween(BUDGET_BYTES / 2L, BUDGET_BYTES + stalled.size() * (32L << 10));
        Connection idle = new Connection();
        idle.sendFrames(4);
        assertThat(idle.writtenBytes).isEqualTo(4L * FRAME_LENGTH);

        stalled.forEach(Connection::completeWrites);
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(stalled.stream()
                                .mapToLong(connection -> connection.writtenBytes)
                                .sum()
                        / FRAME_LENGTH)
                .isEqualTo(64L * stalled.size() - budget.getDroppedCount());
    }
}
