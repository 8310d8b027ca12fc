package org.hopproof.log.directory;

import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** The checks that several operations share. Each returns the cause of a conflict, or null. */
final class Conflicts {
    private Conflicts() {}

    static @Nullable String findRevisionConflict(DirectoryEditor state, int asn, int revision) {
        int current = state.getNetwork(asn).revision();
        return current == revision
                ? null
                : Asn.format(asn) + " is at revision " + current + ", but the command follows revision " + revision;
    }

    /** Also limits a member's own changes, since each can add a row to a table. Takeovers add none and are exempt. */
    static @Nullable String findChangeConflict(DirectoryEditor state, int asn, int revision) {
        NetworkRecord network = state.getNetwork(asn);
        int changeCount = network.revision()
                - network.admissionRevision()
                - network.slots().takeoverCount();
        if (changeCount >= Directory.MAX_CHANGES_PER_ADMISSION) {
            return Asn.format(asn) + " has changed its hosts, relays or keys " + Directory.MAX_CHANGES_PER_ADMISSION
                    + " times; the federation operator must revoke and admit it again";
        }
        return findRevisionConflict(state, asn, revision);
    }

    static @Nullable String findFenceConflict(DirectoryEditor state, int asn, int fence) {
        int current = state.getNetwork(asn).slots().fence();
        return current == fence
                ? null
                : "the committer of " + Asn.format(asn) + " has changed: its fence is " + current
                        + ", but the command cites " + fence;
    }

    static @Nullable String findBindingConflict(DirectoryEditor state, int asn, Fingerprint host) {
        return state.findSlot(asn, host) >= 0 ? null : Asn.format(asn) + " is not bound to host " + host;
    }

    static @Nullable String findSizeConflict(DirectoryEditor state, int[] asns) {
        long size = state.getSize()
                + Arrays.stream(asns).filter(asn -> state.findIndex(asn) < 0).count();
        return size <= Directory.MAX_SIZE
                ? null
                : size + " listed ASNs would exceed the limit of " + Directory.MAX_SIZE;
    }

    static @Nullable String findTierConflict(TreeShape shape, int listedCount) {
        int rankedCount = shape.getRankedCount();
        return TreeShape.limitRankedCount(rankedCount, listedCount) == rankedCount
                ? null
                : "ranking " + rankedCount + " of " + listedCount + " ASNs leaves a tier with fewer than "
                        + TreeShape.MIN_TIER_SIZE + " subjects";
    }

    /** Also keeps a member's operation from naming signer 0, which stands for the federation key. */
    static void requireNonZero(int asn) {
        if (asn == 0) {
            throw new BadInputException("AS0 cannot be in the directory");
        }
    }
}
