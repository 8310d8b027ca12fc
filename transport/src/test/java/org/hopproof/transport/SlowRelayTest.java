package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.transport.TransportFixture.answered;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.net.Polling;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.AlternateRouteSearch.Route;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The querier prefers relay 0 to relay 1. A relay delivers frames to a host late. */
class SlowRelayTest {
    private static final int PROVER = 2;
    private static final int DELAY_MILLIS = 240;
    private static final int ALTERNATE_ROUTE_DELAY_MILLIS = 900;

    /** The parameters are the index of each host's slow relay, or -1. */
    @ParameterizedTest
    @CsvSource({"0, -1", "-1, 0", "0, 1"})
    void questionsLeaveTheSlowRelay(int querierSlowRelay, int proverSlowRelay) throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(2)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            TestHost prover = fixture.startHost(PROVER, 0, 1);
            querier.endpoint.startMonitor();
            querier.warmUp(PROVER);
            AtomicInteger slowMessageCount = new AtomicInteger();
            delayRelay(querier, querierSlowRelay, delayer, slowMessageCount);
            delayRelay(prover, proverSlowRelay, delayer, slowMessageCount);
            Polling.waitUntil(() -> {
                querier.endpoint.peers.getRelayRoundTrip(0).requestSample();
                return hasMeasuredDelay(querier, querierSlowRelay) && hasMeasuredDelay(prover, proverSlowRelay);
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
            querier.filter = (relay, frame) -> List.of(frame);
            prover.filter = querier.filter;
            delayer.shutdown();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }

    /** The link to {@code slowRelay} is slow, but the route from the other relay to {@code proverRelay} is slower. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "0, 2", "1, 2"})
    void slowLinkIsPreferredToASlowerAlternateRoute(int slowRelay, int proverRelay) throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(3)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            TestHost prover = fixture.startHost(PROVER, proverRelay);
            Peer peer = querier.endpoint.peers.findPeer(prover.getHostIndex());
            querier.filter = (relay, frame) -> {
                boolean isFromProverRelay = frame[Frames.TYPE] == Frames.BOUNCE
                        && ByteBuffer.wrap(frame).getInt(Frames.SOURCE_RELAY) == proverRelay;
                if (relay != slowRelay && !isFromProverRelay) {
                    return List.of(frame);
                }
                int delayMillis = relay == slowRelay ? DELAY_MILLIS : ALTERNATE_ROUTE_DELAY_MILLIS;
                delayer.schedule(() -> querier.injectFrames(relay, List.of(frame)), delayMillis, TimeUnit.MILLISECONDS);
                return List.of();
            };
            Polling.waitUntil(() -> hasMeasuredDelay(querier, slowRelay));

            Polling.waitUntil(() -> {
                CompletableFuture<Integer> localRelay = new CompletableFuture<>();
                querier.endpoint.executeOnFirstLoop(loop -> {
                    loop.links.probeRelay(proverRelay, loop.readMillis());
                    // A new destination avoids no route, so only the round trips decide.
                    Destination destination = new Destination(peer, 0, 0);
                    destination.chooseRoute(loop.links, loop.readMillis());
                    localRelay.complete(destination.localRelay);
                });
                int roundTripMillis = peer.getRoundTripMillis();
                return localRelay.join() == slowRelay
                        && roundTripMillis >= DELAY_MILLIS
                        && roundTripMillis < ALTERNATE_ROUTE_DELAY_MILLIS;
            });
            querier.filter = (relay, frame) -> List.of(frame);
            delayer.shutdown();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }

    /** The prover has reported a slow link to relay 0: long ago, or lately and without a report for relay 1. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldOrMissingReportIsRenewedByAProbeAndNotByQuestions(boolean isOld) throws Exception {
        try (TransportFixture fixture = new TransportFixture(2)) {
            TestHost querier = fixture.startHost(1, 0);
            TestHost prover = fixture.startHost(PROVER, 0, 1);
            Peer peer = querier.endpoint.peers.findPeer(prover.getHostIndex());
            peer.deriveOutbound();
            Arrays.stream(peer.relayRoundTrips).forEach(roundTrip -> roundTrip.addSample(0));
            Map<Integer, Integer> firstLengthsByRelay = new ConcurrentHashMap<>();
            prover.filter = (relay, frame) -> {
                if (frame[Frames.TYPE] == Frames.QUESTIONS) {
                    firstLengthsByRelay.putIfAbsent(relay, frame.length);
                }
                return List.of(frame);
            };
            querier.endpoint.executeOnFirstLoop(loop -> {
                Destination destination = loop.sender.getDestination(peer);
                destination.recordAccess(0, DELAY_MILLIS, loop.readMillis() - (isOld ? 2 * Timing.AVOID_MILLIS : 0));
                if (isOld) {
                    destination.recordAccess(1, 0, loop.readMillis());
                }
            });

            querier.sendQuestions(1, PROVER, 7);

            Polling.waitUntil(() -> firstLengthsByRelay.size() == 2);
            int probedRelay = isOld ? 0 : 1;
            assertThat(firstLengthsByRelay.get(probedRelay))
                    .isEqualTo(
                            firstLengthsByRelay.get(probedRelay ^ 1) - Messages.QUESTION_LENGTH - Messages.TIME_LENGTH);
        }
    }

    /** The querier has relays 0 and 1, and the prover 2 and 3. No monitor runs, so only an overdue reply causes probes. */
    @ParameterizedTest
    @ValueSource(strings = {"0-2", "0-2 0-3", "0-2 1-2"})
    void overdueReplyLeadsToARouteWithoutTheSlowLinksBetweenRelays(String slowLinks) throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            Peer peer = querier.endpoint.peers.findPeer(
                    fixture.startHost(PROVER, 2, 3).getHostIndex());
            for (int sample = 0; sample < 4 * RoundTripEstimator.WINDOW_SIZE; sample++) {
                querier.endpoint
                        .peers
                        .getRouteRoundTrip(sample % 2, 2 + sample / 2 % 2)
                        .addSample(0);
                peer.relayRoundTrips[sample % 2].addSample(0);
            }
            querier.filter = (relay, frame) -> {
                if (!Frames.isMessage(frame[Frames.TYPE])
                        || !slowLinks.contains(
                                relay + "-" + ByteBuffer.wrap(frame).getInt(Frames.SOURCE_RELAY))) {
                    return List.of(frame);
                }
                delayer.schedule(
                        () -> querier.injectFrames(relay, List.of(frame)), DELAY_MILLIS, TimeUnit.MILLISECONDS);
                return List.of();
            };

            Polling.waitUntil(() -> {
                querier.fetchOutcome(PROVER, 7);
                CompletableFuture<String> route = new CompletableFuture<>();
                querier.endpoint.executeOnFirstLoop(loop -> {
                    // A new destination avoids no route. A passing suspicion must not decide either.
                    Destination destination = new Destination(peer, 0, 0);
                    destination.chooseRoute(loop.links, loop.readMillis());
                    boolean hasSuspect = IntStream.range(0, 4).anyMatch(loop.links::isSuspect);
                    route.complete(hasSuspect ? slowLinks : destination.localRelay + "-" + destination.remoteRelay);
                });
                return !slowLinks.contains(route.join());
            });
            querier.filter = (relay, frame) -> List.of(frame);
            delayer.shutdown();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }

