package org.hopproof.prover.state;

import java.util.List;
import org.hopproof.log.register.Transaction;
import org.hopproof.prover.state.proto.NetworkState;

/** A transaction to send, with the changes that it holds. Compared by identity. */
public final class StateWrite {
    final List<ChangeQueue.Request> requests;
    final ChangeQueue.Attempt attempt;

    /** Whether its changes need its epoch, which otherwise is only due. */
    final boolean isEpochRequested;

    /** Whether it suspends the provider claim, or its epoch has no leaf for a neighbor that it adds. */
    final boolean hasUnlistedNeighbor;

    private final Transaction transaction;
    private final NetworkState state;
    private boolean awaitsBundle;

    StateWrite(
            Transaction transaction,
            NetworkState state,
            List<ChangeQueue.Request> requests,
            ChangeQueue.Attempt attempt,
            boolean awaitsBundle,
            boolean isEpochRequested,
            boolean hasUnlistedNeighbor) {
        this.hasUnlistedNeighbor = hasUnlistedNeighbor;
        this.transaction = transaction;
        this.state = state;
        this.requests = requests;
        this.attempt = attempt;
        this.awaitsBundle = awaitsBundle;
        this.isEpochRequested = isEpochRequested;
    }

    public Transaction getTransaction() {
        return transaction;
    }

    /** Returns the uncommitted record, which must not reach a disk. */
    public NetworkState getState() {
        return state;
    }

    /** Returns whether a relay must have the record's bundle first, because it replaces one that is served. */
    public boolean awaitsBundle() {
        return awaitsBundle;
    }

    /** Returns whether its epoch is automatic, or one of its changes is in {@code batch}. A later change needs a newer bundle. */
    boolean servesAny(List<ChangeQueue.Request> batch) {
        return !isEpochRequested
                || requests.stream().allMatch(ChangeQueue.Request::isCharge)
                || requests.stream().anyMatch(request -> !request.isCharge() && batch.contains(request));
    }

    boolean hasDeferredRequest() {
        return requests.size() > attempt.receipts().size() + attempt.refusals().size();
    }

    void markSent() {
        awaitsBundle = false;
    }
}
