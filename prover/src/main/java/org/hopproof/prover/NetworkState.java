package org.hopproof.prover;

import java.util.List;
import java.util.Objects;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one network on one host. It compares the store with the directory and names the next step,
 * which the {@link Committer} executes in a batch. One thread uses it at a time.
 *
 * <p>A change of the tree or of the secrets is saved as pending, copied to the other hosts, and then appended. It
 * becomes current only when the directory shows it, whatever an append returned. The committer appends it again until
 * the directory shows it or a takeover, and starts no other change before that. So a timeout, a lost reply, a restart
 * and a takeover are all resolved by the same code. A change of customers alone takes the same steps, with the
 * {@link InSyncTracker} in place of the log.
 */
final class NetworkState {
    enum Step {
        NONE,
        /** Nothing to do until a timer expires or another host replies. */
        WAIT,
        /** Replaces all hosts with this one. */
        MOVE_NETWORK,
        /** Like {@link #MOVE_NETWORK}, for a host that keeps its own ledger. */
        REPLACE_HOSTS,
        ADD_HOST,
        REMOVE_STANDBY,
        TAKE_OVER,
        RAISE_FENCE,
        ROTATE_KEYS,
        /** Repeats a finished key rotation that the log has lost. */
        RESTORE_KEYS,
        /** Appends the sequence number of the current secrets, which the log has lost. */
        RESTORE_SEQUENCE,
        APPEND_CHANGE,
        FINISH_MOVE,
        // Each of the remaining steps prepares a change.
        SERVE_REQUEST,
        /** Commits the initial policy, or the current one again. */
        COMMIT_POLICY,
        /** Puts the pending change of customers into effect. */
        CONFIRM_CUSTOMERS,
        APPLY_QUEUED_REQUEST,
        DROP_HOSTS,
        FINISH_ROTATION
    }

    /** A change that is not on disk yet. {@code tree} is null if the epoch stays. */
    record Change(
            StoredNetwork network,
            int epoch,
            @Nullable CommittedPolicy tree,
            @Nullable ChangeRequest request) {}

    private final Prover prover;
    private final CommitmentPlanner planner;
    private final NetworkBundles bundles;
    private final NetworkTrees trees;
    private final RequestQueue requests;
    private final RecommitTimer recommitTimer = new RecommitTimer();
    private final RotationTimer rotationTimer = new RotationTimer();
    private final LateAppendCheck lateAppend = new LateAppendCheck();
    private final StoreRequests storeRequests;
    private final CommitmentSearch search;
    private final InSyncTracker inSyncTracker;
    private final FenceRaiser fenceRaiser;
    private final Handover handover;
    private final ChangePreparer preparer;
    private final HistoryReader historyReader;
    private boolean isMoveRequested;
    private boolean hasQueuedRemoval;
    private boolean isUnsaved;
    private boolean hasSeenLog;

    /** Whether the trees could not be built, because the log held retired keys. */
    private boolean areTreesMissing;

    private @Nullable Long pendingSinceNanos;
    private @Nullable Long repairSinceNanos;
    private boolean isPendingUnknownToCommitter;

    NetworkState(Prover prover, HistoryReader historyReader, FormerHosts formerHosts) {
        this.prover = prover;
        this.historyReader = historyReader;
        planner = new CommitmentPlanner(prover);
        bundles = new NetworkBundles(prover);
        trees = new NetworkTrees(prover);
        fenceRaiser = new FenceRaiser(prover);
        inSyncTracker = new InSyncTracker(prover, formerHosts, fenceRaiser, historyReader);
        requests = new RequestQueue(prover, inSyncTracker);
        storeRequests = new StoreRequests(prover);
        search = new CommitmentSearch(prover);
        handover = new Handover(prover);
        preparer = new ChangePreparer(
                prover, planner, trees, requests, lateAppend, storeRequests, search, inSyncTracker, handover);
    }

    Prover getProver() {
        return prover;
    }

    RequestQueue getRequests() {
        return requests;
    }

