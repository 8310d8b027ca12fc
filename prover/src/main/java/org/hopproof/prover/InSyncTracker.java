package org.hopproof.prover;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.NetworkHistory;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.CustomerSearch.Result;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Maintains one network's {@link InSyncSet} on one host. The invariant is that a change of customers is acknowledged only
 * once every host has it that the log's fence lets count itself as in sync.
 *
 * <p>The {@link FenceRaiser} shrinks the set. One thread uses this class at a time.
 */
final class InSyncTracker {
    /** How long a standby that reaches another host waits to be added to the set before it fetches copies itself. */
    private static final long FETCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** What {@link #pollCopies} waits for. */
    private record CopiedState(int fence, CustomerEdits pendingEdits, CustomerEdits confirmedEdits) {}

    private final Prover prover;
    private final FormerHosts formerHosts;
    private final CustomerSearch search;
    private final FenceRaiser fenceRaiser;
    private final HistoryReader historyReader;
    private @Nullable Long outOfSyncNanos;
    private boolean isReadingHistory;
    private boolean hasSeenLog;

    /** The fence of a restored backup of version 0.3.0, until the log's history shows whether it is the committer's. */
    private @Nullable Integer unknownRoleFence;

    /** The root of a commitment with a whole list of customers, which supersedes the changes that this host may lack. */
    private byte @Nullable [] replacementRoot;

    private @Nullable CopiedState copiedState;
    private long copyStartNanos;
    private @Nullable CompletableFuture<LogView> copySync;

    /** The hosts that had the {@link #copiedState} before {@link #copySync} was sent. */
    private List<Fingerprint> copiedHosts = List.of();

    InSyncTracker(Prover prover, FormerHosts formerHosts, FenceRaiser fenceRaiser, HistoryReader historyReader) {
        this.historyReader = historyReader;
        this.fenceRaiser = fenceRaiser;
        this.prover = prover;
        this.formerHosts = formerHosts;
        search = new CustomerSearch(prover, formerHosts);
    }

    boolean isInSync() {
        return prover.getInSyncStatus().isInSync();
    }

    /** Returns whether the network must be reconciled again even if the directory and the partners' health stay. */
    boolean needsPolling() {
        return !isInSync() || fenceRaiser.needsPolling();
    }

    void setReplacementRoot(byte[] root) {
        replacementRoot = root;
    }

    /** Brings the prover's set and status in line with the log. Returns whether the set has changed and must be saved. */
    boolean updateSet(LoggedNetwork logged, Round round, boolean isMoveRequested) {
        StoredNetwork network = prover.getNetwork();
        boolean isCommitter = round.host().equals(logged.findCommitter());
        fenceRaiser.observeLog(logged, isCommitter);
        InSyncSet set = network.inSyncSet()
                .limitFence(logged.getFence())
                .applyPlan(round.host(), logged.getFence())
                .dropConfirmed(network.customerEdits());
        if (!hasSeenLog) {
            hasSeenLog = true;
            if (isCommitter && !isMoveRequested) {
                set = checkStoredSet(fillRestoredSet(set, logged), logged);
            }
        }
        if (!isCommitter || isMoveRequested || logged.isOutdated(network)) {
            set = set.withRestored(false);
        }
        set = pollBackupRole(set, logged, round);
        boolean isInSync = set.includesHost(round.host(), logged.getFence(), isCommitter);
        isReadingHistory = false;
        if (!isCommitter) {
            set = updateStandbySet(set, logged, round, isMoveRequested);
        } else if (!logged.isOutdated(network) && (isInSync || pollRecovery(set, logged, round, isMoveRequested))) {
            set = issueSet(set.withRestored(false), logged, round);
        }
        set = set.recordRole(isCommitter);
        boolean hasChanged = !set.equals(network.inSyncSet());
        if (hasChanged) {
            prover.setNetwork(network.withInSyncSet(set));
            if (isCommitter || (isInSync && !network.inSyncSet().hosts().containsAll(set.hosts()))) {
                prover.copyToPartners();
            }
        }
        CopiedState state = new CopiedState(set.fence(), set.pendingEdits(), network.customerEdits());
        if (!state.equals(copiedState)) {
            copiedState = state;
            copyStartNanos = round.nowNanos();
            copySync = null;
        }
        publishStatus(logged, round, isCommitter);
        return hasChanged;
    }

    /** A backup of version 0.3.0 or earlier has an empty set, with the fence of its last change, and no role. */
    private InSyncSet fillRestoredSet(InSyncSet set, LoggedNetwork logged) {
        if (!set.isRestored() || !set.hosts().isEmpty()) {
            return set;
        }
        InSyncSet unmarked = set.withRestored(false);
        if (logged.listStandbys().isEmpty()
                || listHosts().stream().noneMatch(host -> host.equals(logged.findCommitter()))) {
            return unmarked;
        }
        if (logged.getFence() - set.fence() >= FenceRaiser.EXCLUSION_INCREMENT) {
            unknownRoleFence = set.fence();
        }
        return unmarked.addHosts(listHosts()).withRestored(true);
    }

    /**
     * Counts a backup without a role as the committer's only if no takeover has followed its fence. The fence's parity
     * cannot show the role, because version 0.3.0 adopts a takeover's secrets without its fence.
     */
    private InSyncSet pollBackupRole(InSyncSet set, LoggedNetwork logged, Round round) {
        if (unknownRoleFence == null || !set.isRestored()) {
            unknownRoleFence = null;
            return set;
        }
        NetworkHistory history = historyReader.pollHistory(logged, round, logged.getFence());
        if (history == null) {
            return set;
        }
        boolean wasCommitter = history.takeoverFence() <= unknownRoleFence;
        unknownRoleFence = null;
        return set.withRestored(false).recordRole(wasCommitter).withRestored(wasCommitter);
    }

    /** Returns the set with which a committer starts. It is invalid if the log shows that the disk is an old one. */
    private InSyncSet checkStoredSet(InSyncSet set, LoggedNetwork logged) {
        // A committer saves the plan of each exclusion, so this one has an old disk, or a copy from an excluded host.
        if (logged.getFence() - set.fence() >= FenceRaiser.EXCLUSION_INCREMENT
                && !(set.hosts().isEmpty() && logged.listStandbys().isEmpty())) {
            // A standby may have been excluded before its backup.
            return invalidateSet(
                    set.withRestored(set.isRestored() && (set.wasCommitter() || unknownRoleFence != null)),
                    logged.getFence() - FenceRaiser.EXCLUSION_INCREMENT + 1);
        }
        // A host that was excluded before the backup cannot show that it is current.
        return set.isRestored() ? set.raiseMinFence(set.fence()) : set;
    }

    /** Invalidates {@code set} unless it is of {@code minFence} or later, also an empty one from before the upgrade. */
    private InSyncSet invalidateSet(InSyncSet set, int minFence) {
        return (set.hosts().isEmpty() ? set.addHosts(listHosts()) : set).raiseMinFence(minFence);
    }

    private List<Fingerprint> listHosts() {
        return prover.getNetwork().secrets().hosts().stream()
                .map(HostRecord::fingerprint)
                .toList();
    }

    private InSyncSet updateStandbySet(InSyncSet set, LoggedNetwork logged, Round round, boolean isMoveRequested) {
        boolean isHosted = logged.isHostedBy(round.host());
        if (!isHosted) {
            if (isMoveRequested && needsHistory(set, logged)) {
                return checkBackupAgainstHistory(set, logged, round);
            }
            if (set.hosts().isEmpty()
                    || (isMoveRequested
                            && logged.listStandbys().isEmpty()
                            && formerHosts.listHosts(prover.getNetwork()).isEmpty())) {
                return set;
            }
            if (!isMoveRequested
                    && logged.findCommitter() != null
                    && set.hosts().contains(round.host())) {
                // After a second admission, the committer waits for no host that is not bound again.
                return set.raiseMinFence(logged.getFence());
            }
        }
        if (!set.includesHost(round.host(), logged.getFence(), false)) {
            return invalidateSet(set, logged.getFence() - InSyncSet.MAX_FENCE_LAG);
        }
        // This host has every change that was acknowledged before a binding, and pollCopies covers the later ones.
        return set.hosts().isEmpty() || !isHosted
                ? set
                : set.addHosts(listHosts().stream().filter(logged::isHostedBy).toList());
    }

    /** Returns whether only the log's blocks can show that a backup is valid. One of version 0.3.0 has an empty set. */
    private boolean needsHistory(InSyncSet set, LoggedNetwork logged) {
        return hasNoHostToAsk()
                && !listHosts().isEmpty()
                && !logged.listStandbys().isEmpty()
                && set.fence() >= set.minFence()
                && set.fence() < logged.getFence() - InSyncSet.MAX_FENCE_LAG;
    }

    /**
     * Returns the backup's {@code set}, which is invalid if an exclusion has followed it. The fence alone cannot show that,
     * since two starts of the committer raise it as much, but an exclusion is one block of the log.
     */
    private InSyncSet checkBackupAgainstHistory(InSyncSet set, LoggedNetwork logged, Round round) {
        int minFence = logged.getFence() - InSyncSet.MAX_FENCE_LAG;
        NetworkHistory history = historyReader.pollHistory(logged, round, logged.getFence());
        if (history != null) {
            return set.fence() >= history.exclusionFence() ? set : invalidateSet(set, minFence);
        }
        isReadingHistory = !historyReader.isBlockMissing();
        return isReadingHistory ? set : invalidateSet(set, minFence);
    }

    /** Returns whether a move lacks the key that the network's hosts accept. */
    private boolean hasNoHostToAsk() {
        return formerHosts.listHosts(prover.getNetwork()).isEmpty() && !prover.hasPartners();
    }

    /** Returns whether this host, which was out of sync, has or has superseded every acknowledged change by now. */
    private boolean pollRecovery(InSyncSet set, LoggedNetwork logged, Round round, boolean isMoveRequested) {
        if (Arrays.equals(replacementRoot, logged.getRoot())) {
            replacementRoot = null;
            return true;
        }
        if (isMoveRequested) {
            return pollMoveSearch(logged, round) == Result.FOUND;
        }
        // As on a network's only host, a restore stands for the operator's statement that no change followed the
        // backup. An unreachable host may be in sync and disprove that, so the operator must remove it first.
        return search.pollResult(logged, round) == Result.FOUND
                || (set.isRestored()
                        && unknownRoleFence == null
                        && set.hosts().contains(round.host())
                        && search.hasAllReplies());
    }

    /** Merges the copies of the hosts that a move stops, and returns whether this host has their changes. */
    Result pollMoveSearch(LoggedNetwork logged, Round round) {
        if (isReadingHistory) {
            return Result.WAITING;
        }
        Result result = search.pollResult(logged, round);
        StoredNetwork network = prover.getNetwork();
        InSyncSet set = network.inSyncSet();
        // The backup's set may have grown since under the same fence, which only the other hosts know.
        // Without the former key, the backup must be of a host that was in sync, and it does not say which host it is
        // of. It is not of a host that its secrets no longer list, since a removed host gets no later secrets.
        // An only host is not listed either, but has an empty set if it is in sync.
        boolean hasNoOtherSource =
                (search.hasAllReplies() && (set.hosts().isEmpty() || formerHosts.wasOnlyHostInSync(network)))
                        || (hasNoHostToAsk()
                                && !listHosts().isEmpty()
                                && set.excludedHosts().stream().noneMatch(listHosts()::contains));
        return result == Result.NOT_FOUND && hasNoOtherSource && set.fence() >= set.minFence() ? Result.FOUND : result;
    }

    private InSyncSet issueSet(InSyncSet set, LoggedNetwork logged, Round round) {
        if (!prover.hasPartners()) {
            return InSyncSet.NONE;
        }
        Set<Fingerprint> excludedHosts = fenceRaiser.pollExcludedHosts();
        return set.merge(InSyncSet.create(logged.getFence(), Set.of(round.host()), excludedHosts, set.pendingEdits())
                .addHosts(listBoundPartners(logged)));
    }

    private List<Fingerprint> listBoundPartners(LoggedNetwork logged) {
        return prover.getPartners().stream()
                .map(partner -> partner.getHost().fingerprint())
                .filter(logged::isHostedBy)
                .toList();
    }

    private void publishStatus(LoggedNetwork logged, Round round, boolean isCommitter) {
        if (logged.isInSync(prover.getNetwork(), round.host())) {
            outOfSyncNanos = null;
            prover.setInSyncStatus(new InSyncStatus(true, false, round.view()));
            return;
        }
        outOfSyncNanos = prover.getPartners().stream().anyMatch(partner -> !partner.isDown())
                ? Objects.requireNonNullElse(outOfSyncNanos, round.nowNanos())
                : null;
        long elapsedNanos = outOfSyncNanos == null ? 0 : round.nowNanos() - outOfSyncNanos;
        // A standby that only its committer's calls fail to reach stays current by fetching.
        boolean isSearching = (isCommitter || elapsedNanos >= FETCH_DELAY_NANOS)
                && search.pollResult(logged, round) == Result.WAITING;
        InSyncSet set = prover.getNetwork().inSyncSet();
        // Any host that is in sync adds a new one, but only the committer an excluded one.
        boolean isNew = !set.hosts().isEmpty()
                && !set.hosts().contains(round.host())
                && !set.excludedHosts().contains(round.host());
        boolean isAwaited = isCommitter
                ? isSearching
                : prover.getPartners().stream()
                        .filter(partner -> isNew || partner.equals(prover.findCommitterPartner()))
                        .anyMatch(partner -> !partner.isDown() && partner.isAwaited(elapsedNanos));
        LogView lastView = Stream.of(
                        prover.getInSyncStatus().lastView(),
                        logged.listStandbys().contains(round.host()) ? search.getFoundView() : null)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(view -> view.syncSendMonotonicNanos() - round.nowNanos()))
                .orElse(null);
        prover.setInSyncStatus(new InSyncStatus(false, isAwaited, lastView));
    }

