package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.transport.TransportFixture.answered;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Polling;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateProverTest {
    private static final int QUERIER = 1;
    private static final int DELAY_MILLIS = 200;
    private static final int OFFERED_COUNT = 2 * ReplyDelays.LATE_WINDOW_SIZE;

    /** No other prover is asked, as beside sealed answers. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lateProversHaveTheirOwnLimitAndLeaveTheAdmissionWindowOpen(int lateCount) throws Exception {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(QUERIER, 0);
            int[] provers = IntStream.rangeClosed(2, 1 + lateCount).toArray();
            for (int prover : provers) {
                fixture.startHost(prover, 0);
                querier.warmUp(prover);
            }
            querier.filter = (relay, frame) -> {
                if (frame[Frames.TYPE] != Frames.REPLIES) {
                    return List.of(frame);
                }
                executor.schedule(() -> querier.injectFrames(0, List.of(frame)), DELAY_MILLIS, TimeUnit.MILLISECONDS);
                return List.of();
            };
            AtomicBoolean isIsolated = new AtomicBoolean();
            Runnable load = () -> {
                for (int prover : provers) {
                    boolean isRefused = querier.sendQuestions(QUERIER, prover, new int[20]).stream()
                            .anyMatch(outcome ->
                                    outcome.isDone() && outcome.join().reason() == Reason.OVERLOADED);
                    int delayMillis = CompletableFuture.supplyAsync(
                                    querier.sender::getQueueDelayMillis, querier.eventLoop)
                            .join();
                    isIsolated.compareAndSet(false, isRefused && delayMillis == 0);
                }
            };
            executor.scheduleAtFixedRate(load, 0, 10, TimeUnit.MILLISECONDS);

            Polling.waitUntil(isIsolated::get);

            querier.filter = (relay, frame) -> List.of(frame);
            querier.eventLoop.submit(executor::shutdown).sync();
            executor.awaitTermination(60, TimeUnit.SECONDS);
            Polling.waitUntil(() ->
                    querier.sendQuestions(QUERIER, provers[0], new int[2 * ReplyDelays.LATE_WINDOW_SIZE]).stream()
                            .map(CompletableFuture::join)
                            .allMatch(answered(0)::equals));
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void standbyGetsTheQuestionsThatExceedTheLimitOfALateHost() throws Exception {
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(QUERIER, 0);
            TestHost lateHost = fixture.startHost(2, 0);
            querier.warmUp(2);
            TestHost standby = fixture.startHost(2, 0);
            Polling.waitUntil(() -> querier.endpoint.peers.findPeer(standby.getHostIndex()) != null);

            List<Integer> acceptedCounts = countAcceptedQuestions(querier, List.of(lateHost));

            assertThat(acceptedCounts).containsExactly(OFFERED_COUNT);
        }
    }

    /** Pings are not delayed, so the reported round trips of both hosts stay equal, as they do for the first seconds. */
    @Test
    void questionsLeaveALateHostForItsTimelyStandbyAndReturn() throws Exception {
        ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(QUERIER, 0);
            TestHost lateHost = fixture.startHost(2, 0);
            querier.warmUp(2);
            TestHost standby = fixture.startHost(2, 0);
            Polling.waitUntil(() -> querier.endpoint.peers.findPeer(standby.getHostIndex()) != null);
            lateHost.filter = (relay, frame) -> {
                if (frame[Frames.TYPE] != Frames.QUESTIONS) {
                    return List.of(frame);
                }
                delayer.schedule(() -> lateHost.injectFrames(0, List.of(frame)), DELAY_MILLIS, TimeUnit.MILLISECONDS);
                return List.of();
            };

            // The questions of one try span five late replies, each of which shows that the host is up.
            Polling.waitUntil(() -> isAskedAlone(querier, standby, lateHost, 5 * DELAY_MILLIS / 10));

            lateHost.filter = (relay, frame) -> List.of(frame);
            Peer latePeer = querier.endpoint.peers.findPeer(lateHost.getHostIndex());
            Polling.waitUntil(() -> {
                // The fixture has no health monitor. Its probes would renew a round trip that a stall has inflated.
                querier.endpoint.executeOnFirstLoop(loop -> loop.sender.probePeer(latePeer));
                return isAskedAlone(querier, lateHost, standby, 1);
            });
        } finally {
            delayer.shutdownNow();
        }
    }

    /** Returns whether {@code host} answers {@code questionCount} questions, 10 ms apart, while {@code other} receives none. */
    private static boolean isAskedAlone(TestHost querier, TestHost host, TestHost other, int questionCount) {
        host.receivedSubjects.clear();
        other.receivedSubjects.clear();
        for (int subject = 0; subject < questionCount; subject++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            if (!querier.fetchOutcome(host.asn, subject).equals(answered(subject))
                    || !other.receivedSubjects.isEmpty()) {
                return false;
            }
        }
        return true;
    }

    @Test
    void lateHostThatFillsTheLimitLeavesAShareToAnother() throws Exception {
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(QUERIER, 0);
            List<TestHost> lateHosts = List.of(fixture.startHost(2, 0), fixture.startHost(3, 0));
            lateHosts.forEach(host -> querier.warmUp(host.asn));

            assertThat(countAcceptedQuestions(querier, lateHosts))
                    .containsExactly(ReplyDelays.LATE_WINDOW_SIZE, ReplyDelays.LATE_WINDOW_SIZE / 2);
        }
    }

    @Test
    void lateHostDoesNotDelayTheRetriesOfOthers() throws Exception {
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(QUERIER, 0);
            List<TestHost> hosts = List.of(fixture.startHost(2, 0), fixture.startHost(3, 0));
            hosts.forEach(host -> querier.warmUp(host.asn));
            CompletableFuture<List<Integer>> retryCounts = new CompletableFuture<>();

            querier.endpoint.executeOnFirstLoop(loop -> {
                RelayedSender sender = new RelayedSender(loop, querier.endpoint.peers);
                Directory directory = querier.endpoint.peers.getDirectory();
                List<Destination> destinations = hosts.stream()
                        .map(host -> sender.getDestination(querier.endpoint.peers.findPeer(host.getHostIndex())))
                        .toList();
                int nowMillis = loop.getPassMillis();
                sender.delays.addDelaySample(destinations.get(0), 10_000, nowMillis - 1_000);
                IntStream.range(0, 1_000)
                        .forEach(i -> sender.delays.addDelaySample(destinations.get(0), 10_000, nowMillis));
                hosts.forEach(host -> sender.sendQuestion(directory, directory.findIndex(host.asn), new Question(), 0));
                sender.checkTimeouts(5_000, nowMillis);
                retryCounts.complete(destinations.stream()
                        .map(destination -> destination.retryCount)
                        .toList());
            });

            assertThat(retryCounts.get(60, TimeUnit.SECONDS)).containsExactly(0, 1);
        }
    }

    /** Marks {@code lateHosts} as late, and asks each one's prover in turn. One task does it all, so no reply intervenes. */
    private static List<Integer> countAcceptedQuestions(TestHost querier, List<TestHost> lateHosts) {
        CompletableFuture<List<Integer>> counts = new CompletableFuture<>();
        querier.endpoint.executeOnFirstLoop(loop -> {
            RelayedSender sender = new RelayedSender(loop, querier.endpoint.peers);
            Directory directory = querier.endpoint.peers.getDirectory();
            List<Integer> acceptedCounts = new ArrayList<>();
            for (TestHost host : lateHosts) {
                LateReplyDetector lateReplyDetector =
                        sender.getDestination(querier.endpoint.peers.findPeer(host.getHostIndex())).lateReplyDetector;
                lateReplyDetector.addSample(DELAY_MILLIS, loop.getPassMillis() - 1_000);
                lateReplyDetector.addSample(DELAY_MILLIS, loop.getPassMillis());
                int acceptedCount = 0;
                for (int tag = 0; tag < OFFERED_COUNT; tag++) {
                    Reason reason = sender.sendQuestion(directory, directory.findIndex(host.asn), new Question(), tag);
                    acceptedCount += reason == Reason.NONE ? 1 : 0;
                }
                acceptedCounts.add(acceptedCount);
            }
            counts.complete(acceptedCounts);
        });
        return counts.orTimeout(60, TimeUnit.SECONDS).join();
    }

    @Test
    void hostIsLateAfterASecondOfMostlyLateRepliesAndRecoversWithoutThem() {
        LateReplyDetector lateReplyDetector = new LateReplyDetector();
        for (int millis = 0; millis <= 1_000; millis++) {
            assertThat(lateReplyDetector.isPersistent(millis)).isFalse();
            lateReplyDetector.addSample(millis % 10 == 5 ? 0 : DELAY_MILLIS, millis);
        }

        assertThat(lateReplyDetector.isPersistent(1_000)).isTrue();
        assertThat(lateReplyDetector.isPersistent(2_001)).isFalse();
        for (int millis = 1_001; millis <= 1_016; millis++) {
            lateReplyDetector.addSample(0, millis);
        }
        assertThat(lateReplyDetector.isPersistent(1_016)).isFalse();
    }
}
