package org.hopproof.daemon.warmup;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Transport;

/** Sends the warm-up's routes over the stream protocol, in bursts of varying size, until it is closed. */
final class WarmUpLoad implements AutoCloseable {
    private static final int WINDOW_SIZE = 1024;
    private static final int MAX_BURST_SIZE = 1024;

    private static final int BURSTS_PER_LARGE_BURST = 4;
    private static final int BURST_INTERVAL_MICROS = 1000;
    private static final int SINGLE_UPDATE_INTERVAL_MICROS = 50;
    private static final int SPIKE_GROWTH = WarmUp.IS_SMALL_MACHINE ? 500 : 4_000;
    private static final int ROUTE_IDS_PER_VERIFIER = 128;

    private final Transport transport = new Transport("warm-up-load", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Update update = new Update();
    private final AtomicLong decidedCount = new AtomicLong();

    private final WarmUpTokens tokens;
    private final List<ClientProfile> profiles;
    private List<StreamSession> sessions = List.of();
    private int pendingCount;
    private int spikeCount;
    private volatile boolean sendsSingleUpdates;

    WarmUpLoad(PrivateFederation federation, WarmUpTokens tokens) {
        this.tokens = tokens;
        profiles = federation.getProfiles();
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

    private void countResult(long unusedTag, Result result) {
        pendingCount--;
        if (result.verdict.isDecided()) {
            decidedCount.incrementAndGet();
        }
    }

    private void sendBurst() {
        int burstSize = 1 + random.nextInt(random.nextInt(BURSTS_PER_LARGE_BURST) == 0 ? MAX_BURST_SIZE : 16);
        sendUpdates(Math.min(sendsSingleUpdates ? 1 : burstSize, WINDOW_SIZE - pendingCount));
        if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(
                    this::sendBurst,
                    sendsSingleUpdates ? SINGLE_UPDATE_INTERVAL_MICROS : BURST_INTERVAL_MICROS,
                    TimeUnit.MICROSECONDS);
        }
    }

    /** Single updates exercise the code that runs once for each read, write or pass of an event loop. */
    void setSingleUpdates(boolean isEnabled) {
        sendsSingleUpdates = isEnabled;
    }

    /**
     * Sends more updates at once than in any earlier call. Compiled code thus meets empty pools, growing tables and
     * overload here, and is not discarded for them in the first reset.
     */
    void sendSpike() {
        eventLoop.execute(() -> sendUpdates(++spikeCount * SPIKE_GROWTH));
    }

    private void sendUpdates(int updateCount) {
        for (int count = 0; count < updateCount && !sessions.isEmpty(); count++) {
            update.clear();
            int verifier = WarmUpTopology.drawRoute(random, update);
            tokens.attachTokens(random, verifier, update);
            StreamSession session = sessions.get(verifier - 1);
            int operation = random.nextInt(16);
            if (operation == 0) {
                session.withdraw(random.nextInt(ROUTE_IDS_PER_VERIFIER));
                continue;
            }
            pendingCount++;
            if (operation < 6) {
                session.announce(0, random.nextInt(ROUTE_IDS_PER_VERIFIER), update);
            } else {
                session.verify(0, update, false);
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
