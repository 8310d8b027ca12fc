package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    @Test
    void runsLaterBatchesInOrderAfterOneHasThrown() throws InterruptedException {
        BlockingQueue<Integer> finished = new LinkedBlockingQueue<>();
        try (Transport transport = new Transport("test-queue", 1, Transport.Interceptor.NONE)) {
            BatchQueue queue = new BatchQueue(transport.getNextEventLoop());
            for (int round = 0; round < 3; round++) {
                queue.addBatch(() -> {
                    throw new OutOfMemoryError("a planted failure");
                });
                queue.addBatch(() -> finished.add(1));
                queue.addBatch(() -> finished.add(2));
                assertThat(finished.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
                assertThat(finished.poll(60, TimeUnit.SECONDS)).isEqualTo(2);
            }
        }
    }
}
