package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.HostLoad;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamListener;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

/** A verifier so slow, on the server's clock, that a queued request is soon too old. A request's tag is its path's ASN. */
class StreamOverloadTest implements StreamListener {
    private static final int FIRST_ASN = 1_000;
    private static final int REQUEST_COUNT = 60_000;
    private static final int MIN_FRAME_BYTES = 28;

    /** By route id, the ASN of the path that the client takes its current verdict to be about; 0 without a verdict. */
    private final Map<Long, Integer> verifiedAsns = new ConcurrentHashMap<>();

    private final Map<Long, Long> routeIdsByTag = new HashMap<>();
    private final Map<Long, Long> answeredTags = new HashMap<>();
    private final Map<Long, Integer> expectedAsns = new HashMap<>();
    private final AtomicInteger resultCount = new AtomicInteger();
    private final AtomicInteger refusedCount = new AtomicInteger();
    private final AtomicInteger errorCount = new AtomicInteger();

    @Override
    public void onResult(long tag, Result result) {
        Long routeId = routeIdsByTag.get(tag);
        if (routeId != null) {
            Long previousTag = answeredTags.put(routeId, tag);
            errorCount.addAndGet(previousTag != null && previousTag > tag ? 1 : 0);
            verifiedAsns.put(routeId, result.verdict.isDecided() ? result.asns[0] : 0);
        }
        refusedCount.addAndGet(result.reason == Reason.OVERLOADED ? 1 : 0);
        resultCount.incrementAndGet();
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        errorCount.addAndGet(answeredTags.getOrDefault(routeId, 0L) == result.asns[0] ? 0 : 1);
        verifiedAsns.put(routeId, result.asns[0]);
    }

    private void sendRequests(StreamSession session) {
        SplittableRandom random = new SplittableRandom(1);
        for (int asn = FIRST_ASN; asn < FIRST_ASN + REQUEST_COUNT; asn++) {
            // Ascending ids can be refused on arrival, and the others cannot.
            long routeId = random.nextBoolean() ? asn / 3 : random.nextInt(asn / 3);
            if (asn % 10 == 0) {
                session.verify(asn, Update.of(Role.PROVIDER, asn), false);
                session.withdraw(routeId);
                expectedAsns.remove(routeId);
            } else {
                routeIdsByTag.put((long) asn, routeId);
                session.announce(asn, routeId, Update.of(Role.PROVIDER, asn));
                expectedAsns.put(routeId, asn);
            }
        }
    }

    /** The verifier loops stand still until most requests have arrived, so that the backlog does not depend on timing. */
    private StreamClient startFlood(StreamFixture fixture, Transport transport) throws Exception {
        ScriptedVerifier verifier = fixture.verifiers.get(0);
        verifier.requestNanos = TimeUnit.MILLISECONDS.toNanos(20);
        verifier.hasSpareCapacity = false;
        EventLoop loop = transport.getNextEventLoop();
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        fixture.transport.getEventLoops().forEach(verifierLoop -> verifierLoop.execute(arrived::join));
        StreamClient started = loop.submit(() -> {
                    StreamClient client = createClient(fixture, transport, loop);
                    sendRequests(client.openSession(1, "secret-1", this));
                    return client;
                })
                .get();
        try {
            waitUntil(() -> fixture.server.bufferBudget.getTotalBytes() > MIN_FRAME_BYTES * REQUEST_COUNT);
        } finally {
            arrived.complete(null);
        }
        return started;
    }

    private static StreamClient createClient(StreamFixture fixture, Transport transport, EventLoop loop) {
        return new StreamClient(
                transport,
                loop,
                fixture.server.getAddress(),
                StreamFixture.IDENTITY.getFingerprint(),
                Duration.ofMinutes(2));
    }

    private static Transport createTransport() {
        return new Transport("test-client", 1, Transport.Interceptor.NONE);
    }

