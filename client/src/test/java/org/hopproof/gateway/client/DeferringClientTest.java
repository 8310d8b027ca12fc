package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each map has, by route id, the ASN of the route's path. An announcement's tag is its route id. */
class DeferringClientTest implements StreamListener {
    private static final int ROUTE_COUNT = 5_000;

    private final Map<Long, Integer> expectedRoutes = new ConcurrentHashMap<>();
    private final Map<Long, Integer> watchedRoutes = new ConcurrentHashMap<>();
    private final Map<Long, Integer> verifiedRoutes = new ConcurrentHashMap<>();
    private final AtomicInteger resultCount = new AtomicInteger();
    private final AtomicInteger readCount = new AtomicInteger();
    private final AtomicInteger deferredCount = new AtomicInteger();

    private final class EchoingNode extends FrameDecoder {
        private final Channel channel;

        EchoingNode(Channel channel) {
            super(Frames.MAX_REQUEST_BODY_LENGTH);
            this.channel = channel;
        }

        @Override
        protected void handleFrame(int type, byte[] bytes, int body, int end) {
            if (type == Frames.WITHDRAW) {
                watchedRoutes.remove((long) LONG.get(bytes, body + 4));
            } else if (type == Frames.ANNOUNCE) {
                long routeId = (long) LONG.get(bytes, body + 8);
                Update update = new Update();
                UpdateCodec.readUpdate(bytes, body + 16, end, update);
                watchedRoutes.put(routeId, update.path[0]);
                Result result = new Result();
                result.reset(1);
                result.verdict = Verdict.VALID;
                result.asns[0] = update.path[0];
                ByteBuf reply = channel.alloc().buffer();
                int requestId = (int) INT.get(bytes, body + 4);
                ResultCodec.writeFrame(reply, Frames.VERSION, Frames.ROUTE_RESULT, 0, requestId, routeId, result);
                channel.writeAndFlush(reply);
            }
        }
    }

    @Override
    public void onResult(long routeId, Result result) {
        if (result.reason == Reason.OVERLOADED) {
            deferredCount.incrementAndGet();
        } else {
            onVerdictChange(routeId, result);
        }
        resultCount.incrementAndGet();
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        verifiedRoutes.put(routeId, result.asns[0]);
    }

    private void announceRoute(StreamSession session, long routeId, int asn) {
        expectedRoutes.put(routeId, asn);
        session.announce(routeId, routeId, Update.of(Role.PROVIDER, asn));
    }

    /** Reports refusals in the client's first tick, and then exceeds the resulting window. */
    private void sendFlood(StreamSession session) {
        for (int count = 0; count <= FloodDetector.MAX_REFUSAL_COUNT; count++) {
            session.window.recordAnnouncement();
            session.window.recordResult(true, 0);
        }
        for (int routeId = 0; routeId < ROUTE_COUNT; routeId++) {
            announceRoute(session, routeId, 1 + routeId);
        }
        for (long routeId = 0; routeId < ROUTE_COUNT; routeId += 10) {
            session.withdraw(routeId);
            expectedRoutes.remove(routeId);
            announceRoute(session, routeId + 1, 64_500);
        }
    }

    private final class TableListener implements FailoverListener {
        @Override
        public void onResult(long routeId, Result result) {
            DeferringClientTest.this.onResult(routeId, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            DeferringClientTest.this.onVerdictChange(routeId, result);
        }

        @Override
        public void readRoute(long routeId, Update update) {
            update.addAsn(expectedRoutes.get(routeId));
            readCount.incrementAndGet();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deferredRoutesReachTheNodeUnlessTheyAreReplacedOrWithdrawn(boolean hasTable) throws Exception {
        Identity identity = Identity.generate();
        SslContext tls = PinnedTls.createServerContext(identity, null);
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE)) {
            Channel listener = transport.listen(
                    new Address("127.0.0.1", 0),
                    channel -> channel.pipeline().addLast(tls.newHandler(channel.alloc()), new EchoingNode(channel)));
            Address address = Address.of((InetSocketAddress) listener.localAddress());
            EventLoop loop = transport.getNextEventLoop();

            StreamSession session = loop.submit(() -> {
                        StreamSession opened = new StreamClient(
                                        transport, loop, address, identity.getFingerprint(), Duration.ofMinutes(2))
                                .openSession(1, "", hasTable ? new TableListener() : this);
                        sendFlood(opened);
                        return opened;
                    })
                    .get();

            waitUntil(() -> loop.submit(() -> session.deferredRoutes == null).get());
            waitUntil(() -> verifiedRoutes.entrySet().containsAll(expectedRoutes.entrySet()));
            assertThat(deferredCount.get()).isPositive();
            assertThat(readCount.get() > 0).isEqualTo(hasTable);
            assertThat(resultCount.get()).isEqualTo(ROUTE_COUNT + ROUTE_COUNT / 10);
            assertThat(watchedRoutes).isEqualTo(expectedRoutes);
        }
    }
}
