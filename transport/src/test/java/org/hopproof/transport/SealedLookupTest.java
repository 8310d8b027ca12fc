package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.BundleWriter;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prover's host offers a bundle to relay 2, and a verifier's host looks its answers up at relays 0 and 1. */
@Timeout(120)
class SealedLookupTest implements SealedAnswerSource.Listener {
    private static final int PROVER = 1;
    private static final int ENTRY_COUNT = 4 * LookupQueue.BATCH_SIZE;
    private static final String MISS = "miss";
    private static final String AWAITED = "awaited";
    private static final String REFUSED = "refused";

    /** Indexed by tag, and confined to the verifier's event loop. */
    private final List<CompletableFuture<String>> outcomes = new ArrayList<>();

    private final AtomicInteger surplusOutcomeCount = new AtomicInteger();
    private TransportFixture fixture;
    private TestHost prover;
    private TestHost verifier;
    private SealedAnswerSource source;
    private Bundle bundle;
    private BundlePublisher.Offer offer;
    private List<String> expectedAnswers;

    @BeforeEach
    void publishBundle() throws IOException {
        fixture = new TransportFixture(3);
        prover = fixture.startHost(PROVER, 2);
        verifier = fixture.startHost(2, 0, 1);
        source = verifier.endpoint.createSource(verifier.eventLoop, this);
        byte[] root = createRoot(1);
        bundle = new BundleWriter(PROVER, 1, root, 608, ENTRY_COUNT)
                .buildBundle(
                        root,
                        fixture.keysByAsn.get(PROVER).getSigner(),
                        fixture.network.log.getFederation().publicKey());
        expectedAnswers = IntStream.range(0, ENTRY_COUNT)
                .mapToObj(index -> ByteBufUtil.hexDump(bundle.copySealedAnswer(index)))
                .toList();
        offer = prover.endpoint.getBundlePublisher().offerBundle(PROVER, root, bundle::toBytes);
        commitEpoch(1);
        waitUntil(() -> offer.getStoredRelayCount() == 1);
        for (int relayIndex = 0; relayIndex < 2; relayIndex++) {
            dropResults(relayIndex);
            waitForAnswers();
        }
        dropResults();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
        assertThat(surplusOutcomeCount).hasValue(0);
    }

    @Test
    void offerIsRepeatedUntilItsRelayConfirmsIt() {
        AtomicInteger confirmationCount = new AtomicInteger();
        prover.filter = (relay, frame) -> frame[Frames.TYPE] == Frames.BUNDLES
                        && frame[Frames.CODE] == BundleFrames.STORED
                        && confirmationCount.getAndIncrement() == 0
                ? List.of()
                : List.of(frame);
        offer.withdraw();

        offer = prover.endpoint.getBundlePublisher().offerBundle(PROVER, createRoot(1), bundle::toBytes);

        waitUntil(() -> offer.getStoredRelayCount() == 1);
    }

    @Test
    void offerSettlesOnARefusalForItsSizeAndNotWithoutAReply() {
        assertThat(offer.whenSettled()).succeedsWithin(Duration.ofMinutes(1));
        offer.withdraw();
        List<byte[]> replies = new CopyOnWriteArrayList<>();
        prover.filter = (relay, frame) ->
                frame[Frames.TYPE] == Frames.BUNDLES && frame[Frames.CODE] == BundleFrames.STORED && replies.add(frame)
                        ? List.of()
                        : List.of(frame);
        offer = prover.endpoint.getBundlePublisher().offerBundle(PROVER, createRoot(1), bundle::toBytes);
        waitUntil(() -> !replies.isEmpty());
        assertThat(offer.whenSettled()).isNotDone();

        replies.get(0)[Frames.CODE] = BundleFrames.OVERSIZED;
        prover.injectFrames(2, List.of(replies.get(0)));

        assertThat(offer.whenSettled()).isDone();
        assertThat(offer.getStoredRelayCount()).isZero();
    }

    private static byte[] createRoot(int epoch) {
        byte[] root = new byte[32];
        Arrays.fill(root, (byte) epoch);
        return root;
    }

    private void commitEpoch(int epoch) {
        Directory directory = fixture.network.log.getDirectory();
        NetworkKeys keys = fixture.keysByAsn.get(PROVER);
        fixture.network
                .log
                .appendAll(List.of(
                        Commands.commit(directory, PROVER, keys, epoch, directory.getSize(), createRoot(epoch))))
                .join();
    }

