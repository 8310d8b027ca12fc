package org.hopproof.transport;

import static org.hopproof.transport.TransportFixture.answered;

import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.net.Polling;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relay 0, which both hosts prefer, delivers everything to one of them late. */
class SlowRelayTest {
    private static final int PROVER = 2;
    private static final int DELAY_MILLIS = 240;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void questionsLeaveTheSlowRelay(boolean isProverDelayed) throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(2)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            TestHost prover = fixture.startHost(PROVER, 0, 1);
            querier.endpoint.startMonitor();
            querier.warmUp(PROVER);
            TestHost delayed = isProverDelayed ? prover : querier;
            AtomicInteger slowMessageCount = new AtomicInteger();
            delayed.filter = (relay, frame) -> {
                if (relay != 0) {
                    return List.of(frame);
                }
                int type = frame[Frames.TYPE];
                slowMessageCount.addAndGet(type == Frames.QUESTIONS || type == Frames.REPLIES ? 1 : 0);
                delayer.schedule(() -> delayed.injectFrames(0, List.of(frame)), DELAY_MILLIS, TimeUnit.MILLISECONDS);
                return List.of();
            };
            Polling.waitUntil(() -> {
                querier.endpoint.peers.getRelayRoundTrip(0).requestSample();
                return delayed.endpoint.getRelayStatuses().get(0).roundTripMillis() >= DELAY_MILLIS;
            });

            Polling.waitUntil(() -> {
                slowMessageCount.set(0);
                for (int subject = 0; subject < 10 && slowMessageCount.get() == 0; subject++) {
                    // The pause lets late replies arrive between the questions.
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DELAY_MILLIS / 4));
                    if (!querier.fetchOutcome(PROVER, subject).equals(answered(subject))) {
                        return false;
                    }
                }
                return slowMessageCount.get() == 0;
            });
            delayed.filter = (relay, frame) -> List.of(frame);
            delayer.shutdown();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }
}