    @Test
    void everyRefusedRouteGetsTheVerdictOfItsLastAnnouncementOnceThereIsCapacity() throws Exception {
        try (var transport = createTransport();
                var fixture = new StreamFixture(StreamLimits.DEFAULT, transport)) {
            ScriptedVerifier verifier = fixture.verifiers.get(0);
            startFlood(fixture, transport);
            waitUntil(() -> resultCount.get() == REQUEST_COUNT);
            assertThat(refusedCount.get()).isPositive().isEqualTo(verifier.refusalCount.get());
            assertThat(fixture.server.refusedRouteBudget.getTotalBytes()).isPositive();

            verifier.hasSpareCapacity = true;

            waitUntil(() -> verifiedAsns.entrySet().containsAll(expectedAsns.entrySet()));
            waitUntil(() -> fixture.server.refusedRouteBudget.getTotalBytes() == 0);
            assertThat(errorCount.get()).isZero();
            assertThat(verifier.invalidateRoutes(0)).as("watched routes").isEqualTo(expectedAsns.size());
        }
    }

    @Test
    void overloadWithdrawsNoLeakThatIsAnnouncedAgain() throws Exception {
        int leakCount = 5_000;
        try (var transport = createTransport();
                var fixture = new StreamFixture(StreamLimits.DEFAULT, transport)) {
            ScriptedVerifier verifier = fixture.verifiers.get(0);
            verifier.watchesLeaks = true;
            EventLoop loop = transport.getNextEventLoop();
            StreamSession session = loop.submit(
                            () -> createClient(fixture, transport, loop).openSession(1, "secret-1", this))
                    .get();
            IntConsumer announceTable = routeCount -> IntStream.range(0, routeCount)
                    .forEach(routeId -> session.announce(0, routeId, Update.of(Role.PROVIDER, FIRST_ASN)));
            loop.execute(() -> announceTable.accept(leakCount));
            waitUntil(() -> resultCount.get() == leakCount && verifier.invalidateRoutes(0) == leakCount);

            verifier.requestNanos = TimeUnit.MILLISECONDS.toNanos(20);
            verifier.hasSpareCapacity = false;
            CompletableFuture<Void> arrived = new CompletableFuture<>();
            fixture.transport.getEventLoops().forEach(verifierLoop -> verifierLoop.execute(arrived::join));
            loop.execute(() -> announceTable.accept(REQUEST_COUNT));
            try {
                waitUntil(() -> fixture.server.bufferBudget.getTotalBytes() > MIN_FRAME_BYTES * REQUEST_COUNT);
            } finally {
                arrived.complete(null);
            }

            waitUntil(() -> resultCount.get() == leakCount + REQUEST_COUNT);
            assertThat(refusedCount.get()).isPositive();
            assertThat(verifier.withdrawalCount.get()).isZero();
        }
    }

    @Test
    void heartbeatReportsABacklogUntilItsSessionEnds() throws Exception {
        try (var transport = createTransport();
                var fixture = new StreamFixture(StreamLimits.DEFAULT, transport)) {
            EventLoop loop = transport.getNextEventLoop();
            StreamClient client =
                    loop.submit(() -> createClient(fixture, transport, loop)).get();
            for (HostLoad expected : List.of(HostLoad.BACKLOGGED, HostLoad.NORMAL)) {
                int asn = expected == HostLoad.NORMAL ? FIRST_ASN : ScriptedVerifier.SILENT_ASN;
                StreamSession session = loop.submit(() -> client.openSession(1, "secret-1", this))
                        .get();
                waitUntil(() -> loop.submit(() -> {
                            fixture.clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(40));
                            for (int count = 0; count < 200; count++) {
                                session.verify(0, Update.of(Role.PROVIDER, asn), false);
                            }
                            return client.getLoad() == expected;
                        })
                        .get());
                loop.execute(session::close);
            }
        }
    }

    @Test
    void closedConnectionReleasesItsRefusedRoutes() throws Exception {
        try (var transport = createTransport();
                var fixture = new StreamFixture(StreamLimits.DEFAULT, transport)) {
            StreamClient client = startFlood(fixture, transport);
            waitUntil(() -> refusedCount.get() > 0);

            transport.getNextEventLoop().execute(client::close);

            waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() == 0);
            assertThat(fixture.server.refusedRouteBudget.getTotalBytes()).isZero();
            assertThat(fixture.server.bufferBudget.getTotalBytes()).isZero();
        }
    }
}
