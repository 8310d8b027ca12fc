package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.transport.TransportFixture.answered;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.verdict.Reason;
import org.hopproof.net.Polling;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.TransportFixture.Outcome;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relay 0, which both hosts prefer, drops, replays, reorders, corrupts, misroutes and inspects messages. */
class HostileRelayTest {
    private static final int QUERIER = 64500;
    private static final int PROVER = 64501;
    private static final int THIRD = 64502;

    private TransportFixture fixture;
    private TestHost querier;
    private TestHost prover;

    @BeforeEach
    void startHosts() throws Exception {
        fixture = new TransportFixture(2);
        querier = fixture.startHost(QUERIER, 0, 1);
        prover = fixture.startHost(PROVER, 0, 1);
        querier.warmUp(PROVER);
    }

    @AfterEach
    void stopHosts() {
        fixture.close();
        assertThat(querier.surplusOutcomeCount).hasValue(0);
    }

    private byte[] captureMessage(TestHost receiver, int type, int subject) {
        List<byte[]> frames = receiver.recordFrames(type);
        assertThat(querier.fetchOutcome(PROVER, subject)).isEqualTo(answered(subject));
        return selectLatestMessage(frames);
    }

    /** Skips probes and their replies, which are shorter, and late retries of an earlier question, which have a lower counter. */
    private static byte[] selectLatestMessage(List<byte[]> frames) {
        return Collections.max(
                frames,
                Comparator.<byte[]>comparingInt(frame -> frame.length)
                        .thenComparingLong(frame -> ByteBuffer.wrap(frame).getLong(Frames.HEADER_LENGTH)));
    }

    /** Makes the next question message vanish on both relays, and returns it once its question has failed. */
    private byte[] interceptQuestion(int subject) {
        List<byte[]> frames = new CopyOnWriteArrayList<>();
        prover.filter = (relay, frame) ->
                frame[Frames.TYPE] == Frames.QUESTIONS && frames.add(frame) ? List.of() : List.of(frame);
        // The stalls of a busy machine count towards the timeout, and not towards the silence.
        assertThat(querier.fetchOutcome(PROVER, subject).reason()).isIn(Reason.UNREACHABLE, Reason.TIMEOUT);
        return selectLatestMessage(frames);
    }

    @Test
    void droppedQuestionsAndRepliesGoThroughTheOtherRelay() {
        for (TestHost receiver : List.of(prover, querier)) {
            AtomicInteger droppedCount = new AtomicInteger();
            AtomicInteger droppingRelay = new AtomicInteger(-1);
            receiver.filter = (relay, frame) -> {
                // The bounces of probes are dropped too. Their number depends on the elapsed time, so they are not
                // counted.
                boolean isCounted = frame[Frames.TYPE] == Frames.QUESTIONS || frame[Frames.TYPE] == Frames.REPLIES;
                if (isCounted) {
                    droppingRelay.compareAndSet(-1, relay);
                }
                boolean isDropped = frame[Frames.TYPE] >= Frames.QUESTIONS && droppingRelay.get() == relay;
                droppedCount.addAndGet(isDropped && isCounted ? 1 : 0);
                return isDropped ? List.of() : List.of(frame);
            };
            for (int subject = 1; subject <= 50; subject++) {
                assertThat(querier.fetchOutcome(PROVER, subject)).isEqualTo(answered(subject));
            }
            assertThat(droppedCount.get()).isBetween(1, 25);
            receiver.filter = (relay, frame) -> List.of(frame);
        }
    }

    @Test
    void replayedQuestionReachesNoProverAndGetsNoReply() {
        querier.postponeExpiry(prover);
        byte[] message = captureMessage(prover, Frames.QUESTIONS, 7);
        querier.warmUp(PROVER);
        prover.receivedSubjects.clear();
        long rejectedCount = prover.endpoint.getRejectedMessageCount();

        prover.injectFrames(0, List.of(message));
        prover.injectFrames(1, List.of(message));

        assertThat(prover.receivedSubjects).doesNotContain(7);
        assertThat(prover.endpoint.getRejectedMessageCount()).isEqualTo(rejectedCount + 2);
    }

