package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dhopproof.simulation.firstSeed} and {@code -Dhopproof.simulation.seedCount} select a longer search. */
class StateSimulationTest {
    private static final long FIRST_SEED = Long.getLong("hopproof.simulation.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("hopproof.simulation.seedCount", 100);

    private final Map<String, Integer> eventCounts = new ConcurrentSkipListMap<>();

    private AssertionError findViolation(long seed) {
        Simulation simulation = new Simulation(seed);
        try {
            simulation.run();
        } catch (AssertionError | RuntimeException e) {
            return new AssertionError(
                    "seed " + seed + " at " + simulation.events.getNowMillis() + " ms: " + e.getMessage(), e);
        }
        simulation.eventCounts.forEach((name, count) -> eventCounts.merge(name, count, Integer::sum));
        return null;
    }

    @Test
    void invariantsHoldUnderRandomFaults() {
        List<AssertionError> violations = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(this::findViolation)
                .filter(Objects::nonNull)
                .toList();
        if (!violations.isEmpty()) {
            throw new AssertionError(violations.size() + " of " + SEED_COUNT + " seeds fail", violations.get(0));
        }
        assertThat(eventCounts)
                .as("the seeds reach every case")
                .containsKeys(
                        "acknowledged resolve",
                        "acknowledged move",
                        "acknowledged roll back policy",
                        "indeterminate",
                        "refused",
                        "answered",
                        "disclosed",
                        "postponed",
                        "question BUDGET_EXCEEDED",
                        "outcome CONFLICT",
                        "outcome DUPLICATE",
                        "outcome DENIED",
                        "status COMMITMENT_LOST",
                        "status UNREADABLE",
                        "status REMOVED");
    }

    @Test
    void seedDeterminesTheRun() {
        Simulation first = new Simulation(1);
        Simulation second = new Simulation(1);
        first.run();
        second.run();
        assertThat(second.eventCounts).isEqualTo(first.eventCounts);
        assertThat(second.checker.logged.equals(first.checker.logged)).isTrue();
    }
}
