package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.IntSummaryStatistics;
import org.hopproof.transport.LookupSimulation.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that flood two relays, whose uplinks are the limit, in virtual time. */
class BandwidthShareTest {
    private static final int IDLE_MILLIS = 400;
    private static final int FLOOD_SECONDS = 5;

    private static LookupSimulation createSimulation(int resultsPerSecond, int hostCount) throws IOException {
        LookupSimulation simulation = new LookupSimulation(2, resultsPerSecond);
        simulation.maxDeferralMillis = 0;
        simulation.addHosts(hostCount);
        simulation.runLoad(0, IDLE_MILLIS);
        return simulation;
    }

    /** The flood's first milliseconds count. */
    @ParameterizedTest
    @CsvSource({"60000, 4, 3", "60000, 96, 3", "60000, 96, 10", "180000, 96, 3", "180000, 500, 3", "18000, 24, 3"})
    void floodGetsTheCapacityInTimeInEqualShares(int resultsPerSecond, int hostCount, int overloadFactor)
            throws IOException {
        LookupSimulation simulation = createSimulation(resultsPerSecond, hostCount);

        Statistics flood = simulation.runLoad(overloadFactor * 2 * resultsPerSecond / hostCount, 1000 * FLOOD_SECONDS);

        assertThat(flood.timelyCount).isGreaterThan((long) (0.9 * FLOOD_SECONDS * 2 * resultsPerSecond));
        assertThat(flood.missCount).isZero();
        IntSummaryStatistics answerCounts = simulation.summarizeAnswerCounts();
        assertThat(answerCounts.getMin()).isGreaterThan((int) (0.7 * answerCounts.getAverage()));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void quietHostLosesNothingBesideAFlood(int overloadFactor) throws IOException {
        LookupSimulation simulation = createSimulation(60_000, 96);
        simulation.addQuietHost(300);
        simulation.runLoad(0, IDLE_MILLIS);

        simulation.runLoad(overloadFactor * 120_000 / 96, 1000 * FLOOD_SECONDS);
        simulation.runLoad(0, IDLE_MILLIS);

        assertQuietHostIsInTime(simulation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void hostThatIgnoresItsGrantDelaysNoOther(boolean returnsReceipts) throws IOException {
        LookupSimulation simulation = createSimulation(60_000, 1);
        simulation.addQuietHost(5_000);
        simulation.makeFirstHostGreedy(returnsReceipts);

        simulation.runLoad(500_000, 1000 * FLOOD_SECONDS);
        simulation.runLoad(0, IDLE_MILLIS);

        assertQuietHostIsInTime(simulation);
    }

    private static void assertQuietHostIsInTime(LookupSimulation simulation) {
        Statistics quiet = simulation.quietStatistics;
        assertThat(quiet.offeredCount).isPositive();
        assertThat(quiet.timelyCount).isGreaterThan((long) (0.998 * quiet.offeredCount));
    }

    /** Live questions would cross the same relays. */
    @Test
    void relaysThatSend450ResultsPerSecondAreUsedFullyAndCauseNoMiss() throws IOException {
        LookupSimulation simulation = createSimulation(450, 1);
        simulation.runLoad(5_000, 10_000);

        Statistics statistics = simulation.runLoad(5_000, 1000 * FLOOD_SECONDS);

        assertThat(statistics.missCount).isZero();
        assertThat(statistics.answerMillis.getCount()).isGreaterThan((long) (0.95 * FLOOD_SECONDS * 900));
    }

    @Test
    void coldBurstOpensTheWindowOfFastRelaysAtOnce() throws IOException {
        LookupSimulation simulation = createSimulation(3_000_000, 32);
        simulation.maxDeferralMillis = LookupSimulation.ROUND_MILLIS;
        simulation.roundTripMillis = 5;

        Statistics burst = simulation.runLoad(100_000, 300);

        assertThat(burst.answerMillis.getMax()).isLessThan(30);
        assertThat(burst.timelyCount).isGreaterThan((long) (0.95 * burst.offeredCount));
    }

    @Test
    void busyRelaysRecoverTheirRateAfterAllRoutesHaveGrown() throws IOException {
        LookupSimulation simulation = createSimulation(180_000, 24);
        simulation.runLoad(10_000, 1_000);
        simulation.roundTripMillis = 60;
        simulation.runLoad(10_000, 2_000);

        Statistics statistics = simulation.runLoad(10_000, 2_000);

        assertThat(statistics.timelyCount).isGreaterThan((long) (0.99 * statistics.offeredCount));
    }
}
