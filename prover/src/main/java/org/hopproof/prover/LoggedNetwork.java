package org.hopproof.prover;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.LocalHistory;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * One member's row of the directory, which decides what is current and what is pending in a {@link StoredNetwork}. The
 * directory must be at least as new as every stored network that it is given.
 */
record LoggedNetwork(Directory directory, int index) {
    /** The number of successive moves that one backup outlasts. */
    private static final int MAX_MOVE_COUNT = 16;

    /** Returns null unless {@code asn} is a member. */
    static @Nullable LoggedNetwork find(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        return index >= 0 && directory.isMember(index) ? new LoggedNetwork(directory, index) : null;
    }

    int getLastEpoch() {
        return directory.getLastEpoch(index);
    }

    byte[] getRoot() {
        return directory.getRoot(index);
    }

    int getFence() {
        return directory.getCommitterFence(index);
    }

    long getSequence() {
        return directory.getSecuritySequence(index);
    }

    int getAdmissionRevision() {
        return directory.getAdmissionRevision(index);
    }

    /**
     * Returns whether a revocation may have erased what shows {@code host} to be outdated or removed. The row is complete
     * again once it has a sequence number, or binds that host and has a commitment.
     */
    boolean needsHistory(Fingerprint host) {
        return getAdmissionRevision() > 1 && getSequence() == 0 && (getRoot().length == 0 || !isHostedBy(host));
    }

    boolean isLogged(NetworkSecrets secrets) {
        return secrets.version().sequence() == getSequence();
    }

    boolean isHostedBy(Fingerprint host) {
        return directory.isHostedBy(index, directory.findHostIndex(host));
    }

    @Nullable
    Fingerprint findCommitter() {
        int hostIndex = directory.getCommitterIndex(index);
        return hostIndex < 0 ? null : directory.getHostFingerprint(hostIndex);
    }