    private void dropResults(Integer... relayIndexes) {
        verifier.filter = (relay, frame) -> frame[Frames.TYPE] == Frames.LOOKUP_RESULTS
                        && List.of(relayIndexes).contains(relay)
                ? List.of()
                : List.of(frame);
    }

    /** Looks up every id of the bundle, XORed with {@code idMask}, in one pass of the event loop. */
    private List<String> lookUpEntries(int epoch, long idMask) {
        List<CompletableFuture<String>> futures = verifier.eventLoop
                .submit(() -> IntStream.range(0, ENTRY_COUNT)
                        .mapToObj(
                                index -> requestAnswer(epoch, bundle.getIdHigh(index), bundle.getIdLow(index) ^ idMask))
                        .toList())
                .syncUninterruptibly()
                .getNow();
        return futures.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<String> requestAnswer(int epoch, long idHigh, long idLow) {
        CompletableFuture<String> outcome = new CompletableFuture<String>().orTimeout(60, TimeUnit.SECONDS);
        outcomes.add(outcome);
        if (!source.requestSealedAnswer(PROVER, epoch, idHigh, idLow, bundle.getSealedLength(), outcomes.size() - 1)) {
            outcome.complete(REFUSED);
        }
        return outcome;
    }

    /** A loaded machine may time a lookup out, but an answer under another lookup's tag fails at once. */
    private void waitForAnswers() {
        waitUntil(() -> {
            List<String> answers = lookUpEntries(1, 0);
            for (int index = 0; index < ENTRY_COUNT; index++) {
                assertThat(answers.get(index)).isIn(expectedAnswers.get(index), MISS, AWAITED, REFUSED);
            }
            return answers.equals(expectedAnswers);
        });
    }

    @Test
    void unknownIdIsAMissAndAnUnsentEpochIsAwaited() {
        waitUntil(() -> lookUpEntries(1, 1).stream().allMatch(MISS::equals));
        commitEpoch(2);
        waitUntil(() -> lookUpEntries(2, 0).stream().allMatch(AWAITED::equals));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lookupsUseTheSurvivingRelayAndAreRefusedWithoutOne(int relayIndex) {
        fixture.network.relays.get(relayIndex).close();
        waitForAnswers();
        fixture.network.relays.get(1 - relayIndex).close();
        waitUntil(() -> lookUpEntries(1, 0).stream().allMatch(REFUSED::equals));
    }

    @Test
    void lookupsInFlightAtAStalledRelayAreAnsweredByTheOther() {
        waitUntil(() -> {
            dropResults();
            waitForAnswers();
            AtomicInteger stalledRelay = new AtomicInteger(-1);
            verifier.filter = (relay, frame) -> {
                boolean hasAnswers =
                        frame[Frames.TYPE] == Frames.LOOKUP_RESULTS && frame.length > bundle.getSealedLength();
                if (hasAnswers) {
                    stalledRelay.compareAndSet(-1, relay);
                }
                return hasAnswers && stalledRelay.get() == relay ? List.of() : List.of(frame);
            };
            return lookUpEntries(1, 0).equals(expectedAnswers);
        });
    }

    @Test
    void lookupsEndAsMissesWhileBothRelaysStallAndThenResume() {
        waitForAnswers();
        dropResults(0, 1);
        assertThat(lookUpEntries(1, 0)).containsOnly(MISS);
        dropResults();
        waitForAnswers();
    }

    @Test
    void duplicatedResultsGiveOneOutcome() {
        verifier.filter =
                (relay, frame) -> frame[Frames.TYPE] == Frames.LOOKUP_RESULTS ? List.of(frame, frame) : List.of(frame);
        waitForAnswers();
        assertThat(surplusOutcomeCount).hasValue(0);
    }

    @Test
    void offerCompletesWhenStoredAndWhenItsBuildFails() {
        offer.whenSent().join();
        BundlePublisher.Offer mismatched =
                prover.endpoint.getBundlePublisher().offerBundle(PROVER, createRoot(2), bundle::toBytes);
        mismatched.whenSent().join();
        assertThat(mismatched.getStoredRelayCount()).isZero();
        fixture.network.relays.get(2).close();
        waitUntil(() -> offer.getStoredRelayCount() == 0);
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        completeOutcome(tag, ByteBufUtil.hexDump(bytes, offset, length));
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        completeOutcome(tag, isAwaited ? AWAITED : MISS);
    }

    @Override
    public void onSealedBatchEnd() {}

    private void completeOutcome(int tag, String outcome) {
        if (!outcomes.get(tag).complete(outcome)) {
            surplusOutcomeCount.incrementAndGet();
        }
    }
}