    /** Sets what commands have left in the store. */
    void setStoreRequests(List<SecretsRequest.Queued> queued, boolean isMove) {
        storeRequests.setQueue(queued);
        hasQueuedRemoval =
                queued.stream().anyMatch(entry -> isRemoval(entry.request().kind()));
        isMoveRequested = isMove;
    }

    private static boolean isRemoval(SecretsRequest.Kind kind) {
        return kind == SecretsRequest.Kind.REMOVE_HOST || kind == SecretsRequest.Kind.REVOKE_ALL;
    }

    StoreRequests getStoreRequests() {
        return storeRequests;
    }

    void finishMove() {
        isMoveRequested = false;
    }

    /** Returns whether the log has made a change current that the store still holds as pending. */
    boolean isUnsaved() {
        return isUnsaved;
    }

    /** Adopts {@code network}, which is on disk. */
    void setSaved(StoredNetwork network) {
        prover.setNetwork(network);
        isUnsaved = false;
    }

    /** Builds the trees of the stored commitments that the log holds or may still accept. */
    void buildTrees(Round round) {
        LoggedNetwork logged = LoggedNetwork.find(round.directory(), prover.getAsn());
        if (logged != null) {
            promoteChanges(logged, round);
            StoredCommitment derived = trees.deriveCurrent(planner, logged, round);
            if (derived != null) {
                StoredNetwork network = prover.getNetwork();
                prover.setNetwork(logged.replaceCurrent(network, derived));
                isUnsaved = true;
            }
            trees.buildMissing(logged, round);
            dropUnprovableRow(logged);
        }
    }

    /**
     * Drops a pending commitment whose tree does not rebuild, as after a forced recovery that lost a listing. The log
     * would reject it without end, or accept a root that no host can open.
     */
    private void dropUnprovableRow(LoggedNetwork logged) {
        StoredNetwork network = prover.getNetwork();
        if (trees.getPending() == null && logged.findPendingRow(network) != null && logged.findKeys(network) != null) {
            // Without a current commitment, the row has the only copy of the policy, which is planned again.
            prover.setNetwork(
                    logged.findCurrentRow(network) == null
                            ? network.withPendingFence(StoredNetwork.VOID_FENCE)
                            : logged.replacePending(network, null, logged.findPendingSecrets(network)));
            isUnsaved = true;
        }
    }

    /** Returns the stored network merged with another host's copy; an equal object if that adds nothing. */
    StoredNetwork mergeCopy(StoredNetwork local, StoredNetwork copy, Fingerprint sender, Round round) {
        LoggedNetwork logged = LoggedNetwork.find(round.directory(), prover.getAsn());
        if (logged == null || (!logged.isHostedBy(sender) && local.secrets().findHostPosition(sender) < 0)) {
            return local;
        }
        isPendingUnknownToCommitter |= sender.equals(logged.findCommitter())
                && logged.hasPendingChange(local)
                && !logged.hasPendingChange(copy);
        if (isCommitter(logged, round) && logged.hasPendingChange(copy) && !logged.hasPendingChange(local)) {
            // After a forced recovery, the log has reached the fence of a change that this host has voided.
            fenceRaiser.requestRaise(logged);
        }
        StoredNetwork merged = logged.mergeInSyncSet(
                logged.mergeCopy(local, copy, isCommitter(logged, round), trees.hasRoot(logged.getRoot())),
                copy,
                sender);
        return local.customerEdits().includes(merged.customerEdits())
                ? merged
                : merged.withInSyncSet(merged.inSyncSet().withRestored(false));
    }

