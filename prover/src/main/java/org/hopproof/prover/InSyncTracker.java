package org.hopproof.prover;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.Fingerprint;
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
 * <p>The log must not show such a change, so the committer raises the fence for other events: whenever it loses contact
 * with a host of the set, and at its start, which voids the appends of its earlier process. One thread uses it at a time.
 */
final class InSyncTracker {
    /** A raise is a series of round trips through a standby, which versions before 0.4.0 replay as takeovers. */
    private static final int START_INCREMENT = InSyncSet.MAX_FENCE_LAG;

    /** Also invalidates the set of a standby whose concurrent takeover was the first of the series. */
    static final int EXCLUSION_INCREMENT = InSyncSet.MAX_FENCE_LAG + 2;

    /** How long a standby that reaches another host waits to be added to the set before it fetches copies itself. */
    private static final long FETCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record FenceRaise(int fromFence, int increment, Set<Fingerprint> excludedHosts) {}

    /** What {@link #pollCopies} waits for. */
    private record CopiedState(int fence, CustomerEdits pendingEdits, CustomerEdits confirmedEdits) {}

    private final Prover prover;
    private final FormerHosts formerHosts;
    private final CustomerSearch search;

    /** The hosts that this process has excluded by raising the fence to {@link #exclusionFence}. */
    private final Set<Fingerprint> excludedHosts = new HashSet<>(0);

    private int exclusionFence = -1;
    private @Nullable FenceRaise plannedRaise;
    private @Nullable Long contactLossNanos;
    private @Nullable Long outOfSyncNanos;
    private boolean hasSeenLog;

    /** The fence that an append of an earlier process may cite; -1 unless this host started as a committer with a standby. */
    private int startFence = -1;

    /** The root of a commitment with a whole list of customers, which supersedes the changes that this host may lack. */
    private byte @Nullable [] replacementRoot;

    private @Nullable CopiedState copiedState;
    private long copyStartNanos;
    private @Nullable CompletableFuture<LogView> copySync;

    InSyncTracker(Prover prover, FormerHosts formerHosts) {
        this.prover = prover;
        this.formerHosts = formerHosts;
        search = new CustomerSearch(prover, formerHosts);
    }

    boolean isInSync() {
        return prover.getInSyncStatus().isInSync();
    }

    /** Returns whether the network must be reconciled again even if the directory and the partners' health stay. */
    boolean needsPolling() {
        return !isInSync()
                || contactLossNanos != null
                || prover.getPartners().stream()
                        .anyMatch(partner -> partner.isUp() && excludedHosts.contains(getFingerprint(partner)));
    }

    private static Fingerprint getFingerprint(Partner partner) {
        return partner.getHost().fingerprint();
    }

    void setReplacementRoot(byte[] root) {
        replacementRoot = root;
    }

