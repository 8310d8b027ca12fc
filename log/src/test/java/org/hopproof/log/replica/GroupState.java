package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One state of the {@link RecoveryModel}. A leader appends one entry in its term, so a log is a bit set of terms, and
 * the larger number is the newer log. Sets of replicas are bit sets of their indexes.
 */
final class GroupState {
    enum Role {
        RECOVERING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    static final class Replica {
        Role role = Role.FOLLOWER;
        int term;
        int log;
        boolean hasVoted;
        /** A candidate's votes, or the replicas that have acknowledged a leader's entry. */
        int quorumMask;
        /** The replicas that would still accept a candidate's vote request. */
        int pendingVoters;

        // The following apply while it is recovering.
        boolean isEmpty;
        boolean hasMarker;
        boolean isInSecondRound;
        /** The replicas that have answered in the first round and have not restarted since. */
        int unchangedPeers;

        /** The term that its second round raises the others to, or 0 if it waits for all. */
        int fenceTerm;
        /** The term that others have raised it to, which a restart forgets. */
        int minTerm;

        int lastWrittenTerm;
        int lastWrittenLog;
        /** The encoded answer of each replica, or 0. */
        int[] probes;

        boolean isRolledBack() {
            return role == Role.RECOVERING && (isEmpty || term != lastWrittenTerm || log != lastWrittenLog);
        }

        Replica copy() {
            Replica copy = new Replica();
            copy.role = role;
            copy.term = term;
            copy.log = log;
            copy.hasVoted = hasVoted;
            copy.quorumMask = quorumMask;
            copy.pendingVoters = pendingVoters;
            copy.isEmpty = isEmpty;
            copy.hasMarker = hasMarker;
            copy.isInSecondRound = isInSecondRound;
            copy.unchangedPeers = unchangedPeers;
            copy.fenceTerm = fenceTerm;
            copy.minTerm = minTerm;
            copy.lastWrittenTerm = lastWrittenTerm;
            copy.lastWrittenLog = lastWrittenLog;
            copy.probes = probes == null ? null : probes.clone();
            return copy;
        }

        /** Packs the fields that do not name other replicas. */
        long packFields() {
            int flags = fenceTerm << 9
                    | minTerm << 6
                    | role.ordinal() << 4
                    | (isInSecondRound ? 8 : 0)
                    | (hasVoted ? 4 : 0)
                    | (isEmpty ? 2 : 0)
                    | (hasMarker ? 1 : 0);
            return (long) flags << 32
                    | (long) term << 24
                    | (long) log << 16
                    | (long) lastWrittenTerm << 8
                    | lastWrittenLog;
        }
    }

    final Replica[] replicas;
    final GroupState parent;
    final String action;
    int committedLog;
    int electedTerms;
    int restartCount;
    int electionCount;
    String violation;

    /** Creates a group in which replica 0 has just won term 1 with the votes of all. */
    GroupState(int replicaCount) {
        parent = null;
        action = "replica 0 leads term 1";
        replicas = new Replica[replicaCount];
        for (int index = 0; index < replicaCount; index++) {
            replicas[index] = new Replica();
            replicas[index].term = 1;
            replicas[index].hasVoted = true;
        }
        replicas[0].role = Role.LEADER;
        replicas[0].log = 1 << 1;
        replicas[0].quorumMask = 1;
        electedTerms = 1 << 1;
    }

    GroupState(GroupState parent, String action) {
        this.parent = parent;
        this.action = action;
        replicas = new Replica[parent.replicas.length];
        Arrays.setAll(replicas, index -> parent.replicas[index].copy());
        committedLog = parent.committedLog;
        electedTerms = parent.electedTerms;
        restartCount = parent.restartCount;
        electionCount = parent.electionCount;
    }

    /** Returns a 64-bit hash that is the same for most renumberings of the replicas. */
    long computeHash() {
        long[] keys = new long[replicas.length];
        for (int index = 0; index < keys.length; index++) {
            long key = replicas[index].packFields();
            for (Replica other : replicas) {
                key += HashCommon.murmurHash3(other.packFields() << 16 ^ packRelation(other, index));
            }
            keys[index] = HashCommon.murmurHash3(key) << 3 | index;
        }
        Arrays.sort(keys);
        long hash = Arrays.hashCode(new int[] {committedLog << 8 | electedTerms, restartCount, electionCount});
        for (long key : keys) {
            Replica replica = replicas[(int) (key & 7)];
            hash = HashCommon.murmurHash3(31 * hash + replica.packFields());
            for (long otherKey : keys) {
                hash = HashCommon.murmurHash3(31 * hash + packRelation(replica, (int) (otherKey & 7)));
            }
        }
        return hash;
    }

    private static int packRelation(Replica replica, int other) {
        int probe = replica.probes == null ? 0 : replica.probes[other];
        return probe << 3
                | (replica.unchangedPeers >> other & 1) << 2
                | (replica.quorumMask >> other & 1) << 1
                | (replica.pendingVoters >> other & 1);
    }

    String describeSchedule() {
        String summary = String.join(
                " ",
                IntStream.range(0, replicas.length)
                        .mapToObj(index -> "%.1s%d/%s"
                                .formatted(
                                        replicas[index].role,
                                        replicas[index].term,
                                        Integer.toBinaryString(replicas[index].log >> 1)))
                        .toList());
        return (parent == null ? "" : parent.describeSchedule() + "\n") + summary + "  " + action;
    }
}