    private void promoteChanges(LoggedNetwork logged, Round round) {
        StoredNetwork network = logged.promoteSecrets(logged.voidFencedChange(prover.getNetwork()));
        if (!hasSeenLog && isCommitter(logged, round)) {
            network = logged.voidEarlierGeneration(network);
        }
        hasSeenLog = true;
        if (isMoveRequested && network.secrets().findHostPosition(round.host()) < 0) {
            network = logged.followMoves(network);
        }
        StoredNetwork promoted =
                logged.recordMissedSequence(logged.promoteCustomers(network)).withUpgraded(prover.areHostsUpgraded());
        if (prover.getPartners().stream().anyMatch(Partner::hasOlderFormat)) {
            promoted = promoted.withHistory(promoted.history().withCurrentPartners(false));
        } else if (prover.hasPartners() && prover.getPartners().stream().allMatch(Partner::hasCurrentFormat)) {
            promoted = promoted.withHistory(promoted.history().withCurrentPartners(true));
        }
        if (!promoted.equals(prover.getNetwork())) {
            prover.setNetwork(promoted);
            isUnsaved = true;
        }
    }

    private void applyRevocation(RevokedNetwork revoked, LoggedNetwork logged) {
        StoredNetwork updated = revoked.applySequence(prover.getNetwork(), logged);
        if (!updated.equals(prover.getNetwork())) {
            prover.setNetwork(updated);
            prover.copyToPartners();
            isUnsaved = true;
        }
    }

    static boolean isCommitter(LoggedNetwork logged, Round round) {
        return round.host().equals(logged.findCommitter());
    }

    /** Publishes what the prover may answer under the round's directory, and returns the next step. */
    Step reconcile(Round round) {
        LoggedNetwork logged = LoggedNetwork.find(round.directory(), prover.getAsn());
        if (logged == null) {
            return stopAnswering(State.NOT_ADMITTED);
        }
        RevokedNetwork revoked = RevokedNetwork.poll(historyReader, logged, round);
        if (revoked == null) {
            prover.applyLog(logged.findCommitter(), true);
            prover.publish(ProverStatus.of(State.STARTING, 0), null, List.of());
            return Step.WAIT;
        }
        applyRevocation(revoked, logged);
        promoteChanges(logged, round);
        storeRequests.pollHistory(historyReader, logged, round);
        lateAppend.observeLog(logged);
        isUnsaved |= inSyncTracker.updateSet(logged, round, isMoveRequested);
        StoredNetwork network = prover.getNetwork();
        NetworkKeys keys = logged.findKeys(network);
        boolean isOutdated = logged.isOutdated(network);
        boolean isHosted = logged.isHostedBy(round.host());
        prover.applyLog(logged.findCommitter(), isOutdated);
        if (isOutdated && (keys == null || storeRequests.findNext(logged) == null)) {
            boolean mayBind = logged.findCommitter() == null && !revoked.excludesHost(network.secrets(), round.host());
            return stopAnswering(
                    revoked.describeOutdated(describeOutdated(keys != null, isHosted || mayBind || isMoveRequested)));
        }
        if (keys == null && logged.findRetiredKeys(network) != null) {
            prover.publish(ProverStatus.of(State.STARTING, 0), null, List.of());
            areTreesMissing = true;
            return Step.RESTORE_KEYS;
        }
        if (keys == null) {
            return stopAnswering(State.KEYS_LOST);
        }
        if (!isHosted) {
            return selectBinding(logged, revoked, round);
        }
        if (logged.isLogged(network.secrets())
                && !isCommitter(logged, round)
                && network.secrets().findHostPosition(round.host()) < 0) {
            // A committer of version 0.3.0 sends a removed host the new secrets, and unbinds it only afterwards.
            return isMoveRequested ? Step.MOVE_NETWORK : stopAnswering(State.MOVED);
        }
        if (isOutdated) {
            stopAnswering(State.SECRETS_OUTDATED);
        } else if (mayLackLaterChange(logged)) {
            stopAnswering(InSyncStatus.AWAITING_COMMITTER);
            return Step.WAIT;
        } else {
            if (areTreesMissing) {
                areTreesMissing = false;
                buildTrees(round);
            }
            trees.publish(logged, round, keys);
            bundles.updateOffers(trees.getCurrent(), trees.getPending(), keys, round);
        }
        Step step = selectStep(logged, round, keys);
        // The store must record that this host is out of sync before the log makes it the committer.
        boolean isPremature = step == Step.TAKE_OVER && isUnsaved && !inSyncTracker.isInSync();
        // A committer that is being removed, or has let a change or a repair time out, is not asked.
        isPremature |= step == Step.TAKE_OVER
                && !hasQueuedRemoval
                && pendingSinceNanos == null
                && repairSinceNanos == null
                && !handover.pollGrant(logged, round);
        return isPremature || (step == Step.NONE && inSyncTracker.needsPolling()) ? Step.WAIT : step;
    }

