package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.log.replica.GroupState.Replica;
import org.hopproof.log.replica.GroupState.Role;
import org.hopproof.log.replica.Probe.Condition;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * Visits every schedule of an abstract Raft group within given bounds, with a real {@link RecoveryRule} deciding each
 * recovery. Any step may be delayed for ever, which covers crashes, pauses and partitions. Votes, acknowledgements,
 * probes and the adoption of a log are separate steps, so each may be out of date when it is used.
 *
 * <p>A restart keeps the disk, keeps it across a reboot, empties it, or rolls it back to any earlier term and prefix of
 * its log. Fewer than half of the replicas are rolled back at a time, or only one if they may decide without all.
 */
final class RecoveryModel {
    record Bounds(int replicaCount, int maxTerm, int maxElectionCount, int maxRestartCount, boolean decidesWithoutAll) {
        Bounds(int replicaCount, int maxTerm, int maxElectionCount, int maxRestartCount) {
            this(replicaCount, maxTerm, maxElectionCount, maxRestartCount, false);
        }

        int getMaxRolledBackCount() {
            return decidesWithoutAll ? 1 : (replicaCount - 1) / 2;
        }
    }

    /** A planted fault in the mechanisms around the rule. */
    enum Defect {
        NONE,
        MARKER_IGNORES_TERM,
        MARKER_IGNORES_ENTRIES,
        VOTES_IN_STORED_TERM,
        NO_VOTE_FENCE,
        NO_SECOND_ROUND,
        NO_TERM_FENCE,
        BARE_MAJORITY
    }

    /** {@code violation} is the broken property and the schedule that led to it, or empty. */
    record Result(int stateCount, String violation) {}

    private final Bounds bounds;
    private final RecoveryRule rule;
    private final Defect defect;
    private final List<HostRecord> voters;
    private final List<Fingerprint> keys;
    private final Map<List<Integer>, RecoveryRule.Decision> decisions = new HashMap<>();
    private final LongSet visited = new LongOpenHashSet();
    private final Deque<GroupState> pending = new ArrayDeque<>();
    private String violation = "";

    RecoveryModel(Bounds bounds, RecoveryRule rule, Defect defect) {
        this.bounds = bounds;
        this.rule = rule;
        this.defect = defect;
        voters = IntStream.range(0, bounds.replicaCount())
                .mapToObj(index ->
                        new HostRecord(new Address("127.0.0.1", index), new Fingerprint("%064x".formatted(index))))
                .toList();
        keys = voters.stream().map(HostRecord::fingerprint).toList();
    }

    Result searchSchedules() {
        addState(new GroupState(bounds.replicaCount()));
        while (!pending.isEmpty() && violation.isEmpty()) {
            GroupState state = pending.pop();
            for (int index = 0; index < bounds.replicaCount(); index++) {
                addRestarts(state, index);
                if (state.replicas[index].role == Role.RECOVERING) {
                    addRecoverySteps(state, index);
                } else {
                    addRaftSteps(state, index);
                }
            }
        }
        return new Result(visited.size(), violation);
    }

    private void addState(GroupState state) {
        String cause = state.violation != null ? state.violation : findViolation(state);
        if (cause != null) {
            violation = cause + "\n" + state.describeSchedule();
        } else if (visited.add(state.computeHash())) {
            pending.push(state);
        }
    }

    private String findViolation(GroupState state) {
        int holderCount = 0;
        for (Replica replica : state.replicas) {
            int log = replica.role == Role.RECOVERING ? replica.lastWrittenLog : replica.log;
            holderCount += (state.committedLog & ~log) == 0 ? 1 : 0;
        }
        if (!isMajority(holderCount)) {
            return "no majority holds an acknowledged entry or is still recovering it";
        }
        for (Replica leader : state.replicas) {
            if (leader.role != Role.LEADER || (state.committedLog & ~leader.log) == 0) {
                continue;
            }
            if (leader.term > getLastTerm(state.committedLog)) {
                return "a new leader lacks an acknowledged entry";
            }
            long confirmingCount = Arrays.stream(state.replicas)
                    .filter(replica -> replica.role != Role.RECOVERING && replica.term <= leader.term)
                    .count();
            if (isMajority((int) confirmingCount)) {
                return "a deposed leader can confirm a stale read";
            }
        }
        return null;
    }

    private boolean isMajority(int count) {
        return 2 * count > bounds.replicaCount();
    }

    private static int getLastTerm(int log) {
        return log == 0 ? 0 : 31 - Integer.numberOfLeadingZeros(log);
    }

    private static void followTerm(Replica replica, int term) {
        replica.hasVoted &= replica.term == term;
        replica.term = term;
        replica.role = Role.FOLLOWER;
        replica.quorumMask = 0;
        replica.pendingVoters = 0;
    }