    @Test
    void questionIsRejectedAfterEitherHostHasRestarted() {
        byte[] message = interceptQuestion(7);
        querier.close();
        TestHost restartedQuerier = fixture.startHost(QUERIER, querier.identity, 0, 1);
        prover.injectFrames(0, List.of(message));
        assertThat(prover.receivedSubjects).doesNotContain(7);

        querier = restartedQuerier;
        message = interceptQuestion(8);
        prover.close();
        TestHost restartedProver = fixture.startHost(PROVER, prover.identity, 0, 1);
        restartedProver.injectFrames(0, List.of(message));
        assertThat(restartedProver.receivedSubjects).doesNotContain(8);
        assertThat(querier.fetchOutcome(PROVER, 9)).isEqualTo(answered(9));
    }

    @Test
    void questionThatARelayDeliversAfterItsTimeoutReachesNoProver() throws InterruptedException {
        byte[] message = interceptQuestion(7);
        Thread.sleep(2L * Timing.REPLY_TIMEOUT_MILLIS);

        prover.injectFrames(0, List.of(message));

        assertThat(prover.receivedSubjects).doesNotContain(7);
    }

    @Test
    void firstQuestionThatARelayDeliversLateReachesNoProver() {
        querier = fixture.startHost(THIRD, 0, 1);
        byte[] message = interceptQuestion(7);
        prover.endpoint.peers.clockOffsetMillis = 2 * PeerClock.MESSAGE_LIFETIME_MILLIS;

        prover.injectFrames(0, List.of(message));

        Polling.waitUntil(
                () -> prover.endpoint.peers.findPeer(querier.getHostIndex()).findInbound() != null);
        prover.injectFrames(0, List.of());
        assertThat(prover.receivedSubjects).doesNotContain(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3_600_000, 3_600_000})
    void firstQuestionIsAnsweredWhateverTheWallClocksShow(int skewMillis) {
        TestHost third = fixture.startHost(THIRD, 0, 1);
        third.endpoint.peers.clockOffsetMillis = skewMillis;

        third.warmUp(PROVER);
    }

    @Test
    void replyToAnExpiredMessageCorrectsTheEstimateOfTheProversClock() {
        PeerClock clock = querier.endpoint.peers.findPeer(prover.getHostIndex()).clock;
        AtomicInteger lastSubject = new AtomicInteger();

        // A late reply to an earlier message may correct the estimate first, and the test then starts again.
        Polling.waitUntil(() -> {
            int subject = lastSubject.incrementAndGet();
            AtomicInteger messageCount = new AtomicInteger();
            // Counts the messages up to the first one whose question reaches the handler.
            prover.filter = (relay, frame) -> {
                if (frame[Frames.TYPE] == Frames.QUESTIONS && !prover.receivedSubjects.contains(subject)) {
                    messageCount.incrementAndGet();
                }
                return List.of(frame);
            };
            querier.endpoint.executeOnFirstLoop(loop -> {
                int laterMillis = loop.readMillis() + 600_000 * subject;
                clock.recordTime(laterMillis - 3_600_000, laterMillis);
            });
            return querier.fetchOutcome(PROVER, subject).equals(answered(subject)) && messageCount.get() > 1;
        });
    }

    @Test
    void replayedReplyAnswersNoLaterQuestion() {
        byte[] reply = captureMessage(querier, Frames.REPLIES, 7);
        querier.filter =
                (relay, frame) -> frame[Frames.TYPE] == Frames.REPLIES ? List.of(reply, frame, frame) : List.of(frame);

        assertThat(querier.fetchOutcome(PROVER, 8)).isEqualTo(answered(8));
        Polling.waitUntil(() -> querier.endpoint.getRejectedMessageCount() >= 2);
    }

    @Test
    void reorderedRepliesReachTheirOwnQuestions() {
        List<byte[]> withheld = new ArrayList<>();
        querier.filter = (relay, frame) -> {
            if (frame[Frames.TYPE] != Frames.REPLIES) {
                return List.of(frame);
            }
            withheld.add(0, frame);
            return withheld.size() < 3 ? List.of() : List.copyOf(withheld);
        };
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (int subject = 1; subject <= 3; subject++) {
            outcomes.addAll(querier.sendQuestions(QUERIER, PROVER, subject));
            int sent = subject;
            Polling.waitUntil(() -> prover.receivedSubjects.contains(sent));
        }
        assertThat(outcomes.stream().map(CompletableFuture::join))
                .containsExactly(answered(1), answered(2), answered(3));
    }