    /**
     * Returns whether this standby must not repeat a commitment that a forced recovery has lost. The committer may have
     * changed the customers since, and the in-sync set cannot show that, because the recovery has lowered the fence.
     */
    private boolean mayLackLaterChange(LoggedNetwork logged) {
        return logged.awaitsRepetition(prover.getNetwork())
                && prover.lacksCommitterCopy()
                && !storeRequests.removesHost(Objects.requireNonNull(logged.findCommitter()));
    }

    private State describeOutdated(boolean hasKeys, boolean isHosted) {
        if (isHosted && prover.hasPartners()) {
            return State.CATCHING_UP;
        }
        if (!hasKeys) {
            return State.KEYS_LOST;
        }
        return isHosted ? State.SECRETS_OUTDATED : State.MOVED;
    }

    private Step selectBinding(LoggedNetwork logged, RevokedNetwork revoked, Round round) {
        NetworkSecrets secrets = prover.getNetwork().secrets();
        Fingerprint committer = logged.findCommitter();
        // A committer of version 0.3.0 sends a removed host the secrets that omit it.
        boolean isExcluded = (!secrets.hosts().isEmpty() && secrets.findHostPosition(round.host()) < 0)
                || revoked.excludesHost(secrets, round.host())
                || (committer != null && !logged.admitsStandby(prover.getNetwork(), round.host(), committer));
        if (isExcluded && !isMoveRequested) {
            return stopAnswering(State.MOVED);
        }
        if (isMoveRequested) {
            return selectMove(logged, round);
        }
        prover.publish(ProverStatus.of(State.STARTING, 0), null, List.of());
        if (committer != null && secrets.findHostPosition(committer) < 0) {
            // The committer was removed, and so may the hosts be that fill the other slots.
            return Step.REPLACE_HOSTS;
        }
        // The first host to bind becomes the committer, so the standbys of a new network wait for the first listed one.
        boolean awaitsFirstHost = committer == null
                && prover.getNetwork().commitments().isEmpty()
                && !logged.isAhead(secrets)
                && revoked.equals(RevokedNetwork.NONE)
                && secrets.findHostPosition(round.host()) > 0;
        return logged.hasEmptySlot() && !awaitsFirstHost ? Step.ADD_HOST : Step.NONE;
    }

    /** The hosts that a move would stop may have the only copies of the commitment, or of a change of customers. */
    private Step selectMove(LoggedNetwork logged, Round round) {
        CustomerSearch.Result result = inSyncTracker.pollMoveSearch(logged, round);
        boolean isSearching = result == CustomerSearch.Result.WAITING;
        boolean isComplete = result == CustomerSearch.Result.FOUND && !preparer.lacksCommitment(logged);
        if (!isSearching && !isComplete && !hasReplacementRequest(logged)) {
            stopAnswering(
                    preparer.lacksCommitment(logged)
                            ? ProverStatus.of(State.COMMITMENT_LOST, 0)
                            : InSyncStatus.OUT_OF_SYNC);
            return Step.WAIT;
        }
        prover.publish(ProverStatus.of(State.STARTING, 0), null, List.of());
        return isSearching ? Step.WAIT : Step.MOVE_NETWORK;
    }

