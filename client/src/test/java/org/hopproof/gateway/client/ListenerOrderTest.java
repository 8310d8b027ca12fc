package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A listener hears only of a route's latest announcement, and never during its own call. Each announcement has a new ASN, which is
 * also its tag. The client and the {@link PausingNode} share one event loop, to which all state is confined.
 */
class ListenerOrderTest implements FailoverListener {
    private static final Identity IDENTITY = Identity.generate();
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

    private Channel clientChannel;
    private final Transport transport =
            new Transport("test", 1, (target, pipeline) -> clientChannel = pipeline.channel());
    private final EventLoop loop = transport.getNextEventLoop();

    /** By tag, the route id. */
    private final Map<Long, Long> pendingRequests = new HashMap<>();

    /** By route id, the ASN of its latest announcement. */
    private final Map<Long, Integer> table = new HashMap<>();

    /** By route id, the latest tag that has had its result. */
    private final Map<Long, Long> answeredTags = new HashMap<>();

    private final Map<Long, Result> verdicts = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private Runnable resultAction = () -> {};
    private Address address;
    private PausingNode node;
    private StreamClient client;
    private StreamSession session;
    private boolean isInCall;
    private int lastAsn;
    private int lostCount;

    @BeforeEach
    void startNode() throws Exception {
        SslContext tls = PinnedTls.createServerContext(IDENTITY, null);
        Channel listener = transport.listen(new Address("127.0.0.1", 0), channel -> {
            node = new PausingNode(channel);
            channel.pipeline().addLast(tls.newHandler(channel.alloc()), node);
        });
        address = Address.of((InetSocketAddress) listener.localAddress());
        loop.scheduleWithFixedDelay(this::sendHeartbeat, 200, 200, TimeUnit.MILLISECONDS);
    }

    private void sendHeartbeat() {
        if (node != null && node.version > 0) {
            node.sendFrames(0);
        }
    }

    @AfterEach
    void closeTransport() {
        transport.close();
        assertThat(violations).isEmpty();
    }

    private void runOnLoop(Runnable task) throws Exception {
        loop.submit(task).get();
    }

    private void waitOnLoop(Callable<Boolean> condition) throws Exception {
        waitUntil(() -> loop.submit(condition).get());
    }

    private void openSession(Duration timeout) throws Exception {
        runOnLoop(() -> {
            client = new StreamClient(transport, loop, address, IDENTITY.getFingerprint(), timeout);
            session = client.openSession(1, "", this);
        });
        session.whenOpen().get();
    }

    private void recordAnnouncement(long routeId) {
        pendingRequests.put((long) ++lastAsn, routeId);
        table.put(routeId, lastAsn);
    }

    private void announceRoute(long routeId, boolean isOversized) {
        recordAnnouncement(routeId);
        if (isOversized) {
            table.remove(routeId);
        }
        int[] path = isOversized ? new int[Update.MAX_PATH_LENGTH + 1] : new int[] {lastAsn};
        isInCall = true;
        session.announce(lastAsn, routeId, Update.of(Role.PROVIDER, path));
        isInCall = false;
    }

    @Override
    public void onResult(long tag, Result result) {
        Long routeId = pendingRequests.remove(tag);
        if (routeId == null) {
            violations.add("a second result of " + tag);
            return;
        }
        answeredTags.merge(routeId, tag, Math::max);
        if (tag == answeredTags.get(routeId) || result.hopCount > 0) {
            recordVerdict(routeId, result);
        }
        resultAction.run();
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        if (result.verdict == Verdict.REFUSED) {
            violations.add("a refusal as a change of route " + routeId);
        }
        recordVerdict(routeId, result);
    }

    private void recordVerdict(long routeId, Result result) {
        if (isInCall) {
            violations.add("a result during a call");
        }
        if (result.hopCount > 0 && result.asns[0] != answeredTags.getOrDefault(routeId, 0L)) {
            violations.add("the verdict of " + result.asns[0] + " after the result of " + answeredTags.get(routeId));
        }
        verdicts.put(routeId, result.copy());
    }

    @Override
    public void onSessionLost(String cause) {
        lostCount++;
    }

    @Override
    public void readRoute(long routeId, Update update) {
        update.addAsn(table.get(routeId));
    }

    private boolean hasEveryVerdict() {
        return pendingRequests.isEmpty()
                && node.watchedRoutes.equals(table)
                && table.keySet().stream()
                        .allMatch(routeId -> verdicts.get(routeId).hopCount > 0
                                && verdicts.get(routeId).asns[0] == table.get(routeId));
    }

