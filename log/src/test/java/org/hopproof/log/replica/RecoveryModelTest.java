package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.hopproof.log.replica.RecoveryModel.Bounds;
import org.hopproof.log.replica.RecoveryModel.Defect;
import org.hopproof.log.replica.RecoveryRule.Adopt;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Set {@code -Dhopproof.bounds=REPLICAS,TERMS,ELECTIONS,RESTARTS,WITHOUT_ALL} (the last is 0 or 1) for a larger search of the real rule. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryModelTest {
    private static final Bounds THREE = new Bounds(3, 2, 2, 2);
    private static final Bounds FIVE = new Bounds(5, 2, 2, 1);
    private static final Bounds FIVE_WITH_TWO_RESTARTS = new Bounds(5, 1, 0, 2);
    private static final Bounds FOUR_OF_FIVE = new Bounds(5, 1, 0, 2, true);

    static Stream<Bounds> listBounds() {
        String property = System.getProperty("hopproof.bounds");
        if (property == null) {
            return Stream.of(THREE, FIVE, FIVE_WITH_TWO_RESTARTS, FOUR_OF_FIVE);
        }
        int[] values =
                Stream.of(property.split(",")).mapToInt(Integer::parseInt).toArray();
        return Stream.of(new Bounds(values[0], values[1], values[2], values[3], values[4] == 1));
    }

    @ParameterizedTest
    @MethodSource("listBounds")
    void noScheduleLosesAnEntryOrElectsTwoLeaders(Bounds bounds) {
        RecoveryModel.Result result =
                new RecoveryModel(bounds, RecoveryRule::decideSafely, Defect.NONE).searchSchedules();

        System.out.println(bounds + ": " + result.stateCount() + " states");
        assertThat(result.violation()).isEmpty();
    }

    static Stream<Arguments> listPlantedFaults() {
        RecoveryRule real = RecoveryRule::decideSafely;
        RecoveryRule trustsAnyDisk = (self, probes) -> probes.get(self).condition() == Probe.Condition.RESTARTED
                ? new Adopt(self, probes.get(self).term())
                : real.decideRecovery(self, probes);
        RecoveryRule trustsAnyLeader = (self, probes) -> probes.entrySet().stream()
                .filter(entry -> entry.getValue().condition() == Probe.Condition.LEADER)
                .<RecoveryRule.Decision>map(entry -> new Adopt(
                        entry.getKey(),
                        Math.max(entry.getValue().term(), probes.get(self).term())))
                .findFirst()
                .orElseGet(() -> real.decideRecovery(self, probes));
        RecoveryRule trustsAnyMajority = (self, probes) ->
                probes.values().stream().filter(Probe::isActive).count() >= 3
                        ? adoptNewestLog(probes)
                        : real.decideRecovery(self, probes);
        return Stream.of(
                Arguments.of("trusts any readable disk", THREE, trustsAnyDisk, Defect.NONE),
                Arguments.of("trusts a leader without its majority", THREE, trustsAnyLeader, Defect.NONE),
                Arguments.of("trusts a majority without its leader", FIVE, trustsAnyMajority, Defect.NONE),
                Arguments.of("marker", THREE, real, Defect.MARKER_IGNORES_TERM),
                Arguments.of("marker", THREE, real, Defect.MARKER_IGNORES_ENTRIES),
                Arguments.of("vote", THREE, real, Defect.VOTES_IN_STORED_TERM),
                Arguments.of("vote", FIVE, real, Defect.NO_VOTE_FENCE),
                Arguments.of("probes", FIVE_WITH_TWO_RESTARTS, real, Defect.NO_SECOND_ROUND),
                Arguments.of("term", FOUR_OF_FIVE, real, Defect.NO_TERM_FENCE),
                Arguments.of("count", FOUR_OF_FIVE, real, Defect.BARE_MAJORITY));
    }

    private static Adopt adoptNewestLog(Map<Fingerprint, Probe> probes) {
        return new Adopt(
                Collections.max(probes.entrySet(), Map.Entry.comparingByValue(Probe.LOG_ORDER))
                        .getKey(),
                probes.values().stream().mapToInt(Probe::term).max().orElseThrow());
    }

    @ParameterizedTest(name = "{0}, {3}")
    @MethodSource("listPlantedFaults")
    void theSameSearchFindsEachPlantedFault(String name, Bounds bounds, RecoveryRule rule, Defect defect) {
        assertThat(new RecoveryModel(bounds, rule, defect).searchSchedules().violation())
                .as(name)
                .isNotEmpty();
    }
}
