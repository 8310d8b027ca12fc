package org.hopproof.prover;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.LogView;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.ChangeFailedException;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.hopproof.transport.Question;
import org.jspecify.annotations.Nullable;

/**
 * One network at one of its hosts, as its verifier, its operator and the event loops see it. All of it follows from the
 * network's record. Thread-safe; never blocks.
 */
public final class Prover {
    /** How long an answer waits for the record of its charge. */
    private static final Executor CHARGE_TIMEOUT = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final ProverGroup group;
    private final int groupIndex;
    private final int asn;
    private final NetworkOrigin origin;
    private final Budget budget;
    final NetworkTrees trees;

    private volatile StateView view;
    private volatile ProverStatus status = ProverStatus.STARTING;
    private volatile @Nullable CommittedPolicy current;
    private volatile List<CommittedPolicy> superseded = List.of();
    private volatile @Nullable CommittedPolicy pending;

    Prover(ProverGroup group, int groupIndex, NetworkOrigin origin, LogView unsynced) {
        this.group = group;
        this.groupIndex = groupIndex;
        this.origin = origin;
        asn = origin.asn();
        view = new StateView(StateStatus.STARTING, unsynced, null, null, 0, "");
        budget = new Budget(asn, group.getHost(), this::submitChange, CHARGE_TIMEOUT, group.getClock());
        trees = new NetworkTrees(this, group);
    }

    public int getAsn() {
        return asn;
    }

    /** Returns the number of hop questions put to this network since the host started. */
    public long getReceivedQuestionCount() {
        return group.questionCounters.getCount(groupIndex);
    }

    int getGroupIndex() {
        return groupIndex;
    }

    public ProverStatus getStatus() {
        return status;
    }

    /** Returns whether routers should use this host for the network. No host can do better for one without a policy. */
    public boolean isServing() {
        State state = status.state();
        return state == State.READY || state == State.NO_POLICY;
    }

    /** Returns the last view. Its lease can end up to a second before that of the host's mirror. */
    public StateView getView() {
        return view;
    }

    /**
     * Completes once this prover has every change that was acknowledged, at any host, before this call. It fails if the
     * log does not respond.
     */
    public CompletableFuture<StateView> syncNow() {
        return group.getMirror()
                .syncNow()
                .thenCompose(synced -> trees.whenBuilt())
                .thenApply(built -> view);
    }

    /**
     * Completes once a majority of the log's replicas have {@code change}, and it is in effect at this host. It fails with
     * the exception of the change's update, or with a {@link ChangeFailedException}.
     */
    public CompletableFuture<Change.Receipt> submitChange(Change change) {
        return group.submitChange(asn, change)
                .thenCompose(receipt -> trees.whenBuilt().thenApply(built -> receipt));
    }

    /** Replaces all three lists, and returns the epoch that holds them. If only customers differ, the epoch stays. */
    public CompletableFuture<Integer> setPolicy(Policy policy) {
        return submitChange(PolicyChanges.setPolicy(policy, null)).thenApply(Change.Receipt::epoch);
    }

    /** Returns the latest record that this host knows, which may be outdated, or not yet in the log. */
    public @Nullable NetworkState findRecord() {
        NetworkState cached = view.cached();
        return cached != null ? cached : origin.findInitialRecord();
    }

    /** Returns what {@code credential} permits under {@link #findRecord}; null if it is not one of this network. */
    public @Nullable Access authenticate(String credential) {
        NetworkState record = findRecord();
        return record == null ? null : States.authenticate(record, credential);
    }

    /** Returns the credential that opens only the host's metrics; null while the host has no record. */
    public @Nullable String findMetricsCredential() {
        NetworkState record = findRecord();
        return record == null
                ? null
                : Credentials.deriveMetricsCredential(
                        record.getCredentials().getRouter().toByteArray());
    }

    /** Returns what the import of an earlier version's data has dropped or restricted. */
    public List<String> listWarnings() {
        return origin.listWarnings();
    }

    /** As {@link Budget#isValidLinkToken}, but true while the host has no record. */
    public boolean mayAcceptLinkToken(int neighbor, long token) {
        return !budget.hasRecord() || budget.isValidLinkToken(neighbor, token);
    }

    /** Raises {@link ProverUnavailableException} while the host has no record. */
    public Budget getBudget() {
        if (!budget.hasRecord()) {
            throw createUnavailable();
        }
        return budget;
    }