    @Test
    void everyChangedOrTruncatedMessageIsRejectedAndLeavesTheOriginalUsable() {
        querier.postponeExpiry(prover);
        byte[] message = interceptQuestion(7);
        int encapsulationOffset = Frames.HEADER_LENGTH + Long.BYTES + Integer.BYTES;
        for (int offset = Frames.SOURCE_SLOT; offset < message.length; offset++) {
            byte[] changed = message.clone();
            changed[offset] ^= 1;
            // Routing fields carry no content, and an established session does not read the encapsulation.
            boolean isUnused = (offset >= Frames.TARGET_SLOT && offset < Frames.SOURCE_HOST)
                    || (offset >= Frames.TARGET_HOST && offset < Frames.HEADER_LENGTH)
                    || (offset >= encapsulationOffset && offset < encapsulationOffset + Session.ENCAPSULATION_LENGTH);
            prover.injectFrames(0, isUnused ? List.of() : List.of(changed));
            prover.injectFrames(0, List.of(Arrays.copyOf(message, Math.max(Frames.HEADER_LENGTH, offset))));
        }
        assertThat(prover.receivedSubjects).doesNotContain(7);

        prover.injectFrames(0, List.of(message));
        assertThat(prover.receivedSubjects).containsOnlyOnce(7);
    }

    @Test
    void corruptedReplyIsAskedAgain() {
        AtomicInteger replyCount = new AtomicInteger();
        querier.filter = (relay, frame) -> {
            if (frame[Frames.TYPE] == Frames.REPLIES && replyCount.getAndIncrement() == 0) {
                frame[frame.length / 2] ^= 1;
            }
            return List.of(frame);
        };
        assertThat(querier.fetchOutcome(PROVER, 7)).isEqualTo(answered(7));
        assertThat(querier.endpoint.getRejectedMessageCount()).isEqualTo(1);
    }

    @Test
    void misroutedReflectedAndRelabeledMessagesAreRejected() {
        TestHost third = fixture.startHost(THIRD, 0, 1);
        byte[] message = interceptQuestion(7);
        Peer querierAtThird = third.endpoint.peers.findPeer(querier.getHostIndex());
        Peer thirdAtProver = prover.endpoint.peers.findPeer(third.getHostIndex());
        int hintOffset = Frames.HEADER_LENGTH + Long.BYTES;

        byte[] misrouted = message.clone();
        INT.set(misrouted, hintOffset, querierAtThird.keyHint);
        third.injectFrames(0, List.of(misrouted));
        byte[] relabeled = message.clone();
        INT.set(relabeled, Frames.SOURCE_HOST, third.getHostIndex());
        INT.set(relabeled, hintOffset, thirdAtProver.keyHint);
        prover.injectFrames(0, List.of(relabeled));
        byte[] reflected = message.clone();
        INT.set(reflected, Frames.SOURCE_HOST, prover.getHostIndex());
        querier.injectFrames(0, List.of(reflected));

        for (TestHost host : List.of(third, prover, querier)) {
            Polling.waitUntil(() -> host.endpoint.getRejectedMessageCount() > 0);
            assertThat(host.receivedSubjects).doesNotContain(7);
            assertThat(host.endpoint.getRejectedMessageCount()).isEqualTo(1);
        }
        prover.filter = (relay, frame) -> List.of(frame);
        assertThat(third.fetchOutcome(PROVER, 8)).isEqualTo(answered(8));
    }

    @Test
    void relaySeesNoContentAndOneLengthForEveryOutcome() {
        int subject = 0x11223344;
        assertThat(HexFormat.of().formatHex(captureMessage(prover, Frames.QUESTIONS, subject)))
                .doesNotContain("11223344");
        byte[] answer = captureMessage(querier, Frames.REPLIES, subject);
        assertThat(HexFormat.of().formatHex(answer)).doesNotContain("11223344").doesNotContain("5a5a5a5a");

        for (Refusal refusal : Refusal.values()) {
            prover.handler = (question, writer) -> writer.writeRefusal(question.id, refusal);
            List<byte[]> replies = querier.recordFrames(Frames.REPLIES);
            assertThat(querier.fetchOutcome(PROVER, 1).reason()).isNotEqualTo(Reason.NONE);
            assertThat(selectLatestMessage(replies)).hasSameSizeAs(answer);
        }
    }
}
