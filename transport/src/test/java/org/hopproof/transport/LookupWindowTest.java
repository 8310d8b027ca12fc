package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.net.KnownIssue;
import org.hopproof.transport.LookupSimulation.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The windows of many hosts that share relays. */
class LookupWindowTest {
    private static final int RESULTS_PER_SECOND = 40_000;
    private static final int IDLE_MILLIS = 400;

    private interface Scenario {
        Statistics runScenario(LookupSimulation simulation) throws IOException;
    }

    /** The hosts have measured the idle round trip of 2 ms. */
    private static LookupSimulation createSimulation(int relayCount, int hostCount) throws IOException {
        LookupSimulation simulation = new LookupSimulation(relayCount, RESULTS_PER_SECOND);
        simulation.addHosts(hostCount);
        simulation.runLoad(0, IDLE_MILLIS);
        return simulation;
    }

    /** Returns the share of lookups that are timely with the maximum window, less that with the hosts' own. */
    private static double measureLoss(int relayCount, int hostCount, Scenario scenario) throws IOException {
        LookupSimulation reference = createSimulation(relayCount, hostCount);
        reference.isWindowFixed = true;
        Statistics expected = scenario.runScenario(reference);
        Statistics actual = scenario.runScenario(createSimulation(relayCount, hostCount));
        assertThat(expected.timelyCount).isGreaterThan(expected.offeredCount / 2);
        return (double) (expected.timelyCount - actual.timelyCount) / expected.offeredCount;
    }

    @ParameterizedTest
    @CsvSource({"1, 35, 0", "2, 40, 5", "1, 60, 0", "2, 60, 0", "2, 2, 30", "1, 25, 30", "2, 25, 30", "2, 40, 15"})
    void jitterAndDelayUpTo60MillisCauseNoLateLookup(int relayCount, int roundTripMillis, int maxJitterMillis)
            throws IOException {
        double loss = measureLoss(relayCount, 2, simulation -> {
            simulation.runLoad(10_000, 300);
            simulation.roundTripMillis = roundTripMillis;
            simulation.maxJitterMillis = maxJitterMillis;
            return simulation.runLoad(10_000, 3_000);
        });

        assertThat(loss).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, true, false", "4, true, false", "4, false, true", "4, true, true"})
    void windowAddsLittleToTheLossOfStalls(int relayCount, boolean hasRelayStalls, boolean hasHostStalls)
            throws IOException {
        double loss = measureLoss(relayCount, 4 * relayCount, simulation -> {
            simulation.hasRelayStalls = hasRelayStalls;
            simulation.hasHostStalls = hasHostStalls;
            simulation.maxJitterMillis = 5;
            return simulation.runLoad(3_000, 10_000);
        });

        assertThat(loss).isLessThan(0.001);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 30})
    void windowAddsLittleToTheLossOfStallsInALargeFederation(int maxJitterMillis) throws IOException {
        double loss = measureLoss(110, 900, simulation -> {
            simulation.hasRelayStalls = true;
            simulation.hasHostStalls = true;
            simulation.roundTripMillis = 10;
            simulation.maxJitterMillis = maxJitterMillis;
            return simulation.runLoad(1_000, 2_000);
        });

        assertThat(loss).isLessThan(0.001);
    }

    @ParameterizedTest
    @CsvSource({"100, 30", "250, 5", "250, 30"})
    void coldBurstThatTheRelaysAnswerInTimeIsNotDeferred(int lookupsPerHost, int maxJitterMillis) throws IOException {
        double loss = measureLoss(110, 900, simulation -> {
            simulation.maxJitterMillis = maxJitterMillis;
            simulation.offerBurst(lookupsPerHost);
            return simulation.runLoad(1_500, 400);
        });

        assertThat(loss).isLessThan(0.001);
    }

