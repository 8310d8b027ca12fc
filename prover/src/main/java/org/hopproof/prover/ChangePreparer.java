package org.hopproof.prover;

import static org.hopproof.prover.NetworkState.isCommitter;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.CommitmentPlanner.Plan;
import org.hopproof.prover.NetworkState.Change;
import org.hopproof.prover.NetworkState.Step;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.store.CommitmentMetadata;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** Evaluates the steps of one {@link NetworkState} that make a change, with its components. One thread uses it at a time. */
record ChangePreparer(
        Prover prover,
        CommitmentPlanner planner,
        NetworkTrees trees,
        RequestQueue requests,
        LateAppendCheck lateAppend,
        StoreRequests storeRequests,
        CommitmentSearch search,
        InSyncTracker inSyncTracker,
        Handover handover) {
    boolean lacksCommitment(LoggedNetwork logged) {
        return logged.getRoot().length > 0 && !trees.hasRoot(logged.getRoot());
    }

    /** Returns the latest commitment if the log has lost it, in a forced recovery or to a late append. */
    @Nullable
    StoredCommitment findLostRow(LoggedNetwork logged) {
        StoredCommitment replaced = lacksCommitment(logged) ? lateAppend.findReplacedRow(logged) : null;
        return replaced != null ? replaced : logged.findLostRow(prover.getNetwork());
    }

    /** Returns the change of {@code step}, or null if the step makes none or is complete without a write. */
    @Nullable
    Change prepareChange(Step step, LoggedNetwork logged, Round round) {
        NetworkSecrets secrets = prover.getNetwork().secrets();
        return switch (step) {
            case SERVE_REQUEST -> prepareRequest(logged, round);
            case COMMIT_POLICY -> prepareRecommit(logged, round);
            case CONFIRM_CUSTOMERS ->
                prepareConfirmed(prover.getNetwork().inSyncSet().pendingEdits(), logged.getLastEpoch(), null);
            case APPLY_QUEUED_REQUEST -> prepareSecrets(storeRequests.applyNext(logged), logged, null);
            // The new sequence number keeps a former host of version 0.3.0 from binding itself again.
            case DROP_HOSTS ->
                prepareVersioned(
                        secrets.withHosts(List.of())
                                .withVersion(secrets.version().createMoveSuccessor(logged.getSequence())),
                        logged,
                        null);
            case FINISH_ROTATION ->
                prepareSecrets(secrets.withKeys(Objects.requireNonNull(secrets.nextKeys()), null), logged, null);
            default -> null;
        };
    }

    /** A lost commitment may have been pending, so its edits take effect now, which identifies its repetition. */
    private Change prepareRecommit(LoggedNetwork logged, Round round) {
        Plan plan = planRecommit(logged, round);
        Change change = prepareTree(plan, logged, round, null);
        return findLostRow(logged) == null
                ? change
                : new Change(
                        change.network().withCustomerEdits(plan.metadata().customerEdits()),
                        change.epoch(),
                        change.tree(),
                        null);
    }

    /** Plans the latest policy again, or the initial one if the network has no commitment. */
    private Plan planRecommit(LoggedNetwork logged, Round round) {
        StoredNetwork network = prover.getNetwork();
        int leafCount = round.directory().getSize();
        StoredCommitment row = Optional.ofNullable(findLostRow(logged))
                // Equal edits identify the repetition in a store; see LoggedNetwork.awaitsRepetition.
                .map(lost -> lost.withCustomerEdits(
                        network.customerEdits().merge(lost.metadata().customerEdits())))
                .or(() -> Optional.ofNullable(logged.findCurrentRow(network)))
                .orElseGet(() -> network.createInitialRow(leafCount));
        return planner.planRecommit(row, logged.getLastEpoch() + 1, leafCount, round);
    }

    private @Nullable Change prepareRequest(LoggedNetwork logged, Round round) {
        RequestQueue.Waiting next = requests.peek();
        if (next == null) {
            return null;
        }
        ChangeRequest request = next.request;
        try {
            StoredNetwork network = prover.getNetwork();
            if (request instanceof ChangeRequest.OfPolicy change) {
                return preparePolicy(change, next, logged, round);
            }
            if (request instanceof ChangeRequest.OfHandover takeover) {
                handover.grantRequest(takeover, round);
                return null;
            }
            if (request instanceof ChangeRequest.Forwarded forwarded) {
                return prepareForwarded(forwarded, logged, round);
            }
            if (request instanceof ChangeRequest.OfMetadata change) {
                Policy policy = prover.getPolicy();
                checkInSync();
                CommitmentMetadata metadata = change.update().apply(planner.inheritMetadata(logged));
                next.needsTakeover = !isCommitter(logged, round);
                return next.needsTakeover
                        ? null
                        : prepareTree(planner.planChange(metadata, policy, logged, round), logged, round, request);
            }
            NetworkSecrets updated =
                    ((ChangeRequest.OfSecrets) request).update().apply(network.secrets());
            if (network.secrets().differsOnlyInReset(updated)) {
                return new Change(
                        network.withSecrets(updated, network.pendingSecrets()), logged.getLastEpoch(), null, request);
            }
            if (revokesBundle(updated) && !mayReplaceCommitment(next, logged, round)) {
                return null;
            }
            next.needsTakeover = !isCommitter(logged, round);
            return next.needsTakeover ? null : prepareSecrets(updated, logged, request);
        } catch (RuntimeException e) {
            request.result().completeExceptionally(e);
            return null;
        }
    }

    /** Returns whether {@code updated} may end access that the bundle of the current commitment gives. */
    boolean revokesBundle(NetworkSecrets updated) {
        BudgetState current = BudgetState.decode(prover.getNetwork().budgetState());
        BudgetState next = BudgetState.decode(updated.budgetState());
        BudgetSettings configured = prover.getBudget().getConfiguredSettings();
        return !Arrays.equals(current.getTokenKey(), next.getTokenKey())
                || (next.hasDisclosureLimit(configured) && !current.hasDisclosureLimit(configured));
    }

    /**
     * Returns whether this host has the log's commitment, or no host has it. Returns false while that is not known, and
     * raises {@link ProverUnavailableException} if a host that may have it is unreachable.
     */
    private boolean mayReplaceCommitment(RequestQueue.Waiting next, LoggedNetwork logged, Round round) {
        next.needsSearch = lacksCommitment(logged);
        if (!next.needsSearch) {
            return true;
        }
        CommitmentSearch.Result result = search.pollResult(logged, round);
        if (result == CommitmentSearch.Result.UNREACHABLE) {
            throw prover.createFailure("this host is behind the log, and a host that may have the current commitment is"
                    + " unreachable. Nothing has changed; send the change to that host, or bring it back. If its disk is"
                    + " lost, remove it with 'hopproof standby remove' and try again");
        }
        return result == CommitmentSearch.Result.LOST;
    }

    /**
     * The committer orders every change, also one that repeats the policy. A standby has it order one that keeps the
     * epoch, so that the log shows nothing.
     */
    private @Nullable Change preparePolicy(
            ChangeRequest.OfPolicy request, RequestQueue.Waiting next, LoggedNetwork logged, Round round) {
        CustomerChange forwarded = next.attempt.takeForwardedChange();
        if (forwarded != null) {
            return prepareConfirmed(forwarded.edits(), forwarded.epoch(), request);
        }
        Policy policy = request.policy().get();
        if (policy.asn() != prover.getAsn()) {
            throw new BadInputException(
                    "the policy is for " + Asn.format(policy.asn()) + ", not " + Asn.format(prover.getAsn()));
        }
        if (!mayReplaceCommitment(next, logged, round)) {
            return null;
        }
        StoredNetwork network = prover.getNetwork();
        CommittedPolicy current = trees.getCurrent();
        CustomerEdits base = network.customerEdits();
        Policy before = base.applyTo(current == null ? policy : current.policy());
        int[] namedCustomers = request.namedCustomers();
        boolean keepsLists = current != null && current.policy().hasSameCommittedLists(policy);
        boolean isRepeat =
                keepsLists && before.equals(policy) && (namedCustomers == null || namedCustomers.length == 0);
        // A host that is out of sync can only replace all lists, which commits an epoch whether or not they differ.
        if (namedCustomers != null
                || (keepsLists
                        && !isRepeat
                        && !isCommitter(logged, round)
                        && !inSyncTracker.isCommitterBehind(logged, round))) {
            checkInSync();
        }
        boolean needsEpoch = !inSyncTracker.isInSync() || (isRepeat && lateAppend.isPossible(logged, round));
        int fence = logged.getFence();
        int epoch = logged.getLastEpoch() + (keepsLists && !needsEpoch ? 0 : 1);
        // Version 0.3.0 omits the generation, so its later edits would lose. A host that is out of sync must outrank
        // all edits.
        boolean includesGeneration = network.history().hasCurrentPartners() || !inSyncTracker.isInSync();
        int term =
                CustomerEdits.computeTerm(includesGeneration ? round.directory().getGeneration() : 0, fence);
        CustomerEdits edits = namedCustomers == null
                ? base.recordReplacement(before, policy, network.isUpgraded(), term, epoch)
                : base.recordChange(before, policy, IntStream.of(namedCustomers), term, epoch);
        edits = edits.markOrigin(policy, network.secrets().findHostPosition(round.host()));
        if (!keepsLists || needsEpoch) {
            next.needsTakeover = !isCommitter(logged, round);
            if (next.needsTakeover) {
                return null;
            }
            // A derived seed lets a copy open the epoch exactly if it has these customers.
            Plan plan = keepsLists
                    ? planner.planRecommit(
                            Objects.requireNonNull(logged.findCurrentRow(network))
                                    .withCustomerEdits(edits),
                            epoch,
                            round.directory().getSize(),
                            round)
                    : planner.planChange(
                            planner.inheritMetadata(logged).withCustomerEdits(edits), policy, logged, round);
            Change change = prepareTree(plan, logged, round, request);
            if (!inSyncTracker.isInSync()) {
                inSyncTracker.setReplacementRoot(
                        Objects.requireNonNull(change.tree()).toStored().root());
            }
            return change;
        }
        CustomerChange change = new CustomerChange(policy.asn(), fence, epoch, base.getLatestTime(), edits);
        if (isCommitter(logged, round)) {
            return prepareCustomers(change, request);
        }
        next.needsTakeover = !next.attempt.forwardChange(change, isRepeat, round);
        return null;
    }

    private void checkInSync() {
        if (!inSyncTracker.isInSync()) {
            throw createOutOfSyncFailure();
        }
    }

    ProverUnavailableException createOutOfSyncFailure() {
        return prover.createFailure("this host may lack a change of customers, and a host that would have it is"
                + " unreachable. Nothing has changed; try again, or send the change to that host. If it is lost, remove"
                + " it with 'hopproof standby remove', and run 'hopproof policy set' with all three lists");
    }

    private @Nullable Change prepareForwarded(ChangeRequest.Forwarded request, LoggedNetwork logged, Round round) {
        checkInSync();
        CustomerChange change = request.change();
        if (isCommitter(logged, round)
                && change.fence() == logged.getFence()
                && change.epoch() == prover.getCurrent().getEpoch()
                && change.baseTime() >= prover.getNetwork().customerEdits().getLatestTime()) {
            return prepareCustomers(change, request);
        }
        prover.copyToPartners();
        request.result().complete(0);
        return null;
    }

    private Change prepareCustomers(CustomerChange change, ChangeRequest request) {
        if (!prover.hasPartners()) {
            return prepareConfirmed(change.edits(), change.epoch(), request);
        }
        StoredNetwork network = prover.getNetwork();
        return new Change(
                network.withInSyncSet(network.inSyncSet().withPendingEdits(change.edits())),
                change.epoch(),
                null,
                request);
    }

    private Change prepareConfirmed(CustomerEdits edits, int epoch, @Nullable ChangeRequest request) {
        StoredNetwork network = prover.getNetwork();
        CustomerEdits merged = network.customerEdits().merge(edits);
        return new Change(
                network.withCustomerEdits(merged)
                        .withInSyncSet(network.inSyncSet().dropConfirmed(merged)),
                epoch,
                null,
                request);
    }

    private Change prepareTree(Plan plan, LoggedNetwork logged, Round round, @Nullable ChangeRequest request) {
        StoredNetwork network = prover.getNetwork();
        CommittedPolicy tree = trees.buildTree(plan, round, Objects.requireNonNull(logged.findKeys(network)));
        return new Change(logged.replacePending(network, tree.toStored(), null), tree.getEpoch(), tree, request);
    }

    private Change prepareSecrets(NetworkSecrets secrets, LoggedNetwork logged, @Nullable ChangeRequest request) {
        return prepareVersioned(secrets.withVersion(storeRequests.createVersion(secrets, logged)), logged, request);
    }

    private Change prepareVersioned(NetworkSecrets secrets, LoggedNetwork logged, @Nullable ChangeRequest request) {
        return new Change(
                logged.replacePending(prover.getNetwork(), null, secrets), logged.getLastEpoch(), null, request);
    }
}