    /** Returns when the state that {@link #pollCopies} waits for last changed. */
    long getCopyStartNanos() {
        return copyStartNanos;
    }

    /**
     * Returns whether every host of the set has the present customers and pending edits, and a later sync has shown the
     * set's fence and no binding of a further host. Any later takeover or binding then includes them. For a committer that
     * is in sync.
     */
    boolean pollCopies(LoggedNetwork logged, Round round) {
        if (copySync == null || copySync.isCompletedExceptionally()) {
            if (!fenceRaiser.listLaggingHosts(logged).isEmpty()) {
                return false;
            }
            copiedHosts = prover.getNetwork().inSyncSet().hosts().stream()
                    .filter(logged::isHostedBy)
                    .toList();
            copySync = prover.syncLog();
            copySync.thenRun(round.wakeUp());
        }
        if (!copySync.isDone() || copySync.isCompletedExceptionally()) {
            return false;
        }
        InSyncSet set = prover.getNetwork().inSyncSet();
        LoggedNetwork synced = LoggedNetwork.find(copySync.join().directory(), prover.getAsn());
        if (synced == null || synced.getFence() != set.fence()) {
            return false;
        }
        if (listBoundPartners(synced).stream()
                .allMatch(host ->
                        copiedHosts.contains(host) || set.excludedHosts().contains(host))) {
            return true;
        }
        copySync = null;
        return false;
    }

