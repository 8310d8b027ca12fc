package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.transport.TransportFixture.ECHO;
import static org.hopproof.transport.TransportFixture.answered;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.verdict.Reason;
import org.hopproof.net.Polling;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.transport.TransportFixture.Outcome;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The querier is on the relays 0 and 1, and the prover on 2 and 3. */
class EndpointTest {
    private static final int QUERIER = 64500;
    private static final int PROVER = 64501;
    private static final int THIRD = 64502;

    private TransportFixture fixture;
    private TestHost querier;
    private TestHost prover;
    private int nextSubject = 1_000;

    @BeforeEach
    void startHosts() throws Exception {
        fixture = new TransportFixture(4);
        querier = fixture.startHost(QUERIER, 0, 1);
        prover = fixture.startHost(PROVER, 2, 3);
        querier.warmUp(PROVER);
    }

    @AfterEach
    void stopHosts() {
        fixture.close();
        assertThat(querier.surplusOutcomeCount).hasValue(0);
    }

    private static void assertAnswered(List<CompletableFuture<Outcome>> outcomes) {
        for (int subject = 0; subject < outcomes.size(); subject++) {
            assertThat(outcomes.get(subject).join()).isEqualTo(answered(subject));
        }
    }

    @Test
    void burstOfManyMessagesIsAnswered() {
        assertAnswered(
                querier.sendQuestions(QUERIER, PROVER, IntStream.range(0, 2_000).toArray()));
    }

    @Test
    void questionToTheOwnHostPassesARelay() {
        List<byte[]> frames = querier.recordFrames(Frames.QUESTIONS);
        assertThat(querier.fetchOutcome(QUERIER, 5)).isEqualTo(answered(5));
        assertThat(frames).isNotEmpty();
    }

