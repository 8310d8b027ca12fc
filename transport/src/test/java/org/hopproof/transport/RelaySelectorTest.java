package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.relay.link.Timing.TICK_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One host among relays that stop, hang and return, in virtual time. A search takes one tick. */
class RelaySelectorTest {
    private static final int RELAY_COUNT = 6;
    private static final int HOUR_MILLIS = 3_600_000;

    private enum State {
        RUNNING,
        STOPPED,
        /** It accepts connections and sends nothing. */
        HUNG
    }

    private static final class Simulation {
        final State[] states = new State[RELAY_COUNT];
        RelaySelector selector = new RelaySelector(new int[] {0, 1}, 0);
        final Random random;
        List<Integer> candidates = List.of();
        int searchCount;
        int surveyCount;
        int outageMillis;

        /** The relays from this index on are distant, the more so the higher it is. */
        int firstDistantRelay = RELAY_COUNT;

        Simulation(int seed) {
            random = new Random(seed);
            Arrays.fill(states, State.RUNNING);
        }

        boolean isRunning(int relay) {
            return states[relay] == State.RUNNING;
        }

        /** Returns the time in which the host had no running relay. */
        int advanceTime(int millis) {
            outageMillis = 0;
            for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += TICK_MILLIS) {
                runTick();
            }
            return outageMillis;
        }