    private void addRaftSteps(GroupState state, int index) {
        Replica self = state.replicas[index];
        if (self.term < bounds.maxTerm() && state.electionCount < bounds.maxElectionCount()) {
            GroupState next = new GroupState(state, "an election starts");
            Replica candidate = next.replicas[index];
            candidate.term++;
            candidate.role = Role.CANDIDATE;
            candidate.hasVoted = true;
            candidate.quorumMask = 1 << index;
            candidate.pendingVoters = ((1 << bounds.replicaCount()) - 1) & ~candidate.quorumMask;
            next.electionCount++;
            addState(next);
        }
        if (self.role == Role.CANDIDATE && isMajority(Integer.bitCount(self.quorumMask))) {
            GroupState next = new GroupState(state, "a candidate counts its votes");
            Replica leader = next.replicas[index];
            leader.role = Role.LEADER;
            leader.log |= 1 << leader.term;
            leader.quorumMask = 1 << index;
            leader.pendingVoters = 0;
            next.violation = (next.electedTerms >> leader.term & 1) != 0 ? "a term has two leaders" : null;
            next.electedTerms |= 1 << leader.term;
            addState(next);
        }
        for (int peer = 0; peer < bounds.replicaCount(); peer++) {
            Replica other = state.replicas[peer];
            if (peer == index || other.role == Role.RECOVERING || other.term > self.term) {
                continue;
            }
            if (other.term < self.term) {
                GroupState next = new GroupState(state, "a message carries a higher term");
                followTerm(next.replicas[peer], self.term);
                addState(next);
            } else if (self.role == Role.LEADER) {
                addReplication(state, index, peer);
            } else if ((self.pendingVoters >> peer & 1) != 0 && !other.hasVoted && self.log >= other.log) {
                GroupState next = new GroupState(state, "a vote is granted");
                next.replicas[peer].hasVoted = true;
                next.replicas[index].quorumMask |= 1 << peer;
                next.replicas[index].pendingVoters &= ~(1 << peer);
                addState(next);
            }
        }
    }

    private void addReplication(GroupState state, int index, int peer) {
        GroupState next = new GroupState(state, "a follower acknowledges the leader's log");
        Replica leader = next.replicas[index];
        followTerm(next.replicas[peer], leader.term);
        next.replicas[peer].log = leader.log;
        leader.quorumMask |= 1 << peer;
        if (isMajority(Integer.bitCount(leader.quorumMask))) {
            int commonTerms = (2 << Math.min(leader.term, getLastTerm(next.committedLog))) - 1;
            if (((leader.log ^ next.committedLog) & commonTerms) != 0) {
                next.violation = "two acknowledged logs conflict";
            }
            next.committedLog |= leader.log;
        }
        addState(next);
    }

    private void addRestarts(GroupState state, int index) {
        if (state.restartCount == bounds.maxRestartCount()) {
            return;
        }
        Replica self = state.replicas[index];
        int term = self.role == Role.RECOVERING ? self.lastWrittenTerm : self.term;
        int log = self.role == Role.RECOVERING ? self.lastWrittenLog : self.log;
        addRestart(state, index, term, log, true);
        for (int oldTerm = 0; oldTerm <= term; oldTerm++) {
            for (int lastTerm = 0; lastTerm <= oldTerm; lastTerm++) {
                if (lastTerm == 0 || (log >> lastTerm & 1) != 0) {
                    addRestart(state, index, oldTerm, log & ((2 << lastTerm) - 1), false);
                }
            }
        }
        addRestart(state, index, -1, 0, false);
    }

    /** A {@code term} of -1 stands for an empty disk. */
    private void addRestart(GroupState state, int index, int term, int log, boolean isReboot) {
        GroupState next = new GroupState(state, isReboot ? "a machine reboots" : "a process restarts");
        Replica self = next.replicas[index];
        if (self.role != Role.RECOVERING) {
            self.lastWrittenTerm = self.term;
            self.lastWrittenLog = self.log;
            self.hasMarker = true;
        }
        followTerm(self, Math.max(0, term));
        self.role = Role.RECOVERING;
        self.hasVoted = false;
        self.hasMarker &= !isReboot;
        self.isEmpty = term < 0;
        self.log = log;
        self.fenceTerm = 0;
        self.minTerm = 0;
        self.probes = new int[bounds.replicaCount()];
        self.probes[index] = encodeProbe(self);
        self.isInSecondRound = false;
        self.unchangedPeers = 0;
        Arrays.stream(next.replicas).forEach(prober -> prober.unchangedPeers &= ~(1 << index));
        changeFenceToken(next, index);
        next.restartCount++;
        if (Arrays.stream(next.replicas).filter(Replica::isRolledBack).count() <= bounds.getMaxRolledBackCount()) {
            addState(next);
        }
    }

    private static void changeFenceToken(GroupState state, int index) {
        for (Replica candidate : state.replicas) {
            candidate.pendingVoters &= ~(1 << index);
        }
    }

    private int encodeProbe(Replica replica) {
        return (getCondition(replica).ordinal() + 1) << 8 | Math.max(replica.term, replica.minTerm) << 5 | replica.log;
    }