    @Test
    void hostCannotAskInAnotherNetworksName() {
        assertThat(querier.sendQuestions(PROVER, PROVER, 5).get(0).join().reason())
                .isEqualTo(Reason.UNREACHABLE);
        assertThat(prover.receivedSubjects).doesNotContain(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void lossOfAnyRelayCostsNoQuestion(int relayIndex) {
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        CompletableFuture<Void> loss = CompletableFuture.runAsync(fixture.network.relays.get(relayIndex)::close);
        while (!loss.isDone() || outcomes.size() < 200) {
            outcomes.addAll(querier.sendQuestions(QUERIER, PROVER, outcomes.size()));
            outcomes.get(outcomes.size() - 1).join();
        }
        assertAnswered(outcomes);
    }

    @Test
    void hostAsksThroughARelayThatItsRouteDoesNotNameYet() {
        TestHost moved = fixture.startHost(THIRD, 0);
        fixture.network.relays.get(0).close();

        moved.endpoint.peers.substituteRelays = new int[] {1};

        moved.warmUp(PROVER);
    }

    @Test
    void roundTripsComeFromTheRelaysReportsAndAStoppedRelayGetsNoProbe() {
        querier.endpoint.startMonitor();
        PeerTable peers = querier.endpoint.peers;
        Polling.waitUntil(() -> peers.getRelayRoundTrip(3).isCurrent());

        fixture.network.relays.get(3).close();
        Polling.waitUntil(() -> peers.unlinkedRelays.contains(3));
        // A bounce repeats the time of its probe. These two are in the future, so that no other probe has them.
        int tickMillis =
                (int) TimeUnit.NANOSECONDS.toMillis(querier.eventLoop.ticker().nanoTime()) + 30_000;
        int endMillis = tickMillis + 1;
        List<byte[]> bounces = querier.recordFrames(Frames.BOUNCE);
        querier.endpoint.executeOnFirstLoop(loop -> {
            loop.links.suspectRemote(3, loop.readMillis());
            loop.links.runTick(tickMillis);
            loop.monitor.runTick(tickMillis);
            loop.links.probeRelay(3, endMillis);
        });

        Polling.waitUntil(() -> countBounces(bounces, 3, endMillis) == 2);
        assertThat(countBounces(bounces, 3, tickMillis)).isZero();
        assertThat(peers.getRelayRoundTrip(3).isUnreachable()).isTrue();
    }

    private static long countBounces(List<byte[]> bounces, int relayIndex, int probeMillis) {
        return bounces.stream()
                .map(ByteBuffer::wrap)
                .filter(bounce -> bounce.getInt(Frames.SOURCE_RELAY) == relayIndex
                        && bounce.getShort(Frames.SOURCE_SLOT) == (short) probeMillis)
                .count();
    }

    @Test
    void stoppedHostFailsItsQuestionsAndIsUsedAgainAfterItsRestart() {
        prover.close();
        Polling.waitUntil(() -> querier.fetchOutcome(PROVER, 1).reason() == Reason.UNREACHABLE);
        assertThat(querier.sendQuestions(QUERIER, PROVER, 1).get(0)).isDone();

        fixture.startHost(PROVER, prover.identity, 2, 3);
        assertThat(querier.fetchOutcome(PROVER, 2)).isEqualTo(answered(2));
    }

    @Test
    void silentHostIsUsedAgainOnceItRepliesToAProbe() {
        prover.filter = (relay, frame) -> frame[Frames.TYPE] == Frames.QUESTIONS ? List.of() : List.of(frame);
        assertThat(querier.fetchOutcome(PROVER, 1).reason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(querier.sendQuestions(QUERIER, PROVER, 1).get(0)).isDone();

        prover.filter = (relay, frame) -> List.of(frame);
        Polling.waitUntil(() -> querier.fetchOutcome(PROVER, 2).equals(answered(2)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"stopped", "silent", "unavailable"})
    void standbyAnswersForAHostThatIs(String state) {
        TestHost standby = fixture.startHost(PROVER, 3, 1);
        switch (state) {
            case "stopped" -> prover.close();
            case "silent" -> prover.filter = (relay, frame) -> List.of();
            default -> prover.handler = (question, writer) -> writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
        }
        assertAnswered(
                querier.sendQuestions(QUERIER, PROVER, IntStream.range(0, 100).toArray()));
        assertThat(standby.receivedSubjects).contains(0, 99);
    }

    @Test
    void standbyIsPreferredOnlyWhileTheFirstHostWarmsUp() {
        TestHost standby = fixture.startHost(PROVER, 3, 1);
        prover.endpoint.setWarmingUp(true);
        Polling.waitUntil(() -> isAskedAlone(standby, prover));

        prover.endpoint.setWarmingUp(false);
        Polling.waitUntil(() -> isAskedAlone(prover, standby));
    }

    @Test
    void hostThatWarmsUpAnswersIfItHasNoStandby() {
        prover.endpoint.setWarmingUp(true);
        querier.warmUp(PROVER);

        assertThat(querier.fetchOutcome(PROVER, 1)).isEqualTo(answered(1));
    }

    @Test
    void drainingHostAnswersTheQuestionInFlightAndGetsNoFurtherOne() {
        List<byte[]> replies = querier.recordFrames(Frames.REPLIES);
        prover.handler = (question, writer) -> {
            prover.endpoint.startDrain();
            Question copy = question.copy();
            writer.getEventLoop().execute(() -> ECHO.handleQuestion(copy, writer));
        };

        querier.fetchOutcome(PROVER, 1);

        Polling.waitUntil(() -> replies.stream().anyMatch(frame -> frame.length > Messages.getReplyLength(1)));
        TestHost standby = fixture.startHost(PROVER, 3, 1);
        Polling.waitUntil(() -> isAskedAlone(standby, prover));
    }

    /** The querier learns of its own relays from their frame, and of the prover's from a bounce. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void drainingRelayGetsNoFurtherQuestion(int relayIndex) {
        List<byte[]> frames = prover.recordFrames(Frames.QUESTIONS);

        fixture.network.relays.get(relayIndex).startDrain();

        Polling.waitUntil(() -> {
            frames.clear();
            return querier.fetchOutcome(PROVER, 1).equals(answered(1))
                    && frames.stream()
                            .flatMapToInt(frame -> IntStream.of(Frames.SOURCE_RELAY, Frames.TARGET_RELAY)
                                    .map(offset -> (int) Sha256.INT.get(frame, offset)))
                            .noneMatch(index -> index == relayIndex);
        });
    }

    /** Returns whether {@code expected} gets and answers a new question, and {@code other} does not get it. */
    private boolean isAskedAlone(TestHost expected, TestHost other) {
        int subject = nextSubject++;
        return querier.fetchOutcome(PROVER, subject).equals(answered(subject))
                && expected.receivedSubjects.contains(subject)
                && !other.receivedSubjects.contains(subject);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stopped", "silent", "behind"})
    void hostThatLacksTheEpochIsAskedToWaitForItsSyncIfTheOtherIs(String state) {
        TestHost standby = fixture.startHost(PROVER, 3, 1);
        prover.handler = (question, writer) -> {
            if (question.awaitsSync) {
                ECHO.handleQuestion(question, writer);
            } else {
                writer.writeRefusal(question.id, Refusal.BEHIND);
            }
        };
        switch (state) {
            case "stopped" -> standby.close();
            case "silent" -> standby.filter = (relay, frame) -> List.of();
            default -> standby.handler = prover.handler;
        }
        assertAnswered(
                querier.sendQuestions(QUERIER, PROVER, IntStream.range(0, 100).toArray()));
    }

    @Test
    void questionFailsIfTheHostStillLacksTheEpochAfterItsSync() {
        prover.handler = (question, writer) -> writer.writeRefusal(question.id, Refusal.BEHIND);
        assertThat(querier.fetchOutcome(PROVER, 1).reason()).isEqualTo(Reason.UNREACHABLE);
    }

    @Test
    void budgetRefusalIsFinal() {
        fixture.startHost(PROVER, 3, 1).handler =
                (question, writer) -> writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
        prover.handler = (question, writer) -> writer.writeRefusal(question.id, Refusal.BUDGET_EXCEEDED);
        assertThat(querier.fetchOutcome(PROVER, 1).reason()).isEqualTo(Reason.BUDGET_EXCEEDED);
    }

    @Test
    void answerThatWaitsLongerThanTheSilenceTimeoutArrives() {
        prover.handler = (question, writer) -> {
            Question copy = question.copy();
            writer.getEventLoop().schedule(() -> ECHO.handleQuestion(copy, writer), 400, TimeUnit.MILLISECONDS);
        };
        assertThat(querier.fetchOutcome(PROVER, 1)).isEqualTo(answered(1));
    }

    @Test
    void hostThatWithholdsItsAnswersGetsOneWindowAndDelaysNoOther() {
        fixture.startHost(THIRD, 2, 3);
        querier.warmUp(THIRD);
        AtomicInteger maxSubject = new AtomicInteger();
        prover.endpoint.setHandler((question, writer) -> maxSubject.accumulateAndGet(question.subject, Math::max));
        int windowSize = RelayedSender.WINDOW_SIZE;
        List<CompletableFuture<Outcome>> outcomes = querier.sendQuestions(
                QUERIER, PROVER, IntStream.rangeClosed(1, 2 * windowSize).toArray());

        assertThat(outcomes.subList(windowSize, outcomes.size()))
                .allMatch(outcome -> outcome.isDone() && outcome.join().reason() == Reason.OVERLOADED);
        assertThat(querier.fetchOutcome(THIRD, 1)).isEqualTo(answered(1));
        assertThat(outcomes.subList(0, windowSize))
                .extracting(outcome -> outcome.join().reason())
                .isSubsetOf(Reason.TIMEOUT, Reason.UNREACHABLE);
        Polling.waitUntil(() -> maxSubject.get() > 0);
        assertThat(maxSubject.get()).isLessThanOrEqualTo(windowSize);
    }

    @Test
    void questionBehindAFloodIsServedBeforeMostOfIt() {
        TestHost flooder = fixture.startHost(THIRD, 2, 3);
        List<byte[]> frames = new CopyOnWriteArrayList<>();
        prover.filter = (relay, frame) ->
                frame[Frames.TYPE] == Frames.QUESTIONS && frames.add(frame) ? List.of() : List.of(frame);
        flooder.postponeExpiry(prover);
        flooder.sendQuestions(THIRD, PROVER, new int[RelayedSender.WINDOW_SIZE]).forEach(CompletableFuture::join);
        querier.postponeExpiry(prover);
        querier.fetchOutcome(PROVER, 7);
        assertThat((int) Sha256.INT.get(frames.get(0), Frames.SOURCE_HOST)).isEqualTo(flooder.getHostIndex());
        List<Integer> subjects = new ArrayList<>();
        prover.endpoint.setHandler((question, writer) -> subjects.add(question.subject));

        prover.injectFrames(2, frames);

        Polling.waitUntil(() ->
                prover.eventLoop.submit(subjects::size).syncUninterruptibly().getNow() > RelayedSender.WINDOW_SIZE);
        int position = prover.eventLoop
                .submit(() -> subjects.indexOf(7))
                .syncUninterruptibly()
                .getNow();
        assertThat(position).isBetween(0, 2 * EndpointLoop.WORK_PER_PASS);
    }

    @Test
    void bouncesThatOneRelayForgesLeaveTheRoutesOfTheOther() {
        List<byte[]> bounces = IntStream.of(2, 3)
                .mapToObj(remoteRelay -> Frames.createHeader(Frames.BOUNCE)
                        .setByte(Frames.CODE, Frames.CAUSE_HOST_ABSENT)
                        .setInt(Frames.SOURCE_HOST, prover.getHostIndex())
                        .setInt(Frames.SOURCE_RELAY, remoteRelay)
                        .array())
                .toList();
        querier.filter = (relay, frame) -> relay == 0 ? List.of() : List.of(frame);
        querier.injectFrames(0, bounces);
        assertThat(querier.fetchOutcome(PROVER, 1)).isEqualTo(answered(1));
    }

    @Test
    void exceptionForOneMessageKeepsTheLinksOpen() {
        prover.handler = (question, writer) -> {
            prover.handler = ECHO;
            throw new IllegalStateException("the handler fails for subject " + question.subject);
        };
        List<Object> expected = listLinks(prover);

        assertThat(querier.fetchOutcome(PROVER, 1)).isEqualTo(answered(1));
        assertThat(listLinks(prover)).isEqualTo(expected);
        assertThat(prover.endpoint.getRejectedMessageCount()).isEqualTo(1);
    }

    @Test
    void earlyReplyOfOneHostLeavesTheRoundTripOfItsRelayToAProbe() {
        RoundTripEstimator roundTrip = querier.endpoint.peers.relayRoundTrips.get(2);
        querier.filter = (relay, frame) -> frame[Frames.TYPE] == Frames.BOUNCE ? List.of() : List.of(frame);
        querier.warmUp(PROVER);
        IntStream.range(0, RoundTripEstimator.WINDOW_SIZE).forEach(unused -> roundTrip.addSample(5_000));

        assertThat(querier.fetchOutcome(PROVER, 1)).isEqualTo(answered(1));
        assertThat(roundTrip.getMillis()).isEqualTo(5_000);
        assertThat(roundTrip.isSampleDue()).isTrue();
    }

    @Test
    void roundTripToAHostIsThatOfItsSecondRelayWhileTheFirstIsUnreachable() {
        querier.warmUp(PROVER);
        Peer peer = querier.endpoint.peers.findPeer(prover.getHostIndex());
        RoundTripEstimator first = querier.endpoint.peers.relayRoundTrips.get(2);
        RoundTripEstimator second = querier.endpoint.peers.relayRoundTrips.get(3);
        first.addSample(1);
        second.addSample(80);
        assertThat(peer.getRelayRoundTrip()).isSameAs(first);

        fixture.network.relays.get(2).close();
        Polling.waitUntil(() -> {
            querier.endpoint.executeOnFirstLoop(loop -> loop.links.probeRelay(2, loop.readMillis()));
            return second.equals(peer.getRelayRoundTrip());
        });
    }

    private static List<Object> listLinks(TestHost host) {
        CompletableFuture<List<Object>> links = new CompletableFuture<>();
        host.endpoint.executeOnFirstLoop(
                loop -> links.complete(Arrays.asList(loop.links.findReadyLink(0), loop.links.findReadyLink(1))));
        return links.join();
    }
}