    /** Returns whether the operator has asked to replace a lost commitment: with a whole policy, or by revoking all. */
    private boolean hasReplacementRequest(LoggedNetwork logged) {
        SecretsRequest.Queued queued = storeRequests.findNext(logged);
        if (queued != null && queued.request().kind() == SecretsRequest.Kind.REVOKE_ALL) {
            return true;
        }
        RequestQueue.Waiting next = requests.peek();
        if (next == null || !(next.request instanceof ChangeRequest.OfPolicy change)) {
            return false;
        }
        try {
            return change.policy().get().asn() == prover.getAsn();
        } catch (RuntimeException e) {
            change.result().completeExceptionally(e);
            return false;
        }
    }

    private Step selectStep(LoggedNetwork logged, Round round, NetworkKeys keys) {
        StoredNetwork network = prover.getNetwork();
        boolean isCommitter = isCommitter(logged, round);
        rotationTimer.observeKeys(network.secrets().nextKeys() == keys ? keys : null, logged.getLastEpoch(), round);
        boolean isPending = logged.hasPendingChange(network);
        pendingSinceNanos =
                isPending ? Objects.requireNonNullElse(pendingSinceNanos, requests.getWaitStartNanos(round)) : null;
        if (isPendingUnknownToCommitter && !isPending) {
            // The log may have accepted an append that the committer sent before it lost its disk.
            isPendingUnknownToCommitter = false;
            prover.copyToPartners();
        }
        boolean isOutdated = logged.isOutdated(network);
        CommittedPolicy current = isOutdated ? null : trees.getCurrent();
        boolean isRevoked = current != null && planner.isBundleRevoked(current.getMetadata());
        Step repair = isOutdated ? Step.NONE : selectRepair(logged, isRevoked);
        repairSinceNanos = repair != Step.NONE ? Objects.requireNonNullElse(repairSinceNanos, round.nowNanos()) : null;
        if (!isOutdated && repair == Step.NONE) {
            storeRequests.finishIncluded(round);
        }
        boolean needsNewEpoch =
                isRevoked || (isCommitter && current != null && planner.needsNewEpoch(current.getMetadata(), round));
        boolean isAcknowledging = requests.resolveActive(logged, round, needsNewEpoch, isUnsaved);
        boolean ordersCustomers = isCommitter && current != null && !isPending && inSyncTracker.isInSync();
        boolean hasPendingEdits = ordersCustomers && network.inSyncSet().hasPendingEdits();
        if (ordersCustomers) {
            Step raise = fenceRaiser.selectStep(
                    logged, round, hasPendingEdits || requests.hasActiveEdits(), inSyncTracker.getCopyStartNanos());
            isUnsaved |= !prover.getNetwork().inSyncSet().equals(network.inSyncSet());
            if (raise != Step.NONE) {
                return raise;
            }
        } else {
            fenceRaiser.cancelRaise();
        }
        if (isAcknowledging) {
            return Step.WAIT;
        }
        if (hasPendingEdits) {
            return inSyncTracker.pollCopies(logged, round) ? Step.CONFIRM_CUSTOMERS : Step.WAIT;
        }
        if (pendingSinceNanos != null) {
            long elapsedNanos = round.nowNanos() - pendingSinceNanos;
            if (isCommitter) {
                return prover.isWaitingForCopies(elapsedNanos) || bundles.isSending() ? Step.WAIT : Step.APPEND_CHANGE;
            }
            if (prover.isWaitingForCommitter(elapsedNanos)) {
                return requests.isEmpty() && storeRequests.isEmpty() ? Step.NONE : Step.WAIT;
            }
        }
        if (repairSinceNanos != null) {
            if (isCommitter) {
                // Another host may have a later commitment among those that the log has lost.
                return logged.findLostRow(network) != null
                                && prover.isWaitingForMerges(round.nowNanos() - repairSinceNanos)
                        ? Step.WAIT
                        : repair;
            }
            return prover.isWaitingForCommitter(round.nowNanos() - repairSinceNanos) ? Step.WAIT : Step.TAKE_OVER;
        }
        if (isCommitter && handover.isAwaitingTakeover(logged, round)) {
            return Step.WAIT;
        }
        if (needsNewEpoch) {
            return Step.COMMIT_POLICY;
        }
        SecretsRequest.Queued queued = storeRequests.findNext(logged);
        if (queued != null && (!inSyncTracker.isCutOffFromCommitter() || hasQueuedRemoval)) {
            return selectQueuedStep(queued.request().kind(), logged, round, keys);
        }
        Step step = isCommitter ? selectMaintenance(round, keys) : selectStandbyStep(round);
        if (step != Step.NONE && step != Step.WAIT) {
            return step;
        }
        RequestQueue.Waiting next = requests.peek();
        if (next != null) {
            if (requests.needsNewerSync(round)
                    || (prover.getInSyncStatus().isAwaited() && !(next.request instanceof ChangeRequest.OfSecrets))
                    || (next.request instanceof ChangeRequest.OfPolicy && inSyncTracker.isSearching(logged, round))
                    || next.attempt.isWaiting(round)
                    || (next.needsSearch && isAwaitingCommitment(logged, round))) {
                return Step.WAIT;
            }
            next.needsTakeover &= !isCommitter;
            if (next.needsTakeover && next.request instanceof ChangeRequest.OfSecrets) {
                if (inSyncTracker.isCutOffFromCommitter()) {
                    next.request.result().completeExceptionally(preparer.createOutOfSyncFailure());
                    return Step.WAIT;
                }
                if (inSyncTracker.isProbingCommitter(logged, round)) {
                    return Step.WAIT;
                }
            }
            return next.needsTakeover ? Step.TAKE_OVER : Step.SERVE_REQUEST;
        }
        if (recommitTimer.isDue(trees.getCurrent(), round, isCommitter)) {
            return isCommitter ? Step.COMMIT_POLICY : Step.TAKE_OVER;
        }
        if (isMoveRequested && inSyncTracker.isInSync()) {
            return Step.FINISH_MOVE;
        }
        return storeRequests.isEmpty() ? step : Step.WAIT;
    }

