package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One event loop's lookups at two relays that grant it any window, over rate-limited links, in virtual time. The caller refuses what exceeds the window. */
class LookupOverloadTest implements SealedAnswerSource.Listener {
    /** Two rounds of this fit a verifier's deadline. */
    private static final int ROUND_MILLIS = 90;

    private static final int MAX_MISS_MILLIS = 90;
    private static final int MAX_TIMEOUT_MILLIS = Timing.REPLY_TIMEOUT_MILLIS + 2 * Timing.TIMER_MILLIS;

    private final RelayedLookups lookups = new RelayedLookups(this::startTimer, new byte[Frames.MAX_LENGTH]);
    private final List<RateLimitedRelay> relays = List.of(new RateLimitedRelay(), new RateLimitedRelay());
    private final Int2IntOpenHashMap startMillisByTag = new Int2IntOpenHashMap();
    private final IntSummaryStatistics answerMillis = new IntSummaryStatistics();
    private final IntSummaryStatistics missMillis = new IntSummaryStatistics();
    private int grant = SealedAnswerSource.INITIAL_WINDOW_SIZE;
    private boolean isTimerRunning;
    private int nowMillis;
    private int nextTag;
    private int timelyCount;
    private int refusedCount;
    private int timeoutCount;

    /** The results that each relay cannot send because of the live question that follows a miss. */
    private int missCost;

    private record Lookup(int position, int tag, int dueMillis) {}

    private final class RateLimitedRelay implements LookupLink {
        final ArrayDeque<Lookup> queue = new ArrayDeque<>();
        final RoundTripEstimator pings = new RoundTripEstimator();
        int resultsPerSecond = 1_000_000;
        int roundTripMillis = 2;
        int delayMillis;
        IntPredicate isWithheld = tag -> false;
        double credit;
        int pingCount;
        boolean answersPings;

        @Override
        public int sendPing() {
            return ++pingCount;
        }

        @Override
        public boolean hasPong(int pingNumber) {
            return answersPings;
        }

        @Override
        public int getRelayIndex() {
            return relays.indexOf(this);
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public boolean isPeerDraining() {
            return false;
        }

        @Override
        public int getRoundTripMillis() {
            return pings.getMillis();
        }

        /** A pong waits behind the results. */
        void sendPong() {
            pings.addSample(roundTripMillis + (queue.isEmpty() ? 0 : Math.max(0, nowMillis - queue.peek().dueMillis)));
        }

        @Override
        public void sendLookups(ByteBuf frame) {
            for (int offset = Frames.HEADER_LENGTH;
                    offset < frame.writerIndex();
                    offset += LookupFrames.LOOKUP_LENGTH) {
                queue.add(new Lookup(
                        frame.getInt(offset),
                        frame.getInt(offset + LookupFrames.PROVER),
                        nowMillis + roundTripMillis + delayMillis));
            }
        }

        void sendResults() throws IOException {
            credit = Math.min(credit, 1) + resultsPerSecond / 1000.0;
            while (credit >= 1 && !queue.isEmpty() && queue.peek().dueMillis <= nowMillis) {
                credit--;
                Lookup lookup = queue.remove();
                if (!isWithheld.test(lookup.tag)) {
                    sendResult(lookup.position);
                }
            }
            lookups.endBatch();
        }

        void sendResult(int position) throws IOException {
            ByteBuf frame = Unpooled.buffer();
            Frames.beginFrame(frame, Frames.LOOKUP_RESULTS, 0);
            frame.setInt(LookupFrames.GRANT, grant);
            lookups.receiveResults(
                    this, frame.writeInt(position).writeShort(Long.BYTES).writeLong(0));
        }
    }

    @BeforeEach
    void connectRelays() {
        lookups.setListener(this);
        relays.forEach(relay -> lookups.addLink(relay, relay.getRelayIndex() == 0));
    }

    private void startTimer() {
        isTimerRunning = true;
    }

    private void setRates(int firstPerSecond, int secondPerSecond) {
        relays.get(0).resultsPerSecond = firstPerSecond;
        relays.get(1).resultsPerSecond = secondPerSecond;
    }

    private void offerLookups(int count) {
        for (int index = 0; index < count; index++) {
            if (startMillisByTag.size() >= lookups.getWindowSize()) {
                refusedCount++;
                continue;
            }
            int tag = nextTag++;
            startMillisByTag.put(tag, nowMillis);
            if (!lookups.requestSealedAnswer(tag, 1, 0, 0, 0, tag)) {
                onSealedMiss(tag, false);
            }
        }
    }

