package org.hopproof.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WritePacerTest {
    private static final long MILLI = 1_000_000;

    private final WritePacer pacer = new WritePacer(0);

    @Test
    void shortLinkNeverWaits() {
        for (long nowNanos = 0; nowNanos < 10 * MILLI; nowNanos += MILLI / 10) {
            assertThat(pacer.reserveDelayNanos(nowNanos, 2, 0)).isZero();
        }
    }

    @Test
    void longLinkWritesAtOnceAfterAPauseAndThenEightTimesInARoundTrip() {
        assertThat(pacer.reserveDelayNanos(1_000 * MILLI, 80, 0)).isZero();
        assertThat(pacer.reserveDelayNanos(1_001 * MILLI, 80, 0)).isEqualTo(9 * MILLI);
        assertThat(pacer.reserveDelayNanos(1_010 * MILLI, 80, 0)).isEqualTo(10 * MILLI);
        assertThat(pacer.reserveDelayNanos(1_030 * MILLI, 80, 0)).isZero();
    }

    @Test
    void delayIsLimitedOnAnyLinkAndMesh() {
        assertThat(pacer.reserveDelayNanos(0, 5_000, 0)).isEqualTo(WritePacer.MAX_DELAY_MILLIS * MILLI);
        assertThat(WritePacer.computeBatchPeriodMillis(1_000_000, 40_000)).isEqualTo(WritePacer.MAX_DELAY_MILLIS);
    }

    @Test
    void onlyABusyLoopOnALargeMeshHasABatchPeriod() {
        assertThat(WritePacer.computeBatchPeriodMillis(100, 1_000)).isZero();
        assertThat(WritePacer.computeBatchPeriodMillis(1_000_000, 4)).isZero();
        assertThat(WritePacer.computeBatchPeriodMillis(10_000, 32)).isEqualTo(8);
    }

    @Test
    void linksWriteTogetherAtTheEndOfTheBatchPeriod() {
        assertThat(pacer.reserveDelayNanos(161 * MILLI, 2, 16)).isEqualTo(15 * MILLI);
        assertThat(new WritePacer(0).reserveDelayNanos(170 * MILLI, 80, 16)).isEqualTo(6 * MILLI);
    }

    @Test
    void framesOfADelayedBatchLeaveInOneWrite() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        FrameHandler handler = new FrameHandler(channel) {
            @Override
            long reserveFlushDelayNanos(int type) {
                return 10 * MILLI;
            }

            @Override
            void handleFrame(int type, byte[] bytes, int offset, int length) {}
        };
        for (int frameCount = 0; frameCount < 2; frameCount++) {
            assertThat(channel.outboundMessages()).isEmpty();
            handler.sendHello();
            channel.advanceTimeBy(5, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        ByteBuf batch = channel.readOutbound();
        assertThat(batch.readableBytes()).isEqualTo(2 * (Frames.HEADER_LENGTH + Frames.HELLO_LENGTH));
        batch.release();
    }
}