    /** Returns the committer's step that brings the log in line with the store. It precedes every change. */
    private Step selectRepair(LoggedNetwork logged, boolean isBundleRevoked) {
        NetworkSecrets secrets = prover.getNetwork().secrets();
        if (logged.isAhead(secrets)) {
            return Step.RESTORE_SEQUENCE;
        }
        if (!logged.listRemovedStandbys(secrets).isEmpty()) {
            return Step.REMOVE_STANDBY;
        }
        return isBundleRevoked || preparer.findLostRow(logged) != null ? Step.COMMIT_POLICY : Step.NONE;
    }

    private Step selectQueuedStep(SecretsRequest.Kind kind, LoggedNetwork logged, Round round, NetworkKeys keys) {
        // The host that leaves may have the only copy of the commitment, or of a change of customers.
        boolean isRemoval = isRemoval(kind);
        if (isRemoval && !logged.isOutdated(prover.getNetwork()) && isAwaitingCommitment(logged, round)) {
            return Step.WAIT;
        }
        if (!isCommitter(logged, round)) {
            // A removal applies after the requests before it, so those must not wait for a lost committer.
            return !hasQueuedRemoval && inSyncTracker.isProbingCommitter(logged, round) ? Step.WAIT : Step.TAKE_OVER;
        }
        if (isRemoval && prover.getInSyncStatus().isAwaited()) {
            return Step.WAIT;
        }
        NetworkKeys nextKeys = prover.getNetwork().secrets().nextKeys();
        return kind == SecretsRequest.Kind.KEY_ROTATION && nextKeys != null && nextKeys != keys
                ? Step.ROTATE_KEYS
                : Step.APPLY_QUEUED_REQUEST;
    }

    private boolean isAwaitingCommitment(LoggedNetwork logged, Round round) {
        return preparer.lacksCommitment(logged) && search.pollResult(logged, round) == CommitmentSearch.Result.WAITING;
    }