    private Condition getCondition(Replica replica) {
        if (replica.role != Role.RECOVERING) {
            return replica.role == Role.LEADER ? Condition.LEADER : Condition.ACTIVE;
        }
        boolean isCurrent = replica.hasMarker
                && (replica.term == replica.lastWrittenTerm || defect == Defect.MARKER_IGNORES_TERM)
                && (replica.log == replica.lastWrittenLog || defect == Defect.MARKER_IGNORES_ENTRIES);
        return replica.isEmpty ? Condition.LOST : isCurrent ? Condition.CURRENT : Condition.RESTARTED;
    }

    private Probe decodeProbe(int encoded) {
        Condition condition = Condition.values()[(encoded >> 8) - 1];
        int log = encoded & 31;
        return new Probe(
                condition,
                encoded >> 5 & 7,
                getLastTerm(log),
                Integer.bitCount(log),
                condition == Condition.LOST ? List.of() : voters);
    }

    private RecoveryRule.Decision decideRecovery(int index, int[] probes, boolean isWithoutAll) {
        List<Integer> input = IntStream.concat(IntStream.of(index, isWithoutAll ? 1 : 0), IntStream.of(probes))
                .boxed()
                .toList();
        return decisions.computeIfAbsent(input, ignored -> {
            Map<Fingerprint, Probe> answers = new HashMap<>();
            IntStream.range(0, probes.length)
                    .filter(peer -> probes[peer] != 0)
                    .forEach(peer -> answers.put(keys.get(peer), decodeProbe(probes[peer])));
            return isWithoutAll
                    ? RecoveryRule.decideWithoutAll(keys.get(index), answers, defect == Defect.BARE_MAJORITY ? 0 : 1)
                    : rule.decideRecovery(keys.get(index), answers);
        });
    }

    /** Each replica is probed once in a round: a repeated probe replaces the answer, and the earlier one only fences more votes. */
    private void addRecoverySteps(GroupState state, int index) {
        Replica self = state.replicas[index];
        int[] probes = self.probes;
        if (decideRecovery(index, probes, self.fenceTerm > 0) instanceof RecoveryRule.Adopt adopt) {
            int sourceIndex = keys.indexOf(adopt.source());
            Replica source = state.replicas[sourceIndex];
            Probe decided = decodeProbe(probes[sourceIndex]);
            if (adopt.needsSecondRound() && !self.isInSecondRound && defect != Defect.NO_SECOND_ROUND) {
                addSecondRound(state, index, 0);
            } else if (decided.isSatisfiedBy(decodeProbe(encodeProbe(source)))) {
                GroupState next = new GroupState(state, "a replica adopts a log");
                Replica recovered = new Replica();
                recovered.term = Math.max(adopt.term(), self.minTerm);
                recovered.log = source.log;
                recovered.hasVoted = defect != Defect.VOTES_IN_STORED_TERM;
                next.replicas[index] = recovered;
                addState(next);
            }
            if (decodeProbe(probes[index]).condition() == Condition.CURRENT) {
                return;
            }
        } else if (bounds.decidesWithoutAll()
                && !self.isInSecondRound
                && decideRecovery(index, probes, true) instanceof RecoveryRule.Adopt adopt) {
            addSecondRound(state, index, adopt.term() + 1);
        }
        for (int peer = 0; peer < bounds.replicaCount(); peer++) {
            if (probes[peer] == 0 && (!self.isInSecondRound || (self.unchangedPeers >> peer & 1) != 0)) {
                GroupState next = new GroupState(state, "a probe is answered");
                raiseTerm(next.replicas[peer], self.fenceTerm);
                if (getCondition(next.replicas[peer]) == Condition.CURRENT
                        && next.replicas[peer].term < self.fenceTerm) {
                    continue;
                }
                next.replicas[index].probes[peer] = encodeProbe(next.replicas[peer]);
                next.replicas[index].unchangedPeers =
                        self.isInSecondRound ? self.unchangedPeers & ~(1 << peer) : self.unchangedPeers | 1 << peer;
                if (defect != Defect.NO_VOTE_FENCE) {
                    changeFenceToken(next, peer);
                }
                addState(next);
            }
        }
    }

    private void addSecondRound(GroupState state, int index, int fenceTerm) {
        GroupState next = new GroupState(state, "the second round of probes starts");
        Replica self = next.replicas[index];
        self.isInSecondRound = true;
        self.fenceTerm = fenceTerm;
        raiseTerm(self, fenceTerm);
        int ownProbe = encodeProbe(self);
        Arrays.setAll(self.probes, peer -> peer == index ? ownProbe : 0);
        addState(next);
    }

    private void raiseTerm(Replica replica, int term) {
        if (term <= replica.term || getCondition(replica) == Condition.CURRENT || defect == Defect.NO_TERM_FENCE) {
            return;
        }
        if (replica.role == Role.RECOVERING) {
            replica.minTerm = Math.max(replica.minTerm, term);
        } else {
            followTerm(replica, term);
        }
    }
}
