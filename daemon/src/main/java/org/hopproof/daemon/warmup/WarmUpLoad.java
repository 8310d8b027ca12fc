package org.hopproof.daemon.warmup;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Transport;
import org.hopproof.node.Node;
import org.jspecify.annotations.Nullable;

/** Sends the warm-up's routes over the stream protocol, in bursts of varying size, until it is closed. */
final class WarmUpLoad implements AutoCloseable {
    /** The time between two bursts, and the most updates of one. */
    enum Pattern {
        /** One burst in four has the full range. */
        MIXED_BURSTS(1_000, 1_024),
        /** Exercises the code that runs once for each read, write or pass of an event loop. */
        SINGLE_UPDATES(50, 1),
        /** Spends little time in that code. */
        LARGE_BURSTS(5_000, 1_024),
        PAUSE(50_000, 0);

        private final int intervalMicros;
        private final int maxBurstSize;

        Pattern(int intervalMicros, int maxBurstSize) {
            this.intervalMicros = intervalMicros;
            this.maxBurstSize = maxBurstSize;
        }
    }

    private static final int MIN_WINDOW_SIZE = 64;
    private static final int WINDOW_SIZE = 1024;
    private static final int BURSTS_PER_LARGE_BURST = 4;
    private static final int ROUTE_IDS_PER_VERIFIER = 1024;

    /** A router's first leak is verified with evidence, and loading those classes would discard the verifier's compiled code. */
    private static final int REQUESTS_PER_EVIDENCE = 512;

    /** In large bursts, the verifiers lose cached answers so often that most updates need a question. */
    private static final int VERDICTS_PER_EVICTION = 500;

    private static final int BURSTS_PER_EMPTY_BUFFER = 8;

    /** Together the stalls outlast an update's deadline. */
    private static final int STALL_COUNT = 6;

    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** That of the latest connection. */
    private @Nullable ChannelPipeline pipeline;

    private final Transport transport = new Transport("warm-up-load", 1, (target, connected) -> pipeline = connected);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Update update = new Update();
    private final AtomicLong decidedCount = new AtomicLong();

    private final WarmUpTokens tokens;
    private final List<ClientProfile> profiles;
    private final List<Node> nodes;
    private final List<EventLoop> hostLoops;
    private List<StreamSession> sessions = List.of();
    private int pendingCount;
    private long nextRouteId = ROUTE_IDS_PER_VERIFIER;
    private long nextEvictionCount;
    private volatile Pattern pattern = Pattern.MIXED_BURSTS;

    WarmUpLoad(PrivateFederation federation, WarmUpTokens tokens) {
        this.tokens = tokens;
        profiles = federation.getProfiles();
        nodes = federation.getDaemon().getHost().getNodes();
        hostLoops = federation.getDaemon().getHost().getTransport().getEventLoops();
        reconnect();
        eventLoop.execute(this::sendBurst);
    }

    /** Continues on a new connection. Earlier ones stay open, with their watched routes. */
    void reconnect() {
        eventLoop.execute(this::openSessions);
    }

    private void openSessions() {
        ClientProfile first = profiles.get(0);
        StreamClient client = new StreamClient(
                transport, eventLoop, first.streamAddress(), first.hostFingerprint(), Duration.ofSeconds(10));
        sessions = profiles.stream()
                .map(profile -> client.openSession(profile.asn(), profile.credential(), this::countResult))
                .toList();
    }

    /**
     * A congested TLS connection writes Netty's empty buffer, alone or before data. The first buffer of that class would discard
     * the compiled code of every write.
     */
    private void writeEmptyBuffer() {
        ChannelHandlerContext tls = pipeline == null ? null : pipeline.context(SslHandler.class);
        if (tls != null && tls.channel().isActive()) {
            tls.write(Unpooled.EMPTY_BUFFER);
            if (random.nextBoolean()) {
                tls.pipeline().flush();
            }
        }
    }

    private void countResult(long unusedTag, Result result) {
        pendingCount--;
        if (result.verdict.isDecided()) {
            decidedCount.incrementAndGet();
        }
    }

    private void sendBurst() {
        Pattern current = pattern;
        boolean isSmall = current == Pattern.MIXED_BURSTS && random.nextInt(BURSTS_PER_LARGE_BURST) > 0;
        // The window opens with the verdicts, since interpreted code would let a full one time out.
        int windowSize = (int) Math.min(WINDOW_SIZE, MIN_WINDOW_SIZE + decidedCount.get() / 8);
        if (random.nextInt(BURSTS_PER_EMPTY_BUFFER) == 0) {
            writeEmptyBuffer();
        }
        if (current != Pattern.PAUSE) {
            sendUpdates(
                    Math.min(1 + random.nextInt(isSmall ? 16 : current.maxBurstSize), windowSize - pendingCount),
                    false);
        }
        if (current == Pattern.LARGE_BURSTS && decidedCount.get() >= nextEvictionCount) {
            nextEvictionCount = decidedCount.get() + VERDICTS_PER_EVICTION;
            nodes.forEach(Node::evictAnswers);
        }
        if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(this::sendBurst, current.intervalMicros, TimeUnit.MICROSECONDS);
        }
    }

    void setPattern(Pattern newPattern) {
        pattern = newPattern;
    }

    /**
     * Sends {@code updateCount} new routes to a host whose event loops stall, so that it is overloaded at any speed of the machine.
     * Compiled code thus meets empty pools, growing tables, full queues, refusals, timeouts and retries here.
     */
    void overloadHost(int updateCount) {
        for (int part = 0; part < STALL_COUNT; part++) {
            eventLoop.schedule(
                    () -> {
                        nodes.forEach(Node::evictAnswers);
                        sendUpdates(updateCount / STALL_COUNT, true);
                    },
                    part * STALL_NANOS / 2,
                    TimeUnit.NANOSECONDS);
        }
        eventLoop.execute(() -> hostLoops.forEach(loop -> scheduleStalls(loop, STALL_COUNT)));
    }

    /** The loop polls its sockets once between two stalls. */
    private static void scheduleStalls(EventLoop loop, int stallCount) {
        if (stallCount > 0 && !loop.isShuttingDown()) {
            loop.schedule(
                    () -> {
                        LockSupport.parkNanos(STALL_NANOS);
                        scheduleStalls(loop, stallCount - 1);
                    },
                    0,
                    TimeUnit.NANOSECONDS);
        }
    }

    private void sendUpdates(int updateCount, boolean areNewRoutes) {
        for (int count = 0; count < updateCount && !sessions.isEmpty(); count++) {
            update.clear();
            int verifier = WarmUpTopology.drawRoute(random, update);
            if (pattern == Pattern.SINGLE_UPDATES) {
                tokens.attachTokensForLiveQuestions(random, verifier, update);
            } else {
                tokens.attachTokens(random, verifier, update);
            }
            StreamSession session = sessions.get(verifier - 1);
            if (areNewRoutes) {
                pendingCount++;
                session.announce(0, nextRouteId++, update);
                continue;
            }
            int operation = random.nextInt(16);
            if (operation == 0) {
                session.withdraw(random.nextInt(ROUTE_IDS_PER_VERIFIER));
                continue;
            }
            pendingCount++;
            if (operation < 11) {
                session.announce(0, random.nextInt(ROUTE_IDS_PER_VERIFIER), update);
            } else {
                session.verify(0, update, random.nextInt(REQUESTS_PER_EVIDENCE) == 0);
            }
        }
    }

    long getDecidedCount() {
        return decidedCount.get();
    }

    @Override
    public void close() {
        transport.close();
    }
}