    /** The querier has relays 0 and 1, and the prover 2 and 3. Relay 0 cannot reach relay 2, and {@code slowRelay} is slow. */
    @ParameterizedTest
    @CsvSource({"3, 1-2", "1, 0-3"})
    void cutLinkBetweenRelaysLeadsToTheFastRouteThatSharesOneOfThem(int slowRelay, String expectedRoute)
            throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            Peer peer = querier.endpoint.peers.findPeer(
                    fixture.startHost(PROVER, 2, 3).getHostIndex());
            AtomicBoolean isCut = new AtomicBoolean(true);
            delayRelay(querier, slowRelay, delayer, new AtomicInteger());
            BiFunction<Integer, byte[], List<byte[]>> delayFilter = querier.filter;
            querier.filter = (relay, frame) -> {
                if (isCut.get()
                        && relay == 0
                        && frame[Frames.TYPE] == Frames.BOUNCE
                        && ByteBuffer.wrap(frame).getInt(Frames.SOURCE_RELAY) == 2) {
                    frame[Frames.CODE] = Frames.CAUSE_RELAY_UNREACHABLE;
                }
                return delayFilter.apply(relay, frame);
            };
            // The destination's time stays 0, so its avoidance does not expire.
            Destination destination = new Destination(peer, 0, 0);
            destination.recordAccess(2, 0, 0);
            destination.recordAccess(3, slowRelay == 3 ? DELAY_MILLIS : 0, 0);
            destination.avoidRoute(0, 2, 0);
            Supplier<String> probeAndChooseRoute = () -> {
                CompletableFuture<String> route = new CompletableFuture<>();
                querier.endpoint.executeOnFirstLoop(loop -> {
                    loop.links.probeRelay(2, loop.readMillis());
                    loop.links.probeRelay(3, loop.readMillis());
                    destination.chooseRoute(loop.links, 0);
                    route.complete(destination.localRelay + "-" + destination.remoteRelay);
                });
                return route.join();
            };