        void runTick() {
            if (!candidates.isEmpty()) {
                List<Integer> reachable = new ArrayList<>(candidates);
                reachable.removeIf(relay -> states[relay] == State.STOPPED);
                Collections.shuffle(reachable, random);
                selector.endSearch(reachable);
            }
            assertThat(selector.getRelays()).hasSize(2).doesNotHaveDuplicates();
            outageMillis += IntStream.of(selector.getRelays()).anyMatch(this::isRunning) ? 0 : TICK_MILLIS;
            selector.advanceTime(TICK_MILLIS, this::isRunning, relay -> states[relay] == State.STOPPED);
            candidates = selector.startSearch(
                    () -> IntStream.range(0, RELAY_COUNT).boxed().toList());
            searchCount += candidates.isEmpty() ? 0 : 1;
            if (candidates.isEmpty() && selector.startSurvey(relay -> relay >= firstDistantRelay)) {
                surveyCount++;
                selector.endSurvey(IntStream.range(0, RELAY_COUNT)
                        .filter(relay -> states[relay] != State.STOPPED)
                        .boxed()
                        .toList());
            }
        }
    }

    private final Simulation simulation = new Simulation(1);

    @Test
    void hostLeavesTwoSilentRelaysAfterASecondAndReturnsWithoutAnOutage() {
        Arrays.fill(simulation.states, 0, 2, State.STOPPED);
        assertThat(simulation.advanceTime(60_000)).isEqualTo(1_000);
        assertThat(simulation.selector.getConfirmedRelays()).doesNotContain(0, 1);

        Arrays.fill(simulation.states, State.RUNNING);
        assertThat(simulation.advanceTime(300_000)).isZero();
        assertThat(simulation.selector.getConfirmedRelays()).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void hostEndsOnTheNearRelaysAfterAnyFailuresAndRestarts() {
        for (int seed = 0; seed < 50; seed++) {
            Simulation seeded = new Simulation(seed);
            seeded.firstDistantRelay = 2;
            for (int round = 0; round < 6; round++) {
                Arrays.setAll(seeded.states, relay -> State.values()[seeded.random.nextInt(3)]);
                seeded.states[seeded.random.nextInt(RELAY_COUNT)] = State.RUNNING;
                seeded.advanceTime(5_000 + seeded.random.nextInt(600_000));
                if (seeded.random.nextBoolean()) {
                    seeded.selector = new RelaySelector(seeded.selector.getConfirmedRelays(), 0);
                    seeded.candidates = List.of();
                }
            }
            Arrays.fill(seeded.states, State.RUNNING);
            assertThat(seeded.advanceTime(HOUR_MILLIS / 2)).isZero();
            assertThat(seeded.selector.getConfirmedRelays())
                    .as("the relays of seed %d", seed)
                    .containsExactlyInAnyOrder(0, 1);
        }
    }

    @Test
    void hostWithOnlyDistantRelaysSurveysRarelyAndStillReplacesOneAfterThirtySeconds() {
        simulation.firstDistantRelay = 0;
        simulation.advanceTime(HOUR_MILLIS);
        assertThat(simulation.surveyCount).isBetween(6, 12);
        assertThat(simulation.searchCount).isZero();
        simulation.states[0] = State.STOPPED;
        simulation.advanceTime(35_000);
        assertThat(simulation.selector.getRelays()).contains(1).doesNotContain(0);
    }

    @Test
    void slowFirstConnectionsCauseNoSearchAndDoNotDelayALaterOne() {
        simulation.selector = new RelaySelector(new int[] {0, 1}, 10_000);
        Arrays.fill(simulation.states, 0, 2, State.HUNG);
        simulation.advanceTime(5_000);
        assertThat(simulation.searchCount).isZero();

        Arrays.fill(simulation.states, State.RUNNING);
        simulation.advanceTime(TICK_MILLIS);
        Arrays.fill(simulation.states, 0, 2, State.STOPPED);
        assertThat(simulation.advanceTime(60_000)).isEqualTo(1_000);
    }

    @Test
    void hostStaysWithBusyRelaysAndLeavesHungOnesWithinASecondOnceTheLoadHasEnded() {
        for (int seed = 0; seed < 20; seed++) {
            Simulation seeded = new Simulation(seed);
            seeded.selector = new RelaySelector(new int[] {0, 1}, 10_000);
            for (int round = 0; round < 100; round++) {
                Arrays.fill(seeded.states, State.HUNG);
                seeded.advanceTime(1_000 + seeded.random.nextInt(2_000));
                Arrays.fill(seeded.states, State.RUNNING);
                seeded.advanceTime(1 + seeded.random.nextInt(5_000));
            }
            assertThat(seeded.searchCount).as("the searches of seed %d", seed).isZero();

            seeded.advanceTime(100_000);
            Arrays.fill(seeded.states, 0, 2, State.HUNG);
            assertThat(seeded.advanceTime(60_000)).isEqualTo(1_000);
        }
    }

    @Test
    void restartOfOneRelayCausesNoSearchAndItsLossAReplacement() {
        simulation.states[0] = State.STOPPED;
        simulation.advanceTime(25_000);
        assertThat(simulation.searchCount).isZero();

        simulation.advanceTime(10_000);
        assertThat(simulation.selector.getRelays()).contains(1).doesNotContain(0);
    }

    @Test
    void hungPreferredRelaysCauseNoFurtherOutageAndFewSearches() {
        Arrays.fill(simulation.states, 0, 2, State.HUNG);

        assertThat(simulation.advanceTime(HOUR_MILLIS)).isEqualTo(1_000);
        assertThat(simulation.searchCount).isLessThan(20);
    }

    @Test
    void hostThatHearsNobodyBacksOffAndConfirmsNoOtherRelay() {
        Arrays.fill(simulation.states, State.HUNG);

        simulation.advanceTime(HOUR_MILLIS);

        assertThat(simulation.searchCount).isBetween(100, 130);
        assertThat(simulation.selector.getConfirmedRelays()).containsExactly(0, 1);
    }

    @Test
    void hostFindsARunningRelayAfterAnyFailuresAndEndsOnItsPreferredOnes() {
        for (int seed = 0; seed < 50; seed++) {
            Simulation seeded = new Simulation(seed);
            for (int round = 0; round < 10; round++) {
                Arrays.setAll(seeded.states, relay -> State.values()[seeded.random.nextInt(3)]);
                seeded.states[seeded.random.nextInt(RELAY_COUNT)] = State.RUNNING;
                seeded.advanceTime(30_000);
                assertThat(seeded.advanceTime(5_000 + seeded.random.nextInt(60_000)))
                        .as("the outage of seed %d in round %d", seed, round)
                        .isZero();
            }
            Arrays.fill(seeded.states, State.RUNNING);
            seeded.advanceTime(HOUR_MILLIS / 2);
            assertThat(seeded.selector.getConfirmedRelays()).containsExactlyInAnyOrder(0, 1);
        }
    }
}
