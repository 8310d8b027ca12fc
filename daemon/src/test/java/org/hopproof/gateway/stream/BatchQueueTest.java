package org.hopproof.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each batch takes 10 ms of a simulated clock, and a refused one takes none. */
class BatchQueueTest {
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Long> admittedWaits = new ArrayList<>();
    private long nowNanos;
    private int refusedCount;
    private final BatchQueue queue = new BatchQueue(channel.eventLoop(), () -> nowNanos);

    /** Each admitted batch brings three more until {@code arrivalEndNanos}. */
    private void addBatches(int count, long arrivalEndNanos) {
        long arrivalNanos = nowNanos;
        for (int index = 0; index < count; index++) {
            queue.addBatch(
                    (frames, timeLimitMillis) -> {
                        if (timeLimitMillis == 0) {
                            refusedCount++;
                            return;
                        }
                        admittedWaits.add(nowNanos - arrivalNanos);
                        nowNanos += BATCH_NANOS;
                        addBatches(nowNanos < arrivalEndNanos ? 3 : 0, arrivalEndNanos);
                    },
                    Unpooled.EMPTY_BUFFER);
        }
    }

    private void drainQueue() {
        while (channel.runScheduledPendingTasks() >= 0) {
            channel.runPendingTasks();
        }
    }

    @Test
    void absorbsABurstThatFitsTheDeadline() {
        addBatches(18, 0);
        drainQueue();
        assertThat(admittedWaits).hasSize(18);
    }

    @Test
    void keepsWaitsShortUnderLastingOverloadAndAbsorbsBurstsAgainAfterwards() {
        addBatches(1, TimeUnit.SECONDS.toNanos(5));
        drainQueue();
        assertThat(admittedWaits.size()).isGreaterThanOrEqualTo(500);
        assertThat(refusedCount).isGreaterThan(900);
        assertThat(admittedWaits).allMatch(wait -> wait <= BatchQueue.BURST_WAIT_NANOS);
        assertThat(admittedWaits.subList(110, 500)).allMatch(wait -> wait <= BatchQueue.OVERLOAD_WAIT_NANOS);

        refusedCount = 0;
        addBatches(18, 0);
        drainQueue();
        assertThat(refusedCount).isZero();
    }
}
