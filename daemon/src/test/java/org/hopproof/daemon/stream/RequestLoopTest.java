package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

class RequestLoopTest {
    @Test
    void runsLaterBatchesInOrderAfterOneHasThrown() throws InterruptedException {
        BlockingQueue<Integer> finished = new LinkedBlockingQueue<>();
        try (Transport transport = new Transport("test-queue", 1, Transport.Interceptor.NONE)) {
            RequestLoop loop = new RequestLoop(transport.getNextEventLoop(), true, System::nanoTime, () -> {});
            for (int round = 0; round < 3; round++) {
                loop.addBatch(() -> {
                    throw new OutOfMemoryError("a planted failure");
                });
                loop.addBatch(() -> finished.add(1));
                loop.addBatch(() -> finished.add(2));
                assertThat(finished.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
                assertThat(finished.poll(60, TimeUnit.SECONDS)).isEqualTo(2);
            }
        }
    }
}
