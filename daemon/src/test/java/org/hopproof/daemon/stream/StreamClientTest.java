package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.daemon.stream.ScriptedVerifier.SILENT_ASN;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamListener;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StreamClientTest implements StreamListener {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

    private record Event(String kind, long id, Result result) {}

    private final StreamFixture fixture = new StreamFixture(StreamLimits.DEFAULT);
    private final Transport transport = new Transport("test-client", 1, Transport.Interceptor.NONE);
    private final EventLoop loop = transport.getNextEventLoop();
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

    StreamClientTest() throws IOException {}

    @AfterEach
    void closeAll() {
        transport.close();
        fixture.close();
    }

    @Override
    public void onResult(long tag, Result result) {
        events.add(new Event("result", tag, result.copy()));
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        events.add(new Event("change", routeId, result.copy()));
    }

    @Override
    public void onStaleMark(boolean isSet) {
        events.add(new Event("mark", isSet ? 1 : 0, new Result()));
    }

    @Override
    public void onSessionLost(String cause) {
        events.add(new Event("lost", 0, Result.refuse(Reason.NONE, cause)));
    }

    private Result takeEvent(String expectedKind, long expectedId) throws InterruptedException {
        Event event = events.poll(60, TimeUnit.SECONDS);
        assertThat(event).extracting(Event::kind, Event::id).containsExactly(expectedKind, expectedId);
        return event.result();
    }

    private StreamClient createClient(Fingerprint fingerprint, Duration timeout) {
        return new StreamClient(transport, loop, fixture.server.getAddress(), fingerprint, timeout);
    }

    private StreamSession openSession(Duration timeout) throws Exception {
        StreamSession session = loop.submit(() -> createClient(StreamFixture.IDENTITY.getFingerprint(), timeout)
                        .openSession(1, "secret-1", this))
                .get();
        session.whenOpen().join();
        return session;
    }

    private static Update createUpdate(int asn) {
        return Update.of(Role.PROVIDER, asn);
    }

    @Test
    void givesEachRequestOfManySessionsItsOwnResultOnce() throws Exception {
        int requestCount = 60_000;
        loop.execute(() -> {
            StreamClient client = createClient(StreamFixture.IDENTITY.getFingerprint(), LONG_TIMEOUT);
            List<StreamSession> sessions = new ArrayList<>();
            for (int asn = 1; asn <= StreamFixture.NETWORK_COUNT; asn++) {
                sessions.add(client.openSession(asn, "secret-" + asn, this));
            }
            for (int tag = 0; tag < requestCount; tag++) {
                sessions.get(tag % sessions.size()).verify(tag, createUpdate(-1 - tag), false);
            }
        });
        boolean[] isSeen = new boolean[requestCount];
        for (int count = 0; count < requestCount; count++) {
            Event event = events.poll(60, TimeUnit.SECONDS);
            int tag = (int) event.id();
            assertThat(isSeen[tag]).isFalse();
            isSeen[tag] = true;
            assertThat(event.result().asns).containsExactly(-1 - tag, 1 + tag % StreamFixture.NETWORK_COUNT);
        }
        // With more networks than event loops, no session is spread.
        assertThat(fixture.verifiers).allMatch(verifier -> verifier.getOpenSessionCount() == 1);
    }

    @Test
    void spreadsALoneSessionOverAllLoopsAndKeepsTheOrderOfEachRoute() throws Exception {
        int routeCount = 1000;
        StreamSession session = openSession(LONG_TIMEOUT);
        loop.execute(() -> {
            for (int tag = 0; tag < 2 * routeCount; tag++) {
                session.announce(tag, tag % routeCount, createUpdate(1000 + tag));
            }
            session.withdraw(0);
            session.announce(2L * routeCount, 0, createUpdate(1000 + routeCount));
        });
        for (int count = 0; count <= 2 * routeCount; count++) {
            assertThat(events.poll(60, TimeUnit.SECONDS).kind()).isEqualTo("result");
        }
        assertThat(fixture.verifiers.get(0).getOpenSessionCount()).isEqualTo(3);
        assertThat(fixture.verifiers.get(0).invalidateRoutes(1)).isEqualTo(routeCount);
        for (int count = 0; count < routeCount; count++) {
            Event change = events.poll(60, TimeUnit.SECONDS);
            assertThat((long) change.result().asns[0]).isEqualTo(1000 + routeCount + change.id());
        }
    }

    @Test
    void pushesChangesOnlyForRoutesThatAreStillWatched() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        loop.execute(() -> {
            session.announce(1, 5, createUpdate(10));
            session.announce(2, 6, createUpdate(11));
            session.withdraw(6);
            session.announce(3, 7, createUpdate(12));
        });
        takeEvent("result", 1);
        takeEvent("result", 2);
        takeEvent("result", 3);
        Update malformed = createUpdate(13);
        malformed.prefixLength = 8;
        loop.execute(() -> session.announce(4, 7, malformed));
        assertThat(takeEvent("result", 4).reason).isEqualTo(Reason.MALFORMED_PATH);

        assertThat(fixture.verifiers.get(0).invalidateRoutes(1)).isEqualTo(1);
        assertThat(takeEvent("change", 5).verdict).isEqualTo(Verdict.INVALID);
        loop.execute(session::close);
        waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() == 0);
    }

    @Test
    void sessionWithoutARouteCountsAsConnectedUntilItEnds() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        waitUntil(() -> fixture.verifiers.get(0).connectedCount.get() == 1);

        loop.execute(session::close);

        waitUntil(() -> fixture.verifiers.get(0).connectedCount.get() == 0);
    }

    @Test
    void sessionForSingleVerificationsDoesNotCountAsConnected() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        waitUntil(() -> fixture.verifiers.get(0).connectedCount.get() == 1);

        loop.execute(() -> session.verify(1, createUpdate(10), false));

        waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() > 0);
        assertThat(fixture.verifiers.get(0).connectedCount).hasValue(0);
        loop.execute(session::close);
        waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() == 0);
        assertThat(fixture.verifiers.get(0).connectedCount).hasValue(0);
    }

    @Test
    void getsOneStaleMarkForAllPartitionsAndOnlyOnRequest() throws Exception {
        StreamSession plainSession = openSession(LONG_TIMEOUT);
        loop.execute(() -> plainSession.announce(0, 0, createUpdate(10)));
        takeEvent("result", 0);
        assertThat(fixture.verifiers.get(0).setStaleMark(true)).isZero();
        loop.execute(() -> {
            Fingerprint fingerprint = StreamFixture.IDENTITY.getFingerprint();
            StreamSession session = new StreamClient(
                            transport, loop, fixture.server.getAddress(), fingerprint, LONG_TIMEOUT, true)
                    .openSession(1, "secret-1", this);
            IntStream.range(0, 4096).forEach(routeId -> session.announce(0, routeId, createUpdate(10)));
        });
        for (int count = 0; count < 4096; count++) {
            takeEvent("result", 0);
        }

        assertThat(fixture.verifiers.get(0).setStaleMark(true)).isGreaterThan(1);
        takeEvent("mark", 1);
        fixture.verifiers.get(0).setStaleMark(false);
        takeEvent("mark", 0);
    }

    @Test
    void neverGivesAReplacedAnnounceTheVerdictOfItsSuccessor() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        loop.execute(() -> {
            session.announce(1, 5, createUpdate(SILENT_ASN));
            session.announce(2, 5, createUpdate(10));
            session.announce(3, 6, createUpdate(SILENT_ASN));
            session.withdraw(6);
        });
        assertThat(takeEvent("result", 1).verdict).isEqualTo(Verdict.REFUSED);
        assertThat(takeEvent("result", 2).asns).containsExactly(10, 1);
        assertThat(takeEvent("result", 3).verdict).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void refusesByTimeoutWhileTheNodeIsPausedAndReportsALateRouteAsAChange() throws Exception {
        StreamSession session = openSession(Duration.ofMillis(100));
        CountDownLatch resumed = new CountDownLatch(1);
        fixture.transport.getEventLoops().forEach(each -> each.submit(() -> resumed.await(60, TimeUnit.SECONDS)));
        loop.execute(() -> {
            session.verify(1, createUpdate(10), false);
            session.announce(2, 5, createUpdate(11));
        });
        assertThat(takeEvent("result", 1).reason).isEqualTo(Reason.TIMEOUT);
        assertThat(takeEvent("result", 2).reason).isEqualTo(Reason.TIMEOUT);
        resumed.countDown();
        takeEvent("change", 5);
    }

    @Test
    void refusesPendingAndLaterRequestsWhenTheNodeGoesAway() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        loop.submit(() -> session.verify(1, createUpdate(SILENT_ASN), false)).get();
        fixture.server.close();
        assertThat(takeEvent("result", 1).reason).isEqualTo(Reason.UNREACHABLE);
        takeEvent("lost", 0);
        loop.execute(() -> session.verify(2, createUpdate(10), false));
        assertThat(takeEvent("result", 2).verdict).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void refusesAnOversizedPathAndKeepsTheConnection() throws Exception {
        StreamSession session = openSession(LONG_TIMEOUT);
        loop.execute(() -> {
            session.verify(1, Update.of(Role.PROVIDER, new int[70_000]), false);
            session.verify(2, createUpdate(10), false);
        });
        assertThat(takeEvent("result", 1).detail).contains("70000");
        assertThat(takeEvent("result", 2).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void refusesPast64MebibytesBeforeTheHandshakeAndSendsTheRestAfterIt() throws Exception {
        int requestsPerMebibyte = 1024;
        Update update = Update.of(Role.PROVIDER, IntStream.range(1000, 1250).toArray());
        // The handshake cannot start before this task ends.
        int requestCount = 80 * requestsPerMebibyte;
        loop.execute(() -> {
            StreamSession session = createClient(StreamFixture.IDENTITY.getFingerprint(), LONG_TIMEOUT)
                    .openSession(1, "secret-1", this);
            IntStream.range(0, requestCount).forEach(tag -> session.verify(tag, update, false));
        });

        Event firstRefusal = events.poll(60, TimeUnit.SECONDS);
        assertThat(firstRefusal.result().reason).isEqualTo(Reason.OVERLOADED);
        int acceptedCount = (int) firstRefusal.id();
        assertThat(acceptedCount).isBetween(62 * requestsPerMebibyte, 66 * requestsPerMebibyte);
        for (int tag = acceptedCount + 1; tag < requestCount; tag++) {
            assertThat(takeEvent("result", tag).reason).isEqualTo(Reason.OVERLOADED);
        }
        for (int count = 0; count < acceptedCount; count++) {
            assertThat(events.poll(60, TimeUnit.SECONDS).result().verdict).isEqualTo(Verdict.VALID);
        }
    }

    @Test
    void newRoutesThatAreRefusedPast64MebibytesStillGetTheirVerdicts() throws Exception {
        int routeCount = 70 * 1024;
        Update update = Update.of(Role.PROVIDER, IntStream.range(1000, 1250).toArray());
        // The handshake cannot start before this task ends.
        loop.execute(() -> {
            StreamSession session = createClient(StreamFixture.IDENTITY.getFingerprint(), LONG_TIMEOUT)
                    .openSession(1, "secret-1", this);
            for (int routeId = 0; routeId < routeCount; routeId++) {
                session.announce(routeId, routeId, update);
            }
        });

        BitSet undecidedIds = new BitSet();
        undecidedIds.set(0, routeCount);
        int refusedCount = 0;
        while (!undecidedIds.isEmpty()) {
            Event event = events.poll(60, TimeUnit.SECONDS);
            assertThat(event.result().detail).isNull();
            undecidedIds.set((int) event.id(), event.result().verdict != Verdict.VALID);
            refusedCount += event.result().reason == Reason.OVERLOADED ? 1 : 0;
        }
        assertThat(refusedCount).isGreaterThan(4 * 1024);
    }

    @Test
    void sendsNoCredentialToAHostWithAnotherKey() throws Exception {
        Fingerprint other = Identity.generate().getFingerprint();
        StreamSession session = loop.submit(
                        () -> createClient(other, LONG_TIMEOUT).openSession(1, "secret-1", this))
                .get();
        assertThatThrownBy(() -> session.whenOpen().join()).hasMessageContaining("not the pinned one");
    }

    @Test
    void saysWhyARequestWithAWrongCredentialIsRefused() {
        var address = fixture.server.getAddress();
        var profile = new ClientProfile(2, address, address, StreamFixture.IDENTITY.getFingerprint(), "secret-1");
        try (VerifyClient client = new VerifyClient()) {
            assertThat(client.verify(profile, createUpdate(10), false).join().detail)
                    .contains("credential is not valid for AS2");
        }
    }
}
