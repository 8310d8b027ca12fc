package org.hopproof.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.node.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One host's link to itself, in a directory that is large enough for backoff, on a clock that the test advances. */
class HostLinksTest {
    private static final int ASN = 1;
    private static final int HOST_COUNT = 200;

    private final InMemoryLog log = new InMemoryLog();
    private final Transport clientTransport = new Transport("client", 1, Transport.Interceptor.NONE);
    private final Transport serverTransport = new Transport("server", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = clientTransport.getNextEventLoop();
    private final Identity identity = Identity.generate();
    private final NetworkKeys keys = NetworkKeys.generate();
    private final AtomicInteger nowMillis = new AtomicInteger();
    private final List<Reason> failures = new CopyOnWriteArrayList<>();
    private final HostLinks links = new HostLinks(
            clientTransport,
            eventLoop,
            HostLinks.createTlsContext(identity, log::getDirectory),
            new Clock() {
                @Override
                public long getMonotonicNanos() {
                    return 1_000_000L * nowMillis.get();
                }

                @Override
                public long getWallMillis() {
                    return nowMillis.get();
                }
            },
            log::getDirectory,
            new AnswerListener() {
                @Override
                public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {}

                @Override
                public void onFailure(int tag, Reason reason) {
                    failures.add(reason);
                }
            });

    @BeforeEach
    void addRetiredHosts() {
        log.admit(List.of(keys.createAdmission(ASN)));
        for (int index = 1; index < HOST_COUNT; index++) {
            bindHost(new HostRecord(new Address("127.0.0.1", index), new Fingerprint("%064x".formatted(index))));
        }
    }

    @AfterEach
    void closeTransports() {
        clientTransport.close();
        serverTransport.close();
    }

    @Test
    void questionEndsTheBackoffAndIsNotFailedForAnOldTimeout() throws IOException {
        HostLink link = backOffFromSilentHost();

        assertThat(callOnLoop(() -> link.ask(createQuestion(), 0, nowMillis.get())))
                .isEqualTo(Reason.NONE);
        assertThat(callOnLoop(link::isConnecting)).isTrue();
    }

    @Test
    void inboundConnectionEndsTheBackoff() throws IOException {
        HostLink link = backOffFromSilentHost();

        links.resetBackoff(identity.getFingerprint());

        assertThat(callOnLoop(() -> link.isConnectDue(nowMillis.get()))).isTrue();
    }

    @Test
    void serverReportsTheKeyOfAHostThatConnects() throws IOException {
        List<Fingerprint> connectedKeys = new CopyOnWriteArrayList<>();
        startServer().setConnectListener(connectedKeys::add);

        links.start();

        waitUntil(() -> connectedKeys.contains(identity.getFingerprint()));
    }

    @Test
    void idleLinkStillSendsItsHeartbeatAndNoticesAClose() throws IOException {
        startServer();
        HostLink link = openIdleLink();
        // The server cannot answer the heartbeat while its only thread is held.
        var release = new CompletableFuture<Void>();
        serverTransport.getNextEventLoop().execute(release::join);
        try {
            nowMillis.addAndGet(10_000);
            waitUntil(() -> !callOnLoop(link::isIdle));
        } finally {
            release.complete(null);
        }
        waitUntil(() -> callOnLoop(link::isIdle));
        assertThat(links.getConnectedCount()).isEqualTo(1);

        serverTransport.close();

        waitUntil(() -> links.getConnectedCount() == 0);
    }

    @Test
    void questionOnAnIdleLinkTimesOut() throws IOException {
        startServer().setHandler((question, writer) -> {});
        HostLink link = openIdleLink();

        assertThat(callOnLoop(() -> link.ask(createQuestion(), 0, nowMillis.get())))
                .isEqualTo(Reason.NONE);

        waitUntil(() -> {
            nowMillis.addAndGet(100);
            return !failures.isEmpty();
        });
    }

    /** Lets three attempts time out, and sets the clock to a second after the start of the last. */
    private HostLink backOffFromSilentHost() throws IOException {
        var address = (InetSocketAddress) serverTransport
                .listen(new Address("127.0.0.1", 0), channel -> {})
                .localAddress();
        bindHost(new HostRecord(Address.of(address), identity.getFingerprint()));
        HostLink link = getLink();
        for (int attempt = 0; attempt < 3; attempt++) {
            eventLoop.execute(() -> {
                link.connect(0);
                link.checkTimeouts(60_000);
            });
            waitUntil(() -> !callOnLoop(link::isConnecting));
        }
        nowMillis.set(ConnectBackoff.BASE_DELAY_MILLIS);
        assertThat(callOnLoop(() -> link.isConnectDue(nowMillis.get()))).isFalse();
        return link;
    }

    private HostLink openIdleLink() {
        HostLink link = getLink();
        links.start();
        waitUntil(() -> links.getConnectedCount() == 1);
        waitUntil(() -> {
            nowMillis.addAndGet(20);
            return callOnLoop(link::isIdle);
        });
        return link;
    }

    private QuestionServer startServer() throws IOException {
        QuestionServer server =
                new QuestionServer(serverTransport, new Address("127.0.0.1", 0), identity, log::getDirectory);
        bindHost(new HostRecord(server.getAddress(), identity.getFingerprint()));
        return server;
    }

    private void bindHost(HostRecord host) {
        log.appendAll(List.of(Commands.bindHost(log.getDirectory(), ASN, keys, host)))
                .join();
    }

    private HostLink getLink() {
        return callOnLoop(() -> links.getLink(log.getDirectory(), HOST_COUNT - 1));
    }

    private static Question createQuestion() {
        Question question = new Question();
        question.querier = ASN;
        question.prover = ASN;
        return question;
    }

    private <T> T callOnLoop(Callable<T> task) {
        return eventLoop.submit(task).syncUninterruptibly().getNow();
    }
}
