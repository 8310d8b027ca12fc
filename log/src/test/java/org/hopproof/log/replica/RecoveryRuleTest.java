package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.log.replica.Probe.Condition.ACTIVE;
import static org.hopproof.log.replica.Probe.Condition.FORCED;
import static org.hopproof.log.replica.Probe.Condition.LEADER;
import static org.hopproof.log.replica.Probe.Condition.LOST;
import static org.hopproof.log.replica.Probe.Condition.RESTARTED;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.log.replica.RecoveryRule.Adopt;
import org.hopproof.log.replica.RecoveryRule.Wait;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.Test;

class RecoveryRuleTest {
    private record State(Probe.Condition condition, int term, int lastLogTerm, long lastLogIndex) {}

    private static final State OLD = new State(RESTARTED, 1, 1, 10);
    private static final State EMPTY = new State(LOST, 0, 0, 0);
    private static final State UNREACHABLE = null;

    private static Fingerprint getKey(int index) {
        return new Fingerprint("%064x".formatted(index));
    }

    /** Decides for replica 0. */
    private static RecoveryRule.Decision decideFor(State... states) {
        return RecoveryRule.decideSafely(getKey(0), createProbes(states));
    }

    private static Map<Fingerprint, Probe> createProbes(State... states) {
        List<HostRecord> voters = IntStream.range(0, states.length)
                .mapToObj(index -> new HostRecord(new Address("127.0.0.1", index), getKey(index)))
                .toList();
        Map<Fingerprint, Probe> probes = new HashMap<>();
        for (int index = 0; index < states.length; index++) {
            State state = states[index];
            if (state != null) {
                probes.put(
                        getKey(index),
                        new Probe(
                                state.condition(),
                                state.term(),
                                state.lastLogTerm(),
                                state.lastLogIndex(),
                                state.equals(EMPTY) ? List.of() : voters));
            }
        }
        return probes;
    }

    @Test
    void leaderAloneIsNotEnoughBecauseItMayBeDeposed() {
        assertThat(decideFor(OLD, new State(LEADER, 1, 1, 10), UNREACHABLE)).isInstanceOf(Wait.class);
    }

    @Test
    void activeMajorityWithoutItsLeaderIsNotEnough() {
        State follower = new State(ACTIVE, 2, 2, 20);

        assertThat(decideFor(OLD, follower, follower, follower, UNREACHABLE)).isInstanceOf(Wait.class);
        assertThat(decideFor(OLD, follower, follower, new State(LEADER, 2, 2, 21), UNREACHABLE))
                .isEqualTo(new Adopt(getKey(3), 2));
    }

    @Test
    void leaderOfALowerTermIsIgnored() {
        assertThat(decideFor(
                        OLD,
                        new State(LEADER, 2, 2, 30),
                        new State(ACTIVE, 2, 2, 20),
                        new State(ACTIVE, 3, 3, 21),
                        UNREACHABLE))
                .isInstanceOf(Wait.class);
    }

    @Test
    void recoveringReplicasDoNotCountTowardsTheMajority() {
        assertThat(decideFor(OLD, OLD, new State(ACTIVE, 1, 1, 10), new State(LEADER, 1, 1, 10), UNREACHABLE))
                .isInstanceOf(Wait.class);
    }

    @Test
    void newestLogIsChosenByTermBeforeIndexWithTheHighestTermOfAll() {
        assertThat(decideFor(new State(RESTARTED, 7, 2, 99), new State(RESTARTED, 3, 3, 12), EMPTY))
                .isEqualTo(new Adopt(getKey(1), 7, true));
    }

    @Test
    void lostMajorityNeedsAForcedLog() {
        assertThat(decideFor(EMPTY, EMPTY, EMPTY)).isInstanceOf(Wait.class);
        assertThat(decideFor(EMPTY, EMPTY, new State(LEADER, 2, 2, 20))).isInstanceOf(Wait.class);
        assertThat(decideFor(EMPTY, EMPTY, new State(FORCED, 9, 9, 21))).isEqualTo(new Adopt(getKey(2), 9, true));
    }

    private static RecoveryRule.Decision decideWithoutAll(int oldDiskCount, State... states) {
        return RecoveryRule.decideWithoutAll(getKey(0), createProbes(states), oldDiskCount);
    }

    @Test
    void absentAndEmptyReplicasTogetherLeaveOneDiskMoreThanAMajority() {
        State newest = new State(ACTIVE, 3, 2, 20);

        assertThat(decideWithoutAll(1, OLD, OLD, newest, OLD, UNREACHABLE)).isEqualTo(new Adopt(getKey(2), 3, true));
        assertThat(decideWithoutAll(1, OLD, OLD, newest, EMPTY, UNREACHABLE)).isInstanceOf(Wait.class);
        assertThat(decideWithoutAll(1, OLD, OLD, newest, UNREACHABLE)).isInstanceOf(Wait.class);
        assertThat(decideWithoutAll(1, OLD, newest, UNREACHABLE)).isInstanceOf(Wait.class);
    }

    @Test
    void bareMajorityIsEnoughOnlyIfNoDiskIsOld() {
        assertThat(decideWithoutAll(0, OLD, OLD, UNREACHABLE)).isEqualTo(new Adopt(getKey(0), 1, true));
        assertThat(decideWithoutAll(0, OLD, EMPTY, UNREACHABLE)).isInstanceOf(Wait.class);
    }
}