    private void setSendQueueFull(boolean isFull) {
        clientChannel.unsafe().outboundBuffer().setUserDefinedWritability(1, !isFull);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRouteEndsOnTheVerdictOfItsLatestAnnouncement(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        SplittableRandom listenerRandom = random.split();
        openSession(Duration.ofMillis(100));
        runOnLoop(() -> resultAction = () -> {
            if (listenerRandom.nextInt(5) == 0) {
                changeRoute(listenerRandom);
            }
        });
        for (int round = 0; round < 200; round++) {
            runOnLoop(() -> {
                injectFault(random);
                for (int count = random.nextInt(5); count > 0; count--) {
                    changeRoute(random);
                }
                node.sendFrames(node.isPaused ? random.nextInt(3) : Integer.MAX_VALUE);
            });
        }
        runOnLoop(() -> {
            resultAction = () -> {};
            setSendQueueFull(false);
            node.isPaused = false;
            node.sendFrames(Integer.MAX_VALUE);
        });

        waitOnLoop(() -> !violations.isEmpty() || hasEveryVerdict());
    }

    private void changeRoute(SplittableRandom random) {
        long routeId = random.nextInt(20);
        if (random.nextInt(6) == 0) {
            table.remove(routeId);
            session.withdraw(routeId);
        } else {
            announceRoute(routeId, random.nextInt(20) == 0);
        }
    }

    private void injectFault(SplittableRandom random) {
        switch (random.nextInt(8)) {
            case 0 -> node.isPaused = random.nextInt(3) > 0;
            case 1 -> setSendQueueFull(random.nextBoolean());
            case 2 -> node.addChanges();
            case 3, 4 -> client.advanceTick();
            default -> {}
        }
    }

    @Test
    void listenerThatSendsFromItsResultsLearnsOfTheLoss() throws Exception {
        int routeCount = 200_000;
        openSession(LONG_TIMEOUT);
        runOnLoop(() -> {
            resultAction = () -> {
                if (lastAsn < routeCount) {
                    announceRoute(lastAsn, false);
                }
            };
            node.isPaused = true;
            LongStream.range(0, 2_000).forEach(unused -> resultAction.run());
            node.channel.close();
        });

        waitOnLoop(() -> lastAsn == routeCount && pendingRequests.isEmpty() && lostCount == 1);
    }

    @Test
    void tenSecondsOfSilenceEndTheSessionWhateverTheTimeout() throws Exception {
        openSession(LONG_TIMEOUT);

        runOnLoop(() -> {
            while (client.getSilenceMillis() < 10_000) {
                client.advanceTick();
            }
            assertThat(lostCount).isZero();
            client.advanceTick();
            assertThat(lostCount).isEqualTo(1);
        });
    }

    /** The log returns before the node has evaluated any route, so it sends nothing but the marks. */
    @Test
    void failoverClientTurnsTheStaleMarkIntoChangesAndGetsTheVerdictsBack() throws Exception {
        ClientProfile profile = new ClientProfile(1, address, address, IDENTITY.getFingerprint(), "");
        FailoverSession failover = loop.submit(
                        () -> new FailoverClient(transport, loop, LONG_TIMEOUT).openSession(List.of(profile), this))
                .get();
        LongConsumer announcer = routeId -> {
            recordAnnouncement(routeId);
            failover.announce(lastAsn, routeId, Update.of(Role.PROVIDER, lastAsn));
        };
        runOnLoop(() -> LongStream.range(-100, 5_000).forEach(announcer));
        waitOnLoop(this::hasEveryVerdict);

        runOnLoop(() -> {
            assertThat(node.version).isEqualTo(Frames.STALE_MARK_VERSION);
            node.addChanges();
            table.remove(0L);
            failover.withdraw(0);
            node.addStaleMark(true);
            node.sendFrames(Integer.MAX_VALUE);
            announcer.accept(1);
        });

        waitOnLoop(() -> pendingRequests.isEmpty()
                && table.keySet().stream()
                        .allMatch(routeId -> verdicts.get(routeId).reason == Reason.STALE_LOG
                                && verdicts.get(routeId).leakHeld == (table.get(routeId) % 2 == 1)));
        runOnLoop(() -> {
            node.addStaleMark(false);
            node.sendFrames(Integer.MAX_VALUE);
        });
        waitOnLoop(this::hasEveryVerdict);
    }
}