            Polling.waitUntil(() -> probeAndChooseRoute.get().equals(expectedRoute));

            isCut.set(false);
            RoundTripEstimator repairedRoute = querier.endpoint.peers.getRouteRoundTrip(0, 2);
            Polling.waitUntil(() -> {
                boolean isRepaired = repairedRoute.isCurrent();
                return probeAndChooseRoute.get().equals(expectedRoute) && isRepaired;
            });
            querier.filter = (relay, frame) -> List.of(frame);
            delayer.shutdown();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }

    /**
     * The querier has relays 0 and 1. Replies arrive only over {@code fastRoute}, which shares one relay with the first route and
     * one with that of the repetition. No round trip shows that, as in the first seconds of a fault.
     */
    @ParameterizedTest
    @CsvSource({"0, 1, 1-0", "0, 1, 0-1", "2, 3, 1-2", "2, 3, 0-3"})
    void questionsFindTheOnlyFastRouteBeforeTheRoundTripsShowIt(int firstRelay, int secondRelay, String fastRoute)
            throws Exception {
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            fixture.startHost(PROVER, firstRelay, secondRelay);
            querier.warmUp(PROVER);
            AtomicInteger lostReplyCount = new AtomicInteger();
            querier.filter = (relay, frame) -> {
                String route = relay + "-" + ByteBuffer.wrap(frame).getInt(Frames.SOURCE_RELAY);
                if (frame[Frames.TYPE] != Frames.REPLIES || route.equals(fastRoute)) {
                    return List.of(frame);
                }
                lostReplyCount.incrementAndGet();
                return List.of();
            };

            Polling.waitUntil(() -> {
                lostReplyCount.set(0);
                return IntStream.range(0, 10)
                                .allMatch(subject ->
                                        querier.fetchOutcome(PROVER, subject).equals(answered(subject)))
                        && lostReplyCount.get() == 0;
            });
        }
    }

    /** As above, but the delay of the other routes grows in steps that are too short to count as silence. */
    @Test
    void questionsFindTheOnlyFastRouteWhileLateRepliesKeepArriving() throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            fixture.startHost(PROVER, 2, 3);
            querier.warmUp(PROVER);
            AtomicInteger delayMillis = new AtomicInteger();
            AtomicInteger consecutiveFastCount = new AtomicInteger();
            querier.filter = (relay, frame) -> {
                if (frame[Frames.TYPE] != Frames.REPLIES) {
                    return List.of(frame);
                }
                boolean isFast = relay == 1 && ByteBuffer.wrap(frame).getInt(Frames.SOURCE_RELAY) == 2;
                consecutiveFastCount.updateAndGet(count -> isFast ? count + 1 : 0);
                delayer.schedule(
                        () -> querier.injectFrames(relay, List.of(frame)),
                        isFast ? 0 : delayMillis.get(),
                        TimeUnit.MILLISECONDS);
                return List.of();
            };

            // The filter delays no relay's probe, so the round trips never show the fast route.
            for (int step = 0; step < 2 * DELAY_MILLIS || consecutiveFastCount.get() < 10; step++) {
                assertThat(step)
                        .as("questions before 10 consecutive fast replies")
                        .isLessThan(12_000);
                delayMillis.set(Math.min(step, DELAY_MILLIS));
                querier.sendQuestions(1, PROVER, step);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Timing.TIMER_MILLIS));
            }

            querier.filter = (relay, frame) -> List.of(frame);
            querier.eventLoop.submit(delayer::shutdown).sync();
            delayer.awaitTermination(60, TimeUnit.SECONDS);
        } finally {
            delayer.shutdownNow();
        }
    }

    /** A busy host delays the probes of all routes equally. */
    @ParameterizedTest
    @CsvSource({"0, false", "30, false", "35, true"})
    void comparisonFindsAnAlternateRouteOnlyIfTheQuestionsRouteLagsByARetry(
            int lagMillis, boolean isAlternateRouteExpected) {
        Route currentRoute = new Route(0, 2);
        Route otherRoute = new Route(1, 2);
        RouteComparison comparison = new RouteComparison(currentRoute);
        comparison.probedRoutes.addAll(List.of(currentRoute, otherRoute));
        comparison.recordEmptyReply(new Route(0, 7));
        assertThat(comparison.advanceTime(DELAY_MILLIS)).isFalse();

        comparison.recordEmptyReply(otherRoute);
        int elapsedMillis = 0;
        do {
            if (elapsedMillis == lagMillis) {
                comparison.recordEmptyReply(currentRoute);
            }
            elapsedMillis += Timing.TIMER_MILLIS;
        } while (!comparison.advanceTime(Timing.TIMER_MILLIS));

        assertThat(comparison.findAlternateRoute(currentRoute)).isEqualTo(isAlternateRouteExpected ? otherRoute : null);
        assertThat(comparison.findAlternateRoute(new Route(1, 3)))
                .isEqualTo(isAlternateRouteExpected ? otherRoute : null);
        assertThat(comparison.findAlternateRoute(otherRoute)).isNull();
    }

    /** The test sets the time, and the order in which the probes are answered. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void comparedAlternateRouteEndsOnceAnotherRouteIsFaster(boolean isDelayOver) throws Exception {
        try (TransportFixture fixture = new TransportFixture(3)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            Peer peer =
                    querier.endpoint.peers.findPeer(fixture.startHost(PROVER, 2).getHostIndex());
            Destination destination = new Destination(peer, 0, 0);
            Polling.waitUntil(() ->
                    callWithLinks(querier, links -> links.findReadyLink(0) != null && links.findReadyLink(1) != null));

            List<Boolean> results = callWithLinks(querier, links -> {
                destination.chooseRoute(links, 0);
                Route initialRoute = new Route(destination.localRelay, 2);
                Route alternateRoute = new Route(1 - destination.localRelay, 2);
                finishComparison(destination, links, alternateRoute, 0);
                boolean isAlternateRouteUsed = destination.localRelay == alternateRoute.localRelay();
                finishComparison(destination, links, isDelayOver ? initialRoute : alternateRoute, 1_001);
                return List.of(
                        isAlternateRouteUsed,
                        destination.localRelay == initialRoute.localRelay(),
                        destination.isAlternateRouteCheckDue(1_500),
                        destination.isAlternateRouteCheckDue(2_002));
            });

            assertThat(results).containsExactly(true, isDelayOver, false, !isDelayOver);
        }
    }

    /** The parameters list the routes that answer a check within one retry: the initial one, the alternate route or another. */
    @ParameterizedTest
    @CsvSource({
        "initial alternateRoute, true",
        "alternateRoute initial, true",
        "alternateRoute other, false",
        "other alternateRoute, false"
    })
    void comparedAlternateRouteEndsOnceItNoLongerLeadsTheEstimatedRoute(String replyOrder, boolean isEndExpected)
            throws Exception {
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            Peer peer = querier.endpoint.peers.findPeer(
                    fixture.startHost(PROVER, 2, 3).getHostIndex());
            Destination destination = new Destination(peer, 0, 0);
            Polling.waitUntil(() ->
                    callWithLinks(querier, links -> links.findReadyLink(0) != null && links.findReadyLink(1) != null));

            boolean hasEnded = callWithLinks(querier, links -> {
                destination.chooseRoute(links, 0);
                Route initialRoute = new Route(destination.localRelay, destination.remoteRelay);
                Route alternateRoute = new Route(1 - destination.localRelay, destination.remoteRelay);
                Route otherRoute = new Route(1 - destination.localRelay, destination.remoteRelay ^ 1);
                finishComparison(destination, links, alternateRoute, 0);
                destination.startComparison(links, true, 1_001);
                assertThat(new Route(destination.localRelay, destination.remoteRelay))
                        .isEqualTo(alternateRoute);
                Map<String, Route> routes =
                        Map.of("initial", initialRoute, "alternateRoute", alternateRoute, "other", otherRoute);
                for (String name : replyOrder.split(" ", -1)) {
                    destination.recordReplyRoute(routes.getOrDefault(name, otherRoute), true, 1_001);
                }
                destination.advanceSearch(Timing.RETRY_MILLIS + 1, 1_001);
                destination.chooseRoute(links, 1_001);
                return !alternateRoute.hasRelays(destination.localRelay, destination.remoteRelay);
            });

            assertThat(hasEnded).isEqualTo(isEndExpected);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true", "4, true"})
    void recurringAlternateRouteOutlastsTheIntervalBetweenDelays(int delayCount, boolean isKept) throws Exception {
        assertThat(isAlternateRouteKeptAfterDelays(delayCount)).isEqualTo(isKept);
    }

    /** The initial route loses a comparison every 2.5 s, and ties with the alternate route at the check a second later. */
    private static boolean isAlternateRouteKeptAfterDelays(int delayCount) throws Exception {
        try (TransportFixture fixture = new TransportFixture(4)) {
            TestHost querier = fixture.startHost(1, 0, 1);
            Peer peer = querier.endpoint.peers.findPeer(
                    fixture.startHost(PROVER, 2, 3).getHostIndex());
            Destination destination = new Destination(peer, 0, 0);
            Polling.waitUntil(() ->
                    callWithLinks(querier, links -> links.findReadyLink(0) != null && links.findReadyLink(1) != null));

            return callWithLinks(querier, links -> {
                destination.chooseRoute(links, 0);
                Route initialRoute = new Route(destination.localRelay, destination.remoteRelay);
                Route alternateRoute = new Route(1 - destination.localRelay, destination.remoteRelay);
                for (int delay = 0; delay < delayCount; delay++) {
                    finishComparison(destination, links, alternateRoute, delay * 2_500);
                    assertThat(new Route(destination.localRelay, destination.remoteRelay))
                            .isEqualTo(alternateRoute);
                    int checkMillis = delay * 2_500 + 1_001;
                    destination.startComparison(links, true, checkMillis);
                    destination.recordReplyRoute(initialRoute, true, checkMillis);
                    destination.recordReplyRoute(alternateRoute, true, checkMillis);
                    destination.advanceSearch(Timing.RETRY_MILLIS + 1, checkMillis);
                    destination.chooseRoute(links, checkMillis);
                }
                return alternateRoute.hasRelays(destination.localRelay, destination.remoteRelay);
            });
        }
    }

    private static <T> T callWithLinks(TestHost host, Function<RelayLinks, T> function) {
        CompletableFuture<T> result = new CompletableFuture<>();
        host.endpoint.executeOnFirstLoop(loop -> result.completeAsync(() -> function.apply(loop.links), Runnable::run));
        return result.join();
    }

    private static void finishComparison(Destination destination, RelayLinks links, Route fastestRoute, int nowMillis) {
        destination.startComparison(links, destination.isAlternateRouteCheckDue(nowMillis), nowMillis);
        destination.recordReplyRoute(fastestRoute, true, nowMillis);
        destination.advanceSearch(Timing.RETRY_MILLIS + 1, nowMillis);
        destination.chooseRoute(links, nowMillis);
    }

    @Test
    void replyToAnEarlierProbeDoesNotCountForTheLatestOne() {
        Route route = new Route(0, 2);
        OutstandingProbes probes = new OutstandingProbes();
        probes.addProbe(route, 0);
        probes.addProbe(new Route(1, 2), 0);
        probes.addProbe(route, 500);

        assertThat(probes.recordEmptyReply(route, 540)).isTrue();
        assertThat(probes.recordEmptyReply(route, 1_040)).isFalse();

        probes.addProbe(new Route(1, 2), 1_100);
        assertThat(probes.recordEmptyReply(new Route(1, 2), 1_160)).isFalse();
    }

    private static void delayRelay(
            TestHost host, int slowRelay, ScheduledExecutorService delayer, AtomicInteger slowMessageCount) {
        host.filter = (relay, frame) -> {
            if (relay != slowRelay) {
                return List.of(frame);
            }
            int type = frame[Frames.TYPE];
            slowMessageCount.addAndGet(type == Frames.QUESTIONS || type == Frames.REPLIES ? 1 : 0);
            delayer.schedule(() -> host.injectFrames(slowRelay, List.of(frame)), DELAY_MILLIS, TimeUnit.MILLISECONDS);
            return List.of();
        };
    }

    private static boolean hasMeasuredDelay(TestHost host, int slowRelay) {
        return slowRelay < 0 || host.endpoint.getRelayStatuses().get(slowRelay).roundTripMillis() >= DELAY_MILLIS;
    }
}