    /** Brings the prover's set and status in line with the log. Returns whether the set has changed and must be saved. */
    boolean updateSet(LoggedNetwork logged, Round round, boolean isMoveRequested) {
        StoredNetwork network = prover.getNetwork();
        boolean isCommitter = round.host().equals(logged.findCommitter());
        if (logged.getFence() != exclusionFence) {
            excludedHosts.clear();
        }
        InSyncSet set = network.inSyncSet().limitFence(logged.getFence()).dropConfirmed(network.customerEdits());
        if (!hasSeenLog) {
            hasSeenLog = true;
            startFence = isCommitter && !logged.listStandbys().isEmpty() ? logged.getFence() : -1;
            if (isCommitter && !isMoveRequested && hasMissedExclusion(set, logged)) {
                set = set.raiseMinFence(logged.getFence() - EXCLUSION_INCREMENT + 1);
            }
        }
        boolean isInSync = set.includesHost(round.host(), logged.getFence(), isCommitter);
        if (!isCommitter) {
            set = recordExclusion(set, logged, round, isMoveRequested);
        } else if (!logged.isOutdated(network) && (isInSync || pollRecovery(logged, round, isMoveRequested))) {
            set = issueSet(set, logged, round);
        }
        boolean hasChanged = !set.equals(network.inSyncSet());
        if (hasChanged) {
            prover.setNetwork(network.withInSyncSet(set));
            if (isCommitter) {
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

    /** Returns whether a committer that starts with {@code set} has an old disk, or a copy from a host that it may have excluded. */
    private static boolean hasMissedExclusion(InSyncSet set, LoggedNetwork logged) {
        return logged.getFence() - set.fence() >= EXCLUSION_INCREMENT && logged.getFence() != set.plannedFence();
    }

    private InSyncSet recordExclusion(InSyncSet set, LoggedNetwork logged, Round round, boolean isMoveRequested) {
        if (!logged.isHostedBy(round.host())) {
            if (isMoveRequested && formerHosts.listHosts(prover.getNetwork()).isEmpty()) {
                return set;
            }
            if (!isMoveRequested
                    && logged.findCommitter() != null
                    && set.hosts().contains(round.host())) {
                // After a second admission, the committer waits for no host that is not bound again.
                return set.raiseMinFence(logged.getFence());
            }
        }
        return set.includesHost(round.host(), logged.getFence(), false)
                ? set
                : set.raiseMinFence(logged.getFence() - InSyncSet.MAX_FENCE_LAG);
    }

    /** Returns whether this host, which was out of sync, has or has superseded every acknowledged change by now. */
    private boolean pollRecovery(LoggedNetwork logged, Round round, boolean isMoveRequested) {
        if (Arrays.equals(replacementRoot, logged.getRoot())) {
            replacementRoot = null;
            return true;
        }
        return (isMoveRequested ? pollMoveSearch(logged, round) : search.pollResult(logged, round)) == Result.FOUND;
    }

    /** Merges the copies of the hosts that a move stops, and returns whether this host has their changes. */
    Result pollMoveSearch(LoggedNetwork logged, Round round) {
        Result result = search.pollResult(logged, round);
        StoredNetwork network = prover.getNetwork();
        InSyncSet set = network.inSyncSet();
        // The backup's set may have grown since under the same fence, which only the other hosts know.
        boolean hasNoOtherSource =
                (search.hasAllReplies() && (set.hosts().isEmpty() || formerHosts.wasOnlyHostInSync(network)))
                        || (formerHosts.listHosts(network).isEmpty() && !prover.hasPartners());
        return result == Result.NOT_FOUND && hasNoOtherSource && set.fence() >= set.minFence() ? Result.FOUND : result;
    }

    private InSyncSet issueSet(InSyncSet set, LoggedNetwork logged, Round round) {
        if (!prover.hasPartners()) {
            return InSyncSet.NONE;
        }
        Set<Fingerprint> hosts = new HashSet<>(Set.of(round.host()));
        for (Partner partner : prover.getPartners()) {
            Fingerprint host = getFingerprint(partner);
            if (partner.isUp() && partner.hasCopy(prover.getAsn())) {
                excludedHosts.remove(host);
            }
            if (logged.isHostedBy(host) && !excludedHosts.contains(host)) {
                hosts.add(host);
            }
        }
        return set.merge(new InSyncSet(logged.getFence(), Set.copyOf(hosts), set.pendingEdits(), 0, 0));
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
        Partner committer = prover.findCommitterPartner();
        boolean isAwaited = isCommitter
                ? isSearching
                : committer != null && !committer.isDown() && committer.isAwaited(elapsedNanos);
        LogView lastView = Stream.of(
                        prover.getInSyncStatus().lastView(),
                        logged.listStandbys().contains(round.host()) ? search.getFoundView() : null)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(view -> view.syncSendMonotonicNanos() - round.nowNanos()))
                .orElse(null);
        prover.setInSyncStatus(new InSyncStatus(false, isAwaited, lastView));
    }

    /** Returns the other hosts of the set that lack the committer's copy or have failed their last call. */
    private List<Partner> listLaggingHosts(LoggedNetwork logged) {
        Set<Fingerprint> hosts = prover.getNetwork().inSyncSet().hosts();
        return prover.getPartners().stream()
                .filter(partner ->
                        hosts.contains(getFingerprint(partner)) && logged.isHostedBy(getFingerprint(partner)))
                .filter(partner -> partner.isDown() || !partner.hasCopy(prover.getAsn()))
                .toList();
    }

    /**
     * Returns whether every host of the set has the present customers and pending edits, and a later sync has shown the
     * set's fence. Any later takeover then includes them. For a committer that is in sync.
     */
    boolean pollCopies(LoggedNetwork logged, Round round) {
        if (copySync == null || copySync.isCompletedExceptionally()) {
            if (!listLaggingHosts(logged).isEmpty()) {
                return false;
            }
            copySync = prover.syncLog();
            copySync.thenRun(round.wakeUp());
        }
        if (!copySync.isDone() || copySync.isCompletedExceptionally()) {
            return false;
        }
        LoggedNetwork synced = LoggedNetwork.find(copySync.join().directory(), prover.getAsn());
        return synced != null
                && synced.getFence() == prover.getNetwork().inSyncSet().fence();
    }

    /** Returns whether this host is out of sync, and has yet to find out whether it reaches its committer. */
    boolean isProbingCommitter(LoggedNetwork logged, Round round) {
        Partner committer = prover.findCommitterPartner();
        return !isInSync()
                && committer != null
                && (!committer.isUp() || search.pollResult(logged, round) == Result.WAITING);
    }

    /**
     * Returns whether this host is an excluded standby that cannot reach its committer. A change of secrets here would
     * outdate that host, which may be the only one in sync, and so leave no host that decides routes.
     */
    boolean isCutOffFromCommitter() {
        Partner committer = prover.findCommitterPartner();
        return !isInSync() && committer != null && committer.isDown();
    }

    /** Returns whether an append of this committer's earlier process may still be accepted. */
    boolean needsStartRaise(LoggedNetwork logged) {
        return logged.getFence() == startFence && !logged.listStandbys().isEmpty();
    }

    /**
     * Returns whether the fence must be raised now. The prover's network must be saved before that.
     *
     * @param mayRaise whether this host is a committer that can decide routes, and has no change that the raise would void
     * @param isAwaitingCopies whether a change waits in {@link #pollCopies}, which a busy host may delay only for a time
     */
    boolean planFenceRaise(LoggedNetwork logged, Round round, boolean mayRaise, boolean isAwaitingCopies) {
        Set<Fingerprint> lostHosts = !mayRaise
                ? Set.of()
                : listLaggingHosts(logged).stream()
                        .filter(partner -> partner.isDown()
                                || (isAwaitingCopies && !partner.isAwaited(round.nowNanos() - copyStartNanos)))
                        .map(InSyncTracker::getFingerprint)
                        .collect(Collectors.toSet());
        plannedRaise = null;
        if (lostHosts.isEmpty()) {
            contactLossNanos = null;
        } else if (contactLossNanos == null) {
            // A committer that has lost the log too must not block its thread in an append.
            contactLossNanos = round.nowNanos();
            prover.syncLog();
        } else if (round.syncNanos() - contactLossNanos >= 0) {
            Set<Fingerprint> hosts = new HashSet<>(excludedHosts);
            hosts.addAll(lostHosts);
            plannedRaise = new FenceRaise(logged.getFence(), EXCLUSION_INCREMENT, hosts);
            StoredNetwork network = prover.getNetwork();
            prover.setNetwork(network.withInSyncSet(
                    network.inSyncSet().withPlannedFence(logged.getFence() + EXCLUSION_INCREMENT)));
        }
        // A standby that lacks the set of the present fence would take this raise for an exclusion.
        if (mayRaise && needsStartRaise(logged) && listLaggingHosts(logged).isEmpty() && plannedRaise == null) {
            plannedRaise = new FenceRaise(startFence, START_INCREMENT, Set.of());
        }
        return plannedRaise != null;
    }

    /** Signs the planned raise, whose commands must be appended in one request. */
    List<Command> signFenceRaise(LoggedNetwork logged) {
        return Commands.raiseFence(
                logged.directory(),
                prover.getAsn(),
                Objects.requireNonNull(logged.findKeys(prover.getNetwork())),
                logged.listStandbys().get(0),
                Objects.requireNonNull(plannedRaise).increment() / 2);
    }

    /** Call it once the log has accepted every command of the planned raise, and the mirror shows them. */
    void confirmFenceRaise() {
        FenceRaise raise = Objects.requireNonNull(plannedRaise);
        exclusionFence = raise.fromFence() + raise.increment();
        excludedHosts.addAll(raise.excludedHosts());
    }
}