    private void runLoad(int lookupsPerSecond, int durationMillis) throws IOException {
        for (int endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            if (nowMillis % Timing.REPLY_TIMEOUT_MILLIS == 0) {
                relays.forEach(RateLimitedRelay::sendPong);
            }
            offerLookups(lookupsPerSecond / 1000);
            lookups.flushLookups();
            nowMillis++;
            for (RateLimitedRelay relay : relays) {
                relay.sendResults();
            }
            if (isTimerRunning && nowMillis % Timing.TIMER_MILLIS == 0) {
                isTimerRunning = lookups.checkTimeouts(Timing.TIMER_MILLIS);
            }
            if (nowMillis % Timing.TICK_MILLIS == 0) {
                lookups.runTick();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1000, 1000, 2", "2500, 2500, 2", "2500, 2500, 10", "9000, 1000, 2", "25000, 25000, 3"})
    void overloadedRelaysDeliverTheirCapacityInTime(int firstRate, int secondRate, int overloadFactor)
            throws IOException {
        setRates(firstRate, secondRate);
        missCost = 1;
        int capacity = firstRate + secondRate;

        runLoad(overloadFactor * capacity, 5_000);

        assertThat(missMillis.getCount()).isZero();
        assertThat(timelyCount).isGreaterThan((int) (0.9 * 5 * capacity));
    }

    @Test
    void queuedPongsDoNotLengthenTheWaitInALongOverload() throws IOException {
        setRates(2_500, 2_500);
        runLoad(10_000, 60_000);

        assertThat(answerMillis.getAverage()).isLessThan(1.5 * Timing.RETRY_MILLIS);
    }

    @Test
    void aWholeWindowAtBusyRelaysCausesNoMiss() throws IOException {
        setRates(2_500, 2_500);
        offerLookups(SealedAnswerSource.INITIAL_WINDOW_SIZE);
        runLoad(0, 450);

        assertThat(answerMillis.getCount()).isEqualTo(SealedAnswerSource.INITIAL_WINDOW_SIZE);
    }

    @Test
    void windowExceedsItsInitialSizeOnlyAtFastRelays() throws IOException {
        grant = Integer.MAX_VALUE;
        setRates(10_000, 10_000);
        runLoad(40_000, 500);
        assertThat(lookups.getWindowSize()).isLessThanOrEqualTo(SealedAnswerSource.INITIAL_WINDOW_SIZE);

        setRates(200_000, 200_000);
        runLoad(500_000, 500);

        assertThat(lookups.getWindowSize()).isEqualTo(4 * SealedAnswerSource.INITIAL_WINDOW_SIZE);
    }

    @Test
    void windowHasTheGrantsOfBothFastRelays() throws IOException {
        grant = 1_500;
        setRates(200_000, 200_000);

        runLoad(300_000, 100);

        assertThat(lookups.getWindowSize()).isEqualTo(2 * grant);
    }

    @Test
    void windowOpensAfterAnOverload() throws IOException {
        setRates(1_000, 1_000);
        runLoad(10_000, 1_000);
        setRates(1_000_000, 1_000_000);
        runLoad(200_000, 20);
        refusedCount = 0;
        runLoad(200_000, 100);

        assertThat(refusedCount).isZero();
    }

    @Test
    void distantRelaysKeepTheWholeWindow() throws IOException {
        relays.forEach(relay -> relay.roundTripMillis = 100);
        runLoad(0, Timing.TICK_MILLIS);
        runLoad(19_000, 2_000);

        assertThat(refusedCount).isZero();
        assertThat(missMillis.getCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 35, 40, 50, 60, 65, 70, 80, 100, 150})
    void windowFollowsARouteThatBecomesLongerUnderLoad(int roundTripMillis) throws IOException {
        runLoad(10_000, 100);
        relays.forEach(relay -> relay.roundTripMillis = roundTripMillis);
        runLoad(10_000, (RoundTripEstimator.WINDOW_SIZE + 1) * Timing.REPLY_TIMEOUT_MILLIS);
        long initialCount = answerMillis.getCount();
        runLoad(10_000, 1_000);

        assertThat(answerMillis.getCount() - initialCount).isGreaterThan(9_900);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 350})
    void stalledOrTricklingRelaysCauseNoMiss(int resultsPerSecond) throws IOException {
        runLoad(5_000, 103);
        setRates(resultsPerSecond, resultsPerSecond);
        runLoad(5_000, resultsPerSecond == 0 ? Timing.REPLY_TIMEOUT_MILLIS : 3_000);

        assertThat(missMillis.getCount()).isZero();
    }

    @Test
    void relaysThatAnswerPingsAndNoLookupCauseMissesInTimeAndAreUsedAgain() throws IOException {
        runLoad(5_000, 103);
        setRates(0, 0);
        relays.forEach(relay -> relay.answersPings = true);
        runLoad(5_000, 2_000);

        assertThat(missMillis.getCount()).isGreaterThan(8_500);
        assertThat(missMillis.getMax()).isLessThanOrEqualTo(MAX_MISS_MILLIS);

        setRates(1_000_000, 1_000_000);
        runLoad(0, 100);
        timelyCount = 0;
        runLoad(5_000, 100);
        assertThat(timelyCount).isGreaterThan(480);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 500, 2_000})
    void oneSlowRelayCausesNoMissOrRefusal(int resultsPerSecond) throws IOException {
        setRates(resultsPerSecond, 1_000_000);
        for (int burst = 0; burst < 20; burst++) {
            offerLookups(1_000);
            runLoad(5_000, 100);
        }

        assertThat(missMillis.getCount()).isZero();
        assertThat(refusedCount).isZero();
        assertThat(answerMillis.getMax()).isLessThan(50);
    }

    @Test
    void repeatingALookupDoesNotExtendItsTimeout() throws IOException {
        setRates(0, 0);
        offerLookups(1);
        runLoad(0, MAX_TIMEOUT_MILLIS);

        assertThat(relays).allMatch(relay -> relay.queue.size() == 1);
        assertThat(timeoutCount).isOne();
    }

    @Test
    void busyRelaysCannotDelayASingleLookup() throws IOException {
        setRates(2_500, 2_500);
        runLoad(10_000, 1_000);
        int withheldTag = nextTag;
        relays.forEach(relay -> relay.isWithheld = tag -> tag == withheldTag);
        runLoad(10_000, 1_000);

        assertThat(missMillis.getCount()).isOne();
        assertThat(missMillis.getMax()).isLessThanOrEqualTo(MAX_MISS_MILLIS);
    }

    @Test
    void repeatedAndUnknownResultsAreNoProgress() throws IOException {
        setRates(0, 0);
        relays.forEach(relay -> relay.answersPings = true);
        offerLookups(1_000);
        while (nowMillis < MAX_MISS_MILLIS) {
            runLoad(0, 1);
            for (RateLimitedRelay relay : relays) {
                relay.sendResult(0);
                relay.sendResult(1_000_000 + nowMillis);
            }
        }

        assertThat(missMillis.getCount()).isEqualTo(1_000 - relays.size());
    }

    @Test
    void minimalProgressHoldsALookupForASecondAtMost() throws IOException {
        setRates(450, 450);
        offerLookups(SealedAnswerSource.INITIAL_WINDOW_SIZE);
        runLoad(0, Timing.REPLY_TIMEOUT_MILLIS + Timing.TIMER_MILLIS);

        assertThat(startMillisByTag.size()).isZero();
    }

    @Test
    void resultsBehindLiveRepliesCauseNoMiss() throws IOException {
        relays.forEach(relay -> relay.delayMillis = 150);
        runLoad(5_000, 1_000);

        assertThat(missMillis.getCount()).isZero();
        assertThat(answerMillis.getCount()).isPositive();
    }

    private int completeLookup(int tag) {
        assertThat(startMillisByTag.containsKey(tag)).isTrue();
        return nowMillis - startMillisByTag.remove(tag);
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        int elapsedMillis = completeLookup(tag);
        answerMillis.accept(elapsedMillis);
        timelyCount += elapsedMillis <= ROUND_MILLIS ? 1 : 0;
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        missMillis.accept(completeLookup(tag));
        relays.forEach(relay -> relay.credit -= missCost);
    }

    @Override
    public void onSealedTimeout(int tag) {
        assertThat(completeLookup(tag)).isBetween(Timing.REPLY_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        timeoutCount++;
    }

    @Override
    public void onSealedBatchEnd() {}
}