    List<Fingerprint> listStandbys() {
        List<Fingerprint> standbys = new ArrayList<>(0);
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            int hostIndex = directory.getHostIndex(index, slot);
            if (hostIndex >= 0 && slot != directory.getCommitterSlot(index)) {
                standbys.add(directory.getHostFingerprint(hostIndex));
            }
        }
        return standbys;
    }

    /** Returns the standbys in the directory that {@code secrets} do not list. */
    List<Fingerprint> listRemovedStandbys(NetworkSecrets secrets) {
        List<Fingerprint> removed = listStandbys();
        removed.removeIf(standby -> secrets.findHostPosition(standby) >= 0);
        return removed;
    }

    /** Returns whether {@code host}, which stores {@code network}, has every acknowledged change of customers. */
    boolean isInSync(StoredNetwork network, Fingerprint host) {
        InSyncSet set = network.inSyncSet();
        return (set.hosts().isEmpty() && !isHostedBy(host))
                || set.applyPlan(host, getFence()).includesHost(host, getFence(), host.equals(findCommitter()));
    }

    /** Returns {@code merged} with the in-sync set of {@code remote}, which {@code sender} stores, if that is newer. */
    StoredNetwork mergeInSyncSet(StoredNetwork merged, StoredNetwork remote, Fingerprint sender) {
        InSyncSet remoteSet = remote.inSyncSet();
        if (remoteSet.hosts().isEmpty() && sender.equals(findCommitter()) && !isOutdated(remote)) {
            // A committer of version 0.3.0 or earlier issues no set.
            return merged.withInSyncSet(InSyncSet.createEmpty(getFence()));
        }
        return merged.withInSyncSet(merged.inSyncSet()
                .limitFence(getFence())
                .merge(remoteSet.fence() <= getFence() ? remoteSet : InSyncSet.NONE)
                .dropConfirmed(merged.customerEdits()));
    }

    /** Returns whether the unbound {@code host} may join {@code committer}, and so was neither removed nor replaced. */
    boolean admitsStandby(StoredNetwork network, Fingerprint host, Fingerprint committer) {
        NetworkSecrets secrets = network.secrets();
        if (isOutdated(network)) {
            return false;
        }
        boolean isListed = secrets.findHostPosition(host) >= 0;
        if (secrets.findHostPosition(committer) >= 0) {
            return isListed && (isLogged(secrets) || getSequence() == 0);
        }
        // A forced recovery has restored a removed committer, or one of version 0.3.0 has bound itself after a second
        // admission. That version leaves the sequence number at 0, so it is not replaced once it has a commitment.
        boolean hasLaterSecrets =
                isAhead(secrets) && (getSequence() != 0 || getRoot().length == 0 || getAdmissionRevision() == 1);
        boolean hasLaterEpoch = getLastEpoch() > 0 && findLostRow(network) != null;
        return (hasLaterSecrets || hasLaterEpoch)
                && (isListed || secrets.hosts().isEmpty());
    }

    boolean hasEmptySlot() {
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            if (directory.getHostIndex(index, slot) < 0) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    NetworkKeys findKeys(StoredNetwork network) {
        return network.secrets().findKeys(directory.getSigningKey(index));
    }

    boolean isOutdated(StoredNetwork network) {
        return isOutdated(network.secrets(), network);
    }

    private boolean isOutdated(NetworkSecrets secrets, StoredNetwork network) {
        return secrets.version().isOutdated(getSequence())
                || secrets.version().isOutdated(network.history().missedSequence());
    }

    /** Returns whether the log has lost changes of {@code secrets}, in a revocation or a forced recovery. */
    boolean isAhead(NetworkSecrets secrets) {
        return secrets.version().isAheadOf(getSequence());
    }

    /** Returns {@code network} with the log's sequence number as its missed one if it is outdated, or else with none. */
    StoredNetwork recordMissedSequence(StoredNetwork network) {
        return network.withMissedSequence(
                isOutdated(network) ? Math.max(network.history().missedSequence(), getSequence()) : 0);
    }

    /** Like {@link #isOutdated}, for a network whose pending secrets the committer may not have promoted yet. */
    boolean isOutdatedAfterPromotion(StoredNetwork network) {
        return isOutdated(promoteSecrets(network));
    }

    @Nullable
    StoredCommitment findCurrentRow(StoredNetwork network) {
        return network.commitments().stream()
                .filter(row -> Arrays.equals(row.root(), getRoot()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the commitment that the log may still accept. */
    @Nullable
    StoredCommitment findPendingRow(StoredNetwork network) {
        List<StoredCommitment> rows = network.commitments();
        StoredCommitment last = rows.isEmpty() ? null : rows.get(rows.size() - 1);
        return last != null && last.epoch() == getLastEpoch() + 1 && network.pendingFence() == getFence() ? last : null;
    }

    /** Returns the secrets that the log may still accept. */
    @Nullable
    NetworkSecrets findPendingSecrets(StoredNetwork network) {
        NetworkSecrets pending = network.pendingSecrets();
        return pending != null && isAhead(pending) && network.pendingFence() == getFence() ? pending : null;
    }

    boolean hasPendingChange(StoredNetwork network) {
        return findPendingRow(network) != null || findPendingSecrets(network) != null;
    }

    /** Makes the pending secrets current if the log holds them. Otherwise it returns the same object. */
    StoredNetwork promoteSecrets(StoredNetwork network) {
        return promoteSecrets(network, getSequence());
    }

    static StoredNetwork promoteSecrets(StoredNetwork network, long loggedSequence) {
        NetworkSecrets pending = network.pendingSecrets();
        return pending != null && pending.version().sequence() == loggedSequence
                ? network.withSecrets(mergeHistory(pending, network.secrets()), null)
                : network;
    }

    /**
     * Gives the secrets of a backup the log's sequence number if only moves have raised it. For a host that is to move
     * the network and that they do not list, so that it sends them to no former host and drops the list again.
     */
    StoredNetwork followMoves(StoredNetwork network) {
        NetworkSecrets.Version version = network.secrets().version();
        for (int count = 0; count < MAX_MOVE_COUNT && version.isOutdated(getSequence()); count++) {
            version = version.createMoveSuccessor(0);
            if (version.sequence() == getSequence()) {
                return network.withSecrets(network.secrets().withVersion(version), null);
            }
        }
        return network;
    }

    /**
     * Voids for good a change that was made under another fence. A forced recovery can lower the fence, after which a
     * takeover reaches it again, and can lose epochs, after which the latest row would pass for an acknowledged one.
     */
    StoredNetwork voidFencedChange(StoredNetwork network) {
        StoredCommitment repetition = findRepetition(network);
        // A voided repetition is a lost commitment again.
        StoredNetwork marked = repetition == null || hasPendingChange(network)
                ? network
                : network.withHistory(network.history().withLoggedRoot(repetition.root()));
        // The log may still accept a row without a fence, but not once a later change of customers is in effect.
        boolean hasFencedRow = marked.pendingFence() != getFence()
                && marked.commitments().stream()
                        .anyMatch(row -> row.epoch() > getLastEpoch()
                                && (marked.pendingFence() != StoredNetwork.VOID_FENCE
                                        || precedesCustomers(row, marked)));
        if (hasFencedRow && findCurrentRow(marked) != null && findLostRow(marked) == null) {
            return replacePending(promoteSecrets(marked), null, null);
        }
        return marked.pendingFence() > getFence() ? marked.withPendingFence(StoredNetwork.VOID_FENCE) : marked;
    }

    /** Returns whether {@code row} would change the providers or peers, and {@code network} has later customer edits. */
    private boolean precedesCustomers(StoredCommitment row, StoredNetwork network) {
        return changesCommittedLists(row, network)
                && row.metadata().customerEdits().getLatestTime()
                        < network.customerEdits().getLatestTime();
    }

    private boolean changesCommittedLists(StoredCommitment row, StoredNetwork network) {
        StoredCommitment current = findCurrentRow(network);
        return current != null && !row.policy().hasSameCommittedLists(current.policy());
    }

    /**
     * Voids a change of providers or peers that was pending before the last forced recovery, for a committer that starts.
     * Its disk may be an old one, and the log may have reached the change's fence again after later changes.
     * A change whose edits are in effect is kept: it repeats a lost commitment, which may have been acknowledged.
     */
    StoredNetwork voidEarlierGeneration(StoredNetwork network) {
        StoredCommitment row = findPendingRow(network);
        // Without hasCurrentPartners, the edits omit the generation.
        return row != null
                        && network.history().hasCurrentPartners()
                        && row.metadata().customerEdits().precedesGeneration(directory.getGeneration())
                        && changesCommittedLists(row, network)
                        && !network.customerEdits().includes(row.metadata().customerEdits())
                        && findRepetition(network) == null
                ? network.withPendingFence(StoredNetwork.VOID_FENCE)
                : network;
    }

    /**
     * Returns the commitment after the current one if it has other providers or peers, and its customers are already in
     * effect. It repeats one that a forced recovery has lost, since any other change of those lists adds an edit.
     */
    private @Nullable StoredCommitment findRepetition(StoredNetwork network) {
        List<StoredCommitment> rows = network.commitments();
        StoredCommitment current = findCurrentRow(network);
        if (current == null || !network.isUpgraded()) {
            return null;
        }
        StoredCommitment last = rows.get(rows.size() - 1);
        CustomerEdits edits = last.metadata().customerEdits();
        return last.epoch() == getLastEpoch() + 1
                        && !last.policy().hasSameCommittedLists(current.policy())
                        && (network.history().isLoggedRoot(last.root())
                                || (!edits.equals(current.metadata().customerEdits())
                                        && edits.equals(network.customerEdits())))
                ? last
                : null;
    }

    /** Returns whether the stored customers belong to a commitment that the log has lost, and has yet to accept again. */
    boolean awaitsRepetition(StoredNetwork network) {
        return findLostRow(network) != null || findRepetition(network) != null;
    }

    /** Returns the latest commitment if a forced recovery has set the log back to an earlier root, or to before all. */
    @Nullable
    StoredCommitment findLostRow(StoredNetwork network) {
        List<StoredCommitment> rows = network.commitments();
        StoredCommitment last = rows.isEmpty() ? null : rows.get(rows.size() - 1);
        return last != null
                        && last.epoch() > getLastEpoch()
                        && findPendingRow(network) == null
                        && (findCurrentRow(network) != null
                                ? network.history().isLoggedRoot(last.root())
                                : getLastEpoch() == 0 || network.history().hasRoot(getRoot()))
                ? last
                : null;
    }

    /** Returns the keys from before a rotation if the log has been set back to them. */
    @Nullable
    NetworkKeys findRetiredKeys(StoredNetwork network) {
        return network.history().retiredKeys().stream()
                .filter(keys -> directory.isCurrentKey(network.asn(), keys.getSigningKey()))
                .findFirst()
                .orElse(null);
    }

    /** Puts the customer edits of the commitment that the log holds into effect. */
    StoredNetwork promoteCustomers(StoredNetwork network) {
        StoredCommitment row = findCurrentRow(network);
        if (row == null) {
            return network;
        }
        // A logged commitment that a forced recovery loses must be repeated, even one without edits.
        boolean isSetBack = network.commitments().stream()
                .anyMatch(later ->
                        later.epoch() > row.epoch() && network.history().isLoggedRoot(later.root()));
        return network.withCustomerEdits(
                        network.customerEdits().merge(row.metadata().customerEdits()))
                .withHistory(isSetBack ? network.history() : network.history().withLoggedRoot(row.root()));
    }

    /** Returns {@code network} with the given pending change in place of any other, under the current fence. */
    StoredNetwork replacePending(
            StoredNetwork network, @Nullable StoredCommitment row, @Nullable NetworkSecrets secrets) {
        return network.withCommitments(Stream.of(findNewestLoggedRow(network), row)
                        .filter(Objects::nonNull)
                        .toList())
                .withSecrets(network.secrets(), secrets)
                .withPendingFence(getFence());
    }

    /** Returns {@code network} with {@code row}, whose root the log holds, in place of its other logged commitments. */
    StoredNetwork replaceCurrent(StoredNetwork network, StoredCommitment row) {
        return replacePending(
                network.withCommitments(List.of(row)), findPendingRow(network), findPendingSecrets(network));
    }

    /** Returns the current commitment, or else the latest before it, whose policy an operator may want to read. */
    @Nullable
    StoredCommitment findNewestLoggedRow(StoredNetwork network) {
        return network.commitments().stream()
                .filter(row -> row.epoch() <= getLastEpoch())
                .reduce((older, newer) -> Arrays.equals(older.root(), getRoot()) ? older : newer)
                .orElse(null);
    }

    /**
     * Adds to {@code local} what another host's copy has and it lacks, or returns an equal object. The result does not
     * depend on the order in which copies arrive, so an old copy changes nothing.
     *
     * @param isCommitter whether this host is the committer, which adopts no pending change: it has forgotten one that it
     *     lacks, and may have acknowledged a later change since
     * @param hasCurrentTree false if a local commitment with the log's root does not rebuild
     */
    StoredNetwork mergeCopy(StoredNetwork local, StoredNetwork remote, boolean isCommitter, boolean hasCurrentTree) {
        StoredNetwork promoted = promoteSecrets(local);
        StoredNetwork merged = promoted;
        NetworkSecrets secrets = promoteSecrets(remote).secrets();
        merged = isNewer(secrets, promoted)
                ? merged.withSecrets(mergeHistory(secrets, merged.secrets()), null)
                : merged.withSecrets(mergeHistory(merged.secrets(), secrets), merged.pendingSecrets());
        if (Arrays.equals(merged.keys().getSigningKey(), remote.keys().getSigningKey())) {
            merged = merged.withHistory(merged.history().mergeRetiredKeys(remote.history()));
        }
        if (isSuperseded(remote, local)) {
            return merged;
        }
        StoredCommitment current = findCurrentRow(remote);
        if (current != null && isSuperseded(local, remote)) {
            merged = replacePending(merged.withCommitments(List.of(current)), null, findPendingSecrets(merged))
                    .withCustomerEdits(remote.customerEdits());
        }
        if (current != null && !hasCurrentTree && findLostRow(merged) == null) {
            merged = replaceCurrent(merged, current);
        }
        merged = mergeRoots(mergeLostRow(mergeRevokedRow(merged, remote), remote), remote);
        if (!isCommitter
                && hasPendingChange(remote)
                && !hasSamePending(merged, remote)
                && !hasLostSuccessor(merged, remote)) {
            merged = replacePending(merged, findPendingRow(remote), findPendingSecrets(remote));
        }
        merged = merged.withCommitments(merged.commitments().stream()
                .map(row -> mergeBaseSeed(row, remote))
                .toList());
        return merged.withUpgraded(local.isUpgraded() || remote.isUpgraded())
                .withCustomerEdits(
                        local.isUpgraded() || remote.isUpgraded()
                                ? merged.customerEdits().merge(remote.customerEdits())
                                : merged.customerEdits().mergeLegacy(remote.customerEdits()));
    }

    /**
     * Returns whether a forced recovery has lost the commitment of {@code copy}, and the network has gone on without it to
     * the state of {@code other}. The customers of such a copy belong to other providers and peers, and must not be merged.
     */
    private boolean isSuperseded(StoredNetwork copy, StoredNetwork other) {
        StoredCommitment row = findPromotedRow(copy);
        StoredCommitment current = findCurrentRow(other);
        StoredCommitment otherRow = findPromotedRow(other);
        if (row == null
                || current == null
                || (otherRow != null && otherRow.epoch() > getLastEpoch())
                || !copy.isUpgraded()
                || !other.isUpgraded()
                || row.policy().hasSameCommittedLists(current.policy())) {
            return false;
        }
        if (row.epoch() > getLastEpoch() && (findCurrentRow(copy) != null || findLostRow(copy) != null)) {
            // The log holds a predecessor of the commitment, which is repeated unless a change has followed the
            // recovery.
            StoredCommitment pending = findPendingRow(other);
            return !copy.customerEdits().includes(other.customerEdits())
                    || (pending != null
                            && !copy.customerEdits().includes(pending.metadata().customerEdits()));
        }
        // A commitment includes the edits of all its predecessors.
        return findCurrentRow(copy) == null
                && !current.metadata().customerEdits().includes(row.metadata().customerEdits());
    }

    /** Returns the latest commitment whose customer edits {@code network} has put into effect. */
    private static @Nullable StoredCommitment findPromotedRow(StoredNetwork network) {
        return network.commitments().stream()
                .filter(row -> network.history().isLoggedRoot(row.root()))
                .findFirst()
                .orElse(null);
    }

    /** Adopts the last commitment before a revocation, whose choices the next commitment inherits. */
    private StoredNetwork mergeRevokedRow(StoredNetwork local, StoredNetwork remote) {
        StoredCommitment row = findNewestLoggedRow(remote);
        return getRoot().length == 0
                        && row != null
                        && row.epoch() == getLastEpoch()
                        && local.commitments().stream().allMatch(own -> own.epoch() < row.epoch())
                ? replaceCurrent(local, row)
                : local;
    }

    /**
     * Adds the roots that precede the latest commitment of {@code local}, if {@code remote} has that commitment too. Any
     * other copy may have roots from after a forced recovery, which would make that commitment pass for their successor.
     */
    private static StoredNetwork mergeRoots(StoredNetwork local, StoredNetwork remote) {
        List<StoredCommitment> rows = local.commitments();
        if (rows.isEmpty()) {
            return local;
        }
        StoredCommitment last = rows.get(rows.size() - 1);
        if (remote.commitments().stream().noneMatch(row -> Arrays.equals(row.root(), last.root()))) {
            return local;
        }
        LocalHistory predecessors = remote.history();
        for (StoredCommitment row : remote.commitments()) {
            if (row.epoch() < last.epoch() && rows.stream().noneMatch(own -> Arrays.equals(own.root(), row.root()))) {
                predecessors = predecessors.withRoot(row.root());
            }
        }
        return local.withHistory(local.history().mergeRoots(predecessors));
    }

    /** Adopts the lost commitment of {@code remote} if that follows all of {@code local}, since its customers are merged. */
    private StoredNetwork mergeLostRow(StoredNetwork local, StoredNetwork remote) {
        StoredCommitment lost = findLostRow(remote);
        StoredCommitment own = findLostRow(local);
        if (lost == null
                || (hasPendingChange(local) && !hasLostSuccessor(remote, local))
                || (own != null && !isLaterRow(lost, own))) {
            return local;
        }
        StoredNetwork merged = replacePending(local, lost, null).withPendingFence(StoredNetwork.VOID_FENCE);
        return merged.withHistory(merged.history().withRoot(getRoot()).withLoggedRoot(lost.root()));
    }

    /**
     * Returns whether {@code network} has a lost commitment that followed the pending one of {@code other}. A forced
     * recovery that restores the fence and the preceding epoch of a logged commitment makes it pending again.
     */
    private boolean hasLostSuccessor(StoredNetwork network, StoredNetwork other) {
        StoredCommitment lost = findLostRow(network);
        StoredCommitment pending = findPendingRow(other);
        return lost != null
                && pending != null
                && findPendingSecrets(other) == null
                && (network.history().hasRoot(pending.root())
                        || network.commitments().stream().anyMatch(row -> Arrays.equals(row.root(), pending.root())))
                && isLaterRow(lost, pending)
                && getEditTime(lost) > getEditTime(pending);
    }

    /** Of two commitments with one epoch, a takeover has voided the one with the earlier edits. */
    private static boolean isLaterRow(StoredCommitment row, StoredCommitment other) {
        return row.epoch() == other.epoch() ? getEditTime(row) > getEditTime(other) : row.epoch() > other.epoch();
    }

    private static long getEditTime(StoredCommitment row) {
        return row.metadata().customerEdits().getLatestTime();
    }

    /** A row that has passed through version 0.3.0 lacks its base seed, without which the hosts derive different epochs. */
    private static StoredCommitment mergeBaseSeed(StoredCommitment row, StoredNetwork remote) {
        return remote.commitments().stream()
                .filter(copy -> row.metadata().baseSeed().length == 0
                        && copy.metadata().baseSeed().length > 0
                        && Arrays.equals(copy.root(), row.root()))
                .findFirst()
                .map(copy -> row.withBaseSeed(copy.metadata().baseSeed()))
                .orElse(row);
    }

    private boolean isNewer(NetworkSecrets secrets, StoredNetwork local) {
        boolean isOutdated = isOutdated(secrets, local);
        return isOutdated != isOutdated(local)
                ? !isOutdated
                : secrets.version().sequence() > local.secrets().version().sequence();
    }

    /** A copy from a host of version 0.3.0 has no request ids, so those of both copies are kept. */
    private static NetworkSecrets mergeHistory(NetworkSecrets newer, NetworkSecrets older) {
        return newer.mergeReset(older).withRequestIds(older.version().requestIds());
    }

    private boolean hasSamePending(StoredNetwork first, StoredNetwork second) {
        StoredCommitment firstRow = findPendingRow(first);
        StoredCommitment secondRow = findPendingRow(second);
        NetworkSecrets firstSecrets = findPendingSecrets(first);
        NetworkSecrets secondSecrets = findPendingSecrets(second);
        return (firstRow != null && secondRow != null && Arrays.equals(firstRow.root(), secondRow.root()))
                || (firstSecrets != null
                        && secondSecrets != null
                        && firstSecrets.version().sequence()
                                == secondSecrets.version().sequence());
    }
}