    @Nullable
    Budget findBudget() {
        return budget.hasRecord() ? budget : null;
    }

    /** Returns the current commitment, or one that was superseded in the last 60 s. */
    public @Nullable CommittedPolicy findCommitted(int epoch) {
        CommittedPolicy committed = current;
        if (committed != null && committed.getEpoch() == epoch) {
            return committed;
        }
        for (CommittedPolicy earlier : superseded) {
            if (earlier.getEpoch() == epoch) {
                return earlier;
            }
        }
        return null;
    }

    /** Like {@link #findCommitted}, for the network's verifier, which can use an epoch before its tree is built. */
    public @Nullable OwnCommitment findOwnCommitment(int epoch) {
        CommittedPolicy committed = findCommitted(epoch);
        return committed != null ? committed : trees.findUnbuilt(epoch);
    }

    /** Like {@link #findCommitted}, or the tree of a write in flight if {@code question} names its root. */
    @Nullable
    CommittedPolicy findAnswering(Question question) {
        // Read first, since a tree becomes current before it stops being pending.
        CommittedPolicy written = pending;
        CommittedPolicy committed = findCommitted(question.proverEpoch);
        return committed == null
                        && written != null
                        && written.getEpoch() == question.proverEpoch
                        && written.hasRootPrefix(question.rootPrefix)
                ? written
                : committed;
    }

    /** Returns whether the log may have {@code epoch} although this host has not seen it. */
    boolean mayLackEpoch(int epoch) {
        StateView known = view;
        CommittedPolicy committed = current;
        return known.status() == StateStatus.READY
                && !group.isReplaced()
                && (committed == null || committed.getEpoch() < epoch);
    }

    /** Returns whether a querier can get an answer about the unknown {@code epoch} sooner from another host. */
    boolean hasOtherWriter(int epoch) {
        CommittedPolicy written = pending;
        NetworkState record = view.cached();
        return (written == null || written.getEpoch() != epoch)
                && record != null
                && States.listHosts(record).size() > 1;
    }

    public @Nullable CommittedPolicy findCurrent() {
        return current;
    }

    /** Returns the commitment that the log holds, or raises {@link ProverUnavailableException}. */
    public CommittedPolicy getCurrent() {
        CommittedPolicy committed = current;
        if (committed == null) {
            throw createUnavailable();
        }
        return committed;
    }

    /** Returns the policy that the log's root commits to, or raises {@link ProverUnavailableException}. */
    public Policy getPolicy() {
        return getCurrent().policy();
    }

    /** Returns whether the policy names {@code neighborAsn}. Before a sync with the log, it reads the cached one. */
    public boolean isNeighborListed(int neighborAsn) {
        NetworkState record = findRecord();
        return record != null && States.isNeighbor(record, neighborAsn);
    }

    /**
     * Returns the tokens that the network's routers should attach. They have second halves only while sealing is
     * enabled, because a verifier that sees both halves sends a lookup before it asks live. Raises {@link
     * ProverUnavailableException} unless the host serves the network.
     */
    public LinkTokenList exportLinkTokens() {
        int[] neighbors = getPolicy().getNeighbors();
        return getBudget()
                .exportLinkTokens(
                        neighbors, Objects.requireNonNull(view.cached()).getIsSealingEnabled());
    }

    /** Returns an exception that names the operator's remedy, or else the wait for the log. */
    public ProverUnavailableException createUnavailable() {
        return new ProverUnavailableException(Asn.format(asn) + ": " + status.describeCause());
    }

    /** Puts the credentials and the budget of {@code newView} into effect. One thread may call it at a time. */
    void setView(StateView newView) {
        NetworkState record = newView.cached();
        if (record != null) {
            budget.applyRecord(record, newView.ledgerMillis());
        }
        view = newView;
    }

    /** The order of the writes lets a concurrent reader find a tree that moves from one field to another. */
    void publishTrees(
            ProverStatus newStatus,
            @Nullable CommittedPolicy newCurrent,
            List<CommittedPolicy> newSuperseded,
            @Nullable CommittedPolicy newPending) {
        superseded = newSuperseded;
        current = newCurrent;
        pending = newPending;
        ProverStatus previous = status;
        status = newStatus;
        if (previous.state() != newStatus.state()) {
            group.recordTransition(previous.state(), newStatus.state());
        }
    }
}
