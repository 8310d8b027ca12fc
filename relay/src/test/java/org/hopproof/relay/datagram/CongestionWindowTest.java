package org.hopproof.relay.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Random;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionWindowTest {
    private static final int LENGTH = Datagrams.MAX_FRAGMENT_LENGTH;
    private static final int ROUND_TRIP_MILLIS = 80;

    private record Acknowledgement(long sequence, long receivedCount, long arrivalMillis) {}

    private final CongestionWindow window = new CongestionWindow();
    private final ArrayDeque<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private final Random random = new Random(3);
    private long nowMillis;
    private long receivedCount;

    private void exchangeProbe() {
        long sequence = window.recordDatagram(true, getNanos());
        window.recordAcknowledgement(sequence, ++receivedCount, getNanos());
    }

    private long getNanos() {
        return nowMillis * 1_000_000;
    }

    /** Offers datagrams to a bottleneck with a buffer of 20 ms, and returns how many were admitted. Rates are per ms. */
    private int simulatePath(int millis, int offeredRate, int capacity, double lossProbability) {
        int admittedCount = 0;
        int queuedCount = 0;
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            while (!acknowledgements.isEmpty() && acknowledgements.element().arrivalMillis <= nowMillis) {
                Acknowledgement next = acknowledgements.remove();
                window.recordAcknowledgement(next.sequence, next.receivedCount, getNanos());
            }
            queuedCount = Math.max(0, queuedCount - capacity);
            for (int count = 0;
                    count < offeredRate && window.admitFrame(random.nextInt(), LENGTH, 0, getNanos());
                    count++) {
                admittedCount++;
                long sequence = window.recordDatagram(true, getNanos());
                if (queuedCount < 20 * capacity && random.nextDouble() >= lossProbability) {
                    long arrivalMillis = nowMillis + ROUND_TRIP_MILLIS + queuedCount++ / capacity;
                    acknowledgements.add(new Acknowledgement(sequence, ++receivedCount, arrivalMillis));
                }
            }
        }
        return admittedCount;
    }

    @Test
    void nothingIsAdmittedBeforeAnAcknowledgement() {
        window.recordDatagram(true, 0);
        window.recordAcknowledgement(2, 2, 0);
        assertThat(window.admitFrame(0, 100, 0, 0)).isFalse();
    }

    @Test
    void rareLossesRefuseNothing() {
        exchangeProbe();
        assertThat(simulatePath(60_000, 1, 100, 0.001)).isEqualTo(60_000);
    }

    @Test
    void windowGrowsToAHighRateAndDecaysWhenUnused() {
        exchangeProbe();
        simulatePath(500, 20, 100, 0.001);
        assertThat(simulatePath(2_000, 20, 100, 0.001)).isEqualTo(40_000);
        for (int count = 0; count < 10; count++) {
            window.decayIfUnused();
        }
        assertThat(window.getSize()).isEqualTo(CongestionWindow.INITIAL_SIZE);
    }

    @Test
    void overloadSettlesNearTheCapacityWithFewLosses() {
        exchangeProbe();
        simulatePath(3_000, 50, 2, 0);
        long previousCount = receivedCount;
        int admittedCount = simulatePath(20_000, 50, 2, 0);
        assertThat(admittedCount).isBetween(20_000, 41_000);
        assertThat(receivedCount - previousCount).isGreaterThan(admittedCount * 97L / 100);
    }

    @Test
    void heavyLossShrinksTheWindow() {
        exchangeProbe();
        simulatePath(5_000, 2, 100, 0.2);
        assertThat(window.getSize()).isLessThan(2 * CongestionWindow.MIN_SIZE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.15, 0.3})
    void lossThatNoWindowEndsSuspendsThePathUntilItsNextTrial(double lossProbability) {
        exchangeProbe();
        simulatePath(10_000, 2, 100, lossProbability);
        exchangeProbe();
        assertThat(simulatePath(10_000, 2, 100, lossProbability)).isZero();

        nowMillis += Timing.AVOID_MILLIS;
        exchangeProbe();
        simulatePath(10_000, 1, 100, 0);
        assertThat(simulatePath(1_000, 1, 100, 0)).isEqualTo(1_000);
    }

    /** TCP crosses the same line, and each of its losses makes several messages late. */
    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.05})
    void lossThatTheParityRepairsNeverSuspendsThePath(double lossProbability) {
        for (int second = 0; second < 600; second++) {
            exchangeProbe();
            assertThat(simulatePath(1_000, 2, 100, lossProbability))
                    .as("the datagrams of second %d", second)
                    .isPositive();
        }
    }

    /** Simulates seconds with one pong each, of which every {@code latePongInterval}th is late. Returns those without a datagram. */
    private int countSuspendedSeconds(int seconds, double lossProbability, int latePongInterval) {
        int suspendedCount = 0;
        for (int second = 1; second <= seconds; second++) {
            exchangeProbe();
            window.recordConnectionRoundTrip(ROUND_TRIP_MILLIS + (second % latePongInterval == 0 ? 200 : second % 7));
            if (simulatePath(1_000, 2, 100, lossProbability) == 0) {
                suspendedCount++;
            }
        }
        return suspendedCount;
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.15})
    void pathStaysInUseWhileTheConnectionLosesPacketsToo(double lossProbability) {
        countSuspendedSeconds(10, lossProbability, 5);
        assertThat(countSuspendedSeconds(600, lossProbability, 5)).isZero();
    }

    @Test
    void suspensionFollowsTheConnectionsLoss() {
        assertThat(countSuspendedSeconds(10, 0.3, Integer.MAX_VALUE)).isPositive();
        countSuspendedSeconds(14, 0.3, 2);
        assertThat(countSuspendedSeconds(10, 0.3, 5)).isZero();

        countSuspendedSeconds(32, 0.3, Integer.MAX_VALUE);
        assertThat(countSuspendedSeconds(200, 0.3, 40)).isGreaterThan(170);
    }

    /** Two or three of 32 pongs are late, as when the connection loses 3% each way. */
    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5})
    void connectionThatLosesFarLessDoesNotEndASuspension(double lossProbability) {
        assertThat(countSuspendedSeconds(600, lossProbability, 12)).isGreaterThan(510);
    }

    @Test
    void silenceStopsDatagramsUntilAProbeIsAcknowledged() {
        exchangeProbe();
        assertThat(simulatePath(400, 50, 100, 1)).isLessThan(CongestionWindow.INITIAL_SIZE);
        exchangeProbe();
        assertThat(simulatePath(1, 1, 100, 1)).isOne();
        nowMillis += Timing.MAX_ROUND_TRIP_MILLIS;
        assertThat(simulatePath(1_000, 1, 100, 0)).isZero();
        exchangeProbe();
        assertThat(simulatePath(1, 1, 100, 0)).isOne();
    }

    @Test
    void floodLeavesHalfOfTheWindowToOtherFlows() {
        exchangeProbe();
        int pendingBytes = 0;
        while (window.admitFrame(1, LENGTH, pendingBytes, 0)) {
            pendingBytes += LENGTH;
        }
        assertThat(pendingBytes / LENGTH).isLessThanOrEqualTo(CongestionWindow.INITIAL_SIZE / 2);
        assertThat(window.admitFrame(2, LENGTH, pendingBytes, 0)).isTrue();
    }
}