    /** The burst takes the relays 82 of the 90 ms. Equal shares serve later lookups before the rest of it. */
    @Test
    @KnownIssue
    void coldBurstThatOneQueueJustAnswersInTimeIsNotDeferred() throws IOException {
        coldBurstThatTheRelaysAnswerInTimeIsNotDeferred(400, 5);
    }

    @ParameterizedTest
    @CsvSource({"14, 30", "18, 30", "26, 30", "30, 10", "35, 0", "45, 0", "60, 0", "75, 0"})
    void windowOpensOnALongerRouteAfterAnOverload(int roundTripMillis, int maxJitterMillis) throws IOException {
        LookupSimulation simulation = createSimulation(2, 8);
        simulation.runLoad(20_000, 1_500);
        simulation.roundTripMillis = roundTripMillis;
        simulation.maxJitterMillis = maxJitterMillis;
        simulation.runLoad(5_000, 2_000);

        Statistics statistics = simulation.runLoad(5_000, 2_000);

        assertThat(statistics.timelyCount).isGreaterThan((long) (0.99 * statistics.offeredCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {35, 40, 50})
    void callerThatExceedsTheWindowLosesUnderASecondToALongerRoute(int roundTripMillis) throws IOException {
        double loss = measureLoss(2, 2, simulation -> {
            simulation.lookupsPerPath = 3;
            simulation.roundTripMillis = roundTripMillis;
            simulation.maxJitterMillis = 30;
            return simulation.runLoad(10_000, 30_000);
        });

        assertThat(30 * loss).isLessThan(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {35, 40, 50})
    void callerThatExceedsTheWindowHasRecoveredThreeSecondsAfterTheRouteGrew(int roundTripMillis) throws IOException {
        double loss = measureLoss(2, 2, simulation -> {
            simulation.lookupsPerPath = 3;
            simulation.roundTripMillis = roundTripMillis;
            simulation.maxJitterMillis = 30;
            simulation.runLoad(10_000, 3_000);
            return simulation.runLoad(10_000, 1_000);
        });

        assertThat(loss).isLessThan(0.01);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 40, 100})
    void overloadedDistantRelaysStayBusy(int roundTripMillis) throws IOException {
        LookupSimulation simulation = new LookupSimulation(2, 5_000);
        simulation.roundTripMillis = roundTripMillis;
        simulation.addHosts(1);
        simulation.runLoad(0, IDLE_MILLIS);
        simulation.runLoad(20_000, 2_000);

        assertThat(simulation.runLoad(20_000, 5_000).answerMillis.getCount()).isGreaterThan(45_000);
    }

    /** Half the hosts join during the overload, so their first round trips include the queue. */
    @ParameterizedTest
    @CsvSource({
        "1, 8, 1.2, false",
        "1, 16, 3, false",
        "2, 16, 1.02, false",
        "2, 16, 2, false",
        "2, 16, 10, false",
        "5, 40, 3, false",
        "2, 16, 10, true",
        "2, 32, 2, true"
    })
    void hostsDoNotAdoptEachOthersQueueAsTheBaseDelay(
            int relayCount, int hostCount, double overloadFactor, boolean isRoundRobin) throws IOException {
        LookupSimulation simulation = createSimulation(relayCount, hostCount / 2);
        simulation.isRoundRobin = isRoundRobin;
        simulation.maxDeferralMillis = 0;
        int capacity = relayCount * RESULTS_PER_SECOND;
        int lookupsPerSecond = (int) (overloadFactor * capacity / hostCount);
        for (int count = 0; count < hostCount / 2; count++) {
            simulation.runLoad(2 * lookupsPerSecond, 200);
            simulation.addHosts(1);
        }
        simulation.runLoad(lookupsPerSecond, 15_000);

        Statistics statistics = simulation.runLoad(lookupsPerSecond, 5_000);

        assertThat(statistics.timelyCount).isGreaterThan((long) (0.9 * 5 * capacity));
        assertThat(statistics.missCount).isLessThan(statistics.timelyCount / 100);
    }
}
