package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

class LoopSamplerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void sleepCountsOnlyWhileAnswersAreAwaitedAndWorkCountsAsComputing() throws IOException {
        AtomicBoolean isAwaiting = new AtomicBoolean();
        AtomicBoolean isWorking = new AtomicBoolean(true);
        try (Transport transport = new Transport("sampled", 1, Transport.Interceptor.NONE)) {
            LoopSampler sampler = new LoopSampler(transport.getEventLoops(), index -> isAwaiting.get());
            transport.getNextEventLoop().execute(() -> {
                while (isWorking.get()) {
                    Thread.onSpinWait();
                }
            });
            try {
                Polling.waitUntil(
                        "computing", TIMEOUT, () -> sampler.readTimes().getMillis(LoopTime.COMPUTING) > 200);
            } finally {
                isWorking.set(false);
            }
            assertThat(sampler.readTimes().getMillis(LoopTime.ANSWER_WAIT)).isZero();

            isAwaiting.set(true);
            Polling.waitUntil("a wait", TIMEOUT, () -> sampler.readTimes().getMillis(LoopTime.ANSWER_WAIT) > 200);
        }
    }
}