    /** Takes over a key rotation that an unreachable committer has left unfinished. */
    private Step selectStandbyStep(Round round) {
        Partner committer = prover.findCommitterPartner();
        boolean isStalled = prover.getNetwork().secrets().nextKeys() != null && committer != null && committer.isDown();
        if (rotationTimer.isTakeoverDue(isStalled, round)) {
            return Step.TAKE_OVER;
        }
        return isStalled ? Step.WAIT : Step.NONE;
    }

    /** Returns the committer's next step that no operator waits for. */
    private Step selectMaintenance(Round round, NetworkKeys keys) {
        NetworkSecrets secrets = prover.getNetwork().secrets();
        if (!secrets.hosts().isEmpty() && secrets.findHostPosition(round.host()) < 0 && inSyncTracker.isInSync()) {
            return Step.DROP_HOSTS;
        }
        if (prover.getStatus().state() == State.STARTING && requests.isEmpty()) {
            return Step.COMMIT_POLICY;
        }
        if (secrets.nextKeys() != keys) {
            return secrets.nextKeys() == null ? Step.NONE : Step.ROTATE_KEYS;
        }
        if (rotationTimer.isPropagating(round)) {
            return Step.WAIT;
        }
        CommittedPolicy current = trees.getCurrent();
        return current != null && !rotationTimer.isAfterPropagation(current.getEpoch())
                ? Step.COMMIT_POLICY
                : Step.FINISH_ROTATION;
    }

    Step stopAnswering(State state) {
        return stopAnswering(ProverStatus.of(state, 0));
    }

    private Step stopAnswering(ProverStatus status) {
        prover.publish(status, null, List.of());
        bundles.withdrawOffers();
        repairSinceNanos = null;
        requests.failAll(status.describeCause());
        return Step.NONE;
    }

    /** See {@link ChangePreparer#prepareChange}. */
    @Nullable
    Change prepareChange(Step step, Round round) {
        return preparer.prepareChange(step, getLogged(round), round);
    }

    /** Applies a change that is now on disk. A new tree is answerable before its root is appended. */
    void applyChange(Change change, Round round) {
        StoredNetwork previous = prover.getNetwork();
        NetworkSecrets secrets = change.network().pendingSecrets();
        NetworkSecrets newSecrets = Objects.equals(secrets, previous.pendingSecrets()) ? null : secrets;
        CustomerEdits edits = change.network().inSyncSet().pendingEdits();
        CustomerEdits newEdits = previous.inSyncSet().pendingEdits().includes(edits) ? null : edits;
        setSaved(change.network());
        prover.copyToPartners();
        pendingSinceNanos = null;
        if (change.tree() != null) {
            trees.setPending(change.tree());
            recommitTimer.reset();
        } else {
            LoggedNetwork logged = getLogged(round);
            lateAppend.recordChange(logged.findCurrentRow(change.network()), logged, round);
        }
        if (change.request() != null) {
            requests.activate(change.request(), change.epoch(), change.tree(), newSecrets, newEdits, round);
        }
    }

    /** Signs the commands of {@code step}. */
    List<Command> createCommands(Step step, Round round) {
        LoggedNetwork logged = getLogged(round);
        StoredNetwork network = prover.getNetwork();
        NetworkSecrets pending = logged.findPendingSecrets(network);
        NetworkKeys keys = logged.findKeys(network);
        return new NetworkCommands(
                        logged, network, Objects.requireNonNull(keys != null ? keys : logged.findRetiredKeys(network)))
                .signStep(
                        step,
                        round.host(),
                        pending != null && preparer.revokesBundle(pending) && preparer.lacksCommitment(logged));
    }

    List<Command> signFenceRaise(Round round) {
        return fenceRaiser.signRaise(getLogged(round));
    }

    void confirmFenceRaise() {
        fenceRaiser.confirmRaise();
    }

    private LoggedNetwork getLogged(Round round) {
        return Objects.requireNonNull(LoggedNetwork.find(round.directory(), prover.getAsn()));
    }
}
