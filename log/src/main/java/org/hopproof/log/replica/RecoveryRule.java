package org.hopproof.log.replica;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * Decides whose log a restarted replica adopts before it takes part in Raft. If its disk is known to be current, it
 * keeps its own log at once. Otherwise it must assume that it has forgotten entries that it acknowledged and votes that
 * it cast:
 *
 * <ol>
 *   <li>If a majority of the voters, not counting itself, is active and includes the leader of their highest term, it
 *       adopts that leader's log. The majority rules out a deposed leader, and the leader's log holds every entry that
 *       a forgotten acknowledgement can still help to commit.
 *   <li>Otherwise it waits until all voters answer and adopts the newest log by (term, index), provided that too few
 *       have lost their disks to have held the only copies of an entry. All must answer twice with no restart in between.
 *       Answers come at different times, so one round can miss an entry that reaches one replica after its answer and
 *       is lost by another before its answer.
 *   <li>If some voters stay unreachable, it adopts the newest log of the others, provided that those hold every
 *       acknowledged entry even if one of their disks is old; see {@link #decideWithoutAll}.
 * </ol>
 *
 * <p>{@link VoteFence} keeps a forgotten vote from counting.
 */
@FunctionalInterface
interface RecoveryRule {
    sealed interface Decision {}

    /**
     * Adopt the log of {@code source}, and abstain in {@code term}. With {@code needsSecondRound}, first probe everyone
     * again and decide on the new answers of those that have not restarted.
     */
    record Adopt(Fingerprint source, int term, boolean needsSecondRound) implements Decision {
        Adopt(Fingerprint source, int term) {
            this(source, term, false);
        }
    }

    record Wait(String cause) implements Decision {}

    /** {@code probes} holds this replica's own state, and the answers that others gave since it started. */
    Decision decideRecovery(Fingerprint self, Map<Fingerprint, Probe> probes);

    static Decision decideSafely(Fingerprint self, Map<Fingerprint, Probe> probes) {
        Probe own = Objects.requireNonNull(probes.get(self));
        if (own.condition() == Probe.Condition.CURRENT) {
            return new Adopt(self, own.term());
        }

        for (Map.Entry<Fingerprint, Probe> candidate : probes.entrySet()) {
            if (isConfirmedLeader(candidate.getValue(), probes)) {
                return new Adopt(
                        candidate.getKey(), Math.max(candidate.getValue().term(), own.term()));
            }
        }
        Map.Entry<Fingerprint, Probe> newest = findNewest(self, probes);
        List<HostRecord> voters = newest.getValue().voters();
        if (voters.isEmpty()) {
            return new Wait(
                    "no reachable replica has data; for a new federation, stop each replica and run 'log bootstrap'");
        }
        List<HostRecord> missing = voters.stream()
                .filter(voter -> !probes.containsKey(voter.fingerprint()))
                .toList();
        if (!missing.isEmpty()) {
            return new Wait("no majority of the other replicas is active under one leader; waiting for "
                    + missing.stream().map(HostRecord::address).toList());
        }
        long lostCount = findProbes(voters, probes).stream()
                .filter(probe -> probe.condition() == Probe.Condition.LOST)
                .count();
        if (2 * lostCount >= voters.size() && newest.getValue().condition() != Probe.Condition.FORCED) {
            return new Wait(
                    lostCount + " of " + voters.size()
                            + " replicas have empty or corrupt disks, so acknowledged entries may be lost; restore them or run 'log force-recovery'");
        }
        return new Adopt(newest.getKey(), findHighestTerm(probes), true);
    }

    /**
     * Decides while some voters do not answer. An acknowledged entry is on at least half of the voters, also across a
     * change of one voter, so enough readable disks include one of those that is not among {@code oldDiskCount} old ones.
     *
     * <p>An absent leader may still count an acknowledgement that a disk has forgotten. The caller must therefore raise
     * the others above the returned term, which makes them refuse that leader, and decide again on their later answers.
     */
    static Decision decideWithoutAll(Fingerprint self, Map<Fingerprint, Probe> probes, int oldDiskCount) {
        Map.Entry<Fingerprint, Probe> newest = findNewest(self, probes);
        List<HostRecord> voters = newest.getValue().voters();
        List<Probe> readable = findProbes(voters, probes).stream()
                .filter(probe -> probe.condition() != Probe.Condition.LOST)
                .toList();
        int requiredCount = voters.size() / 2 + 1 + oldDiskCount;
        if (readable.size() < requiredCount) {
            return new Wait("only " + readable.size() + " of " + voters.size()
                    + " replicas answer with a readable disk, and " + requiredCount + " must");
        }
        if (2 * readable.stream().filter(Probe::isActive).count() > voters.size()) {
            return new Wait("a majority of the replicas is active, and elects a leader by itself");
        }
        return new Adopt(newest.getKey(), findHighestTerm(probes), true);
    }

    private static int findHighestTerm(Map<Fingerprint, Probe> probes) {
        return probes.values().stream().mapToInt(Probe::term).max().orElse(0);
    }

    private static Map.Entry<Fingerprint, Probe> findNewest(Fingerprint self, Map<Fingerprint, Probe> probes) {
        return Collections.max(
                probes.entrySet(),
                Map.Entry.<Fingerprint, Probe>comparingByValue(Probe.LOG_ORDER)
                        .thenComparing(entry -> !entry.getValue().voters().isEmpty())
                        .thenComparing(entry -> entry.getValue().condition() == Probe.Condition.FORCED)
                        .thenComparing(
                                Comparator.comparing(entry -> entry.getKey().equals(self))));
    }

    /**
     * Defers a decision of the second or third kind until a majority of the federation file's {@code listed} replicas has
     * answered with a log. The voters come from disks that may all be older than the replicas that were added since.
     * After a forced recovery, an empty replica's answer counts too.
     */
    static Decision requireListedMajority(Decision decision, List<HostRecord> listed, Map<Fingerprint, Probe> probes) {
        if (!(decision instanceof Adopt adopt && adopt.needsSecondRound())) {
            return decision;
        }
        boolean isForced = Objects.requireNonNull(probes.get(adopt.source())).condition() == Probe.Condition.FORCED;
        List<HostRecord> missing = listed.stream()
                .filter(replica -> {
                    Probe probe = probes.get(replica.fingerprint());
                    return probe == null || (probe.condition() == Probe.Condition.LOST && !isForced);
                })
                .toList();
        return 2 * missing.size() < listed.size()
                ? decision
                : new Wait("no majority of the replicas in the federation file has answered with a log; waiting for "
                        + missing.stream().map(HostRecord::address).toList()
                        + "; if they were removed, update the file and restart");
    }

    private static boolean isConfirmedLeader(Probe leader, Map<Fingerprint, Probe> probes) {
        List<Probe> active = findProbes(leader.voters(), probes).stream()
                .filter(Probe::isActive)
                .toList();
        return leader.condition() == Probe.Condition.LEADER
                && 2 * active.size() > leader.voters().size()
                && active.stream().allMatch(probe -> probe.term() <= leader.term());
    }

    private static List<Probe> findProbes(List<HostRecord> voters, Map<Fingerprint, Probe> probes) {
        return voters.stream()
                .map(voter -> probes.get(voter.fingerprint()))
                .filter(Objects::nonNull)
                .toList();
    }
}
