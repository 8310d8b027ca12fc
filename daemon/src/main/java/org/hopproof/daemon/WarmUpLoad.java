package org.hopproof.daemon;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Transport;
import org.hopproof.prover.budget.BudgetState;

/** Sends the warm-up's routes over the stream protocol, in bursts of varying size, until it is closed. */
final class WarmUpLoad implements AutoCloseable {
    private static final int WINDOW_SIZE = 1024;
    private static final int MAX_BURST_SIZE = 1024;
    private static final int ROUTE_IDS_PER_VERIFIER = 128;

    private final Transport transport = new Transport("warm-up-load", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Update update = new Update();
    private final AtomicLong decidedCount = new AtomicLong();

    /** Indexed by a network's ASN minus 1, then by its neighbor's ASN. */
    private final long[][] tokens;

    private final long[][] secondHalves;

    private final List<ClientProfile> profiles;
    private List<StreamSession> sessions = List.of();
    private int pendingCount;

    WarmUpLoad(PrivateFederation federation) {
        int[] neighbors = IntStream.rangeClosed(0, WarmUpTopology.MEMBER_COUNT).toArray();
        tokens = federation.getNetworks().stream()
                .map(network -> BudgetState.derive(network.keys().toBytes()).createLinkTokens(network.asn(), neighbors))
                .toArray(long[][]::new);
        secondHalves = federation.getNetworks().stream()
                .map(network ->
                        BudgetState.derive(network.keys().toBytes()).createSecondHalves(network.asn(), neighbors))
                .toArray(long[][]::new);
        profiles = federation.getProfiles();
        reconnect();
        eventLoop.scheduleWithFixedDelay(this::sendBurst, 1, 1, TimeUnit.MILLISECONDS);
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
        int burstSize = 1 + random.nextInt(random.nextInt(4) == 0 ? MAX_BURST_SIZE : 16);
        for (int count = 0; count < burstSize && pendingCount < WINDOW_SIZE && !sessions.isEmpty(); count++) {
            update.clear();
            StreamSession session = sessions.get(WarmUpTopology.drawRoute(random, update) - 1);
            if (random.nextInt(32) > 0) {
                attachTokens(random.nextInt(3) > 0);
            }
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

    /** Without {@code hasSecondHalves}, the route causes live questions. */
    private void attachTokens(boolean hasSecondHalves) {
        for (int index = 1; index < update.pathLength; index++) {
            int sender = update.path[index];
            int receiver = update.path[index - 1];
            if (sender != receiver && sender >= 1 && sender <= tokens.length) {
                LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, tokens[sender - 1][receiver]);
                LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_MARKER, tokens[receiver - 1][sender]);
                if (hasSecondHalves) {
                    LinkTokens.attachToken(
                            update, sender, LinkTokens.EXPORT_SECOND_MARKER, secondHalves[sender - 1][receiver]);
                    LinkTokens.attachToken(
                            update, receiver, LinkTokens.IMPORT_SECOND_MARKER, secondHalves[receiver - 1][sender]);
                }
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