    /** Returns whether this host is out of sync, and has yet to find out whether it reaches its committer. */
    boolean isProbingCommitter(LoggedNetwork logged, Round round) {
        Partner committer = prover.findCommitterPartner();
        return !isInSync()
                && committer != null
                && (!committer.isUp()
                        || search.pollResult(logged, round) == Result.WAITING
                        || !search.hasReplyFrom(committer.getHost().fingerprint()));
    }

    /** Returns whether this host is out of sync, and has yet to ask the other hosts under the log's fence. */
    boolean isSearching(LoggedNetwork logged, Round round) {
        return !isInSync() && search.pollResult(logged, round) == Result.WAITING;
    }

    /** Returns whether this standby and its committer are both out of sync, so that no host can order a change of customers. */
    boolean isCommitterBehind(LoggedNetwork logged, Round round) {
        Partner committer = prover.findCommitterPartner();
        return !isInSync()
                && committer != null
                && search.pollResult(logged, round) == Result.NOT_FOUND
                && search.hasReplyFrom(committer.getHost().fingerprint());
    }

    /**
     * Returns whether this host is an excluded standby that cannot reach its committer. A change of secrets here would
     * outdate that host, which may be the only one in sync, and so leave no host that decides routes.
     */
    boolean isCutOffFromCommitter() {
        Partner committer = prover.findCommitterPartner();
        return !isInSync() && committer != null && committer.isDown();
    }
}
