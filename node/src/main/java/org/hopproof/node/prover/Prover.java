package org.hopproof.node.prover;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.node.budget.Budget;
import org.hopproof.node.store.Access;
import org.hopproof.node.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** One network's commitments, as its verifier, its operator and the event loops see them. Thread-safe; never blocks. */
public final class Prover {
    private static final int CHANGE_TIMEOUT_SECONDS = 20;
    private static final int MAX_QUEUED_CHANGE_COUNT = 256;

    final LongAdder receivedQuestionCount = new LongAdder();
    private final int asn;
    private final Consumer<PolicyRequest> committer;
    private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_CHANGE_COUNT);
    private volatile StoredNetwork network;
    private volatile @Nullable Budget budget;
    private volatile ProverStatus status = ProverStatus.of(ProverStatus.State.STARTING, 0);
    private volatile @Nullable CommittedPolicy current;
    private volatile List<CommittedPolicy> answerable = List.of();

    Prover(StoredNetwork network, Consumer<PolicyRequest> committer) {
        this.network = network;
        this.committer = committer;
        asn = network.asn();
    }

    public int getAsn() {
        return asn;
    }

    /** Returns the number of hop questions put to this network since the host started. */
    public long getReceivedQuestionCount() {
        return receivedQuestionCount.sum();
    }

    public ProverStatus getStatus() {
        return status;
    }

    /** Returns what {@code credential} permits, or null if it is not one of this network. */
    public @Nullable Access authenticate(String credential) {
        return network.authenticate(credential);
    }

    /** Raises {@link ProverUnavailableException} before the first log sync, which the ledger's recovery needs. */
    public Budget getBudget() {
        Budget opened = budget;
        if (opened == null) {
            throw createUnavailable();
        }
        return opened;
    }

    /**
     * Returns the current commitment, one superseded in the last 60 s, or one that is on disk and is being appended.
     * Only the log says which is current.
     */
    public @Nullable CommittedPolicy findCommitted(int epoch) {
        CommittedPolicy committed = current;
        if (committed != null && committed.getEpoch() == epoch) {
            return committed;
        }
        List<CommittedPolicy> candidates = answerable;
        for (int i = candidates.size() - 1; i >= 0; i--) {
            if (candidates.get(i).getEpoch() == epoch) {
                return candidates.get(i);
            }
        }
        return null;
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

    /**
     * Commits {@code policy} and returns its epoch once a majority of the log's replicas have it. If only customers
     * differ, the epoch stays and the log is not written. The future fails with a {@code BadInputException} or a {@link
     * ProverUnavailableException}; after a timeout the change may still take effect.
     */
    public CompletableFuture<Integer> setPolicy(Policy policy) {
        return submitChange(() -> policy);
    }

    /** Like {@link #setPolicy}, with the result of {@code update} on the policy that earlier changes leave. */
    public CompletableFuture<Integer> updatePolicy(UnaryOperator<Policy> update) {
        return submitChange(() -> update.apply(getPolicy()));
    }

    private CompletableFuture<Integer> submitChange(Supplier<Policy> policy) {
        if (!queueSlots.tryAcquire()) {
            return CompletableFuture.failedFuture(createFailure("the limit of " + MAX_QUEUED_CHANGE_COUNT
                    + " unacknowledged policy changes is reached; try again"));
        }
        CompletableFuture<Integer> result = new CompletableFuture<>();
        committer.accept(new PolicyRequest(asn, policy, result));
        return result.orTimeout(CHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .whenComplete((epoch, failure) -> queueSlots.release())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof TimeoutException
                                ? createIndeterminate(
                                        "the log did not acknowledge the change in " + CHANGE_TIMEOUT_SECONDS + " s")
                                : failure));
    }

    ProverUnavailableException createUnavailable() {
        return createFailure(status.describeCause());
    }

    ProverUnavailableException createIndeterminate(String cause) {
        return createFailure(cause + "; the change may still take effect, so check with 'hopproof policy show'");
    }

    ProverUnavailableException createFailure(String message) {
        return new ProverUnavailableException(Asn.format(asn) + ": " + message);
    }

    StoredNetwork getNetwork() {
        return network;
    }

    void setNetwork(StoredNetwork network) {
        this.network = network;
    }

    void setBudget(Budget budget) {
        this.budget = budget;
    }

    /** {@code newAnswerable} includes {@code newCurrent}, so a reader between the two writes finds either epoch. */
    void publish(ProverStatus newStatus, @Nullable CommittedPolicy newCurrent, List<CommittedPolicy> newAnswerable) {
        answerable = newAnswerable;
        current = newCurrent;
        status = newStatus;
    }
}
