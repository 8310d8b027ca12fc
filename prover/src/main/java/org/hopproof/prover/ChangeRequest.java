package org.hopproof.prover;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.store.CommitmentMetadata;
import org.hopproof.prover.store.NetworkSecrets;
import org.jspecify.annotations.Nullable;

/**
 * An operator's change that waits for the committer. Its function is evaluated after the network's earlier changes are
 * resolved, and again after a takeover.
 */
sealed interface ChangeRequest {
    int asn();

    /** Completes with the epoch. A request that is already complete when its turn comes is skipped. */
    CompletableFuture<Integer> result();

    /** {@code namedCustomers} are those that the operator adds or removes; null if the change replaces the list. */
    record OfPolicy(
            int asn, Supplier<Policy> policy, int @Nullable [] namedCustomers, CompletableFuture<Integer> result)
            implements ChangeRequest {}

    /** Commits the current policy again, with {@code update} applied to the metadata that it inherits. */
    record OfMetadata(int asn, UnaryOperator<CommitmentMetadata> update, CompletableFuture<Integer> result)
            implements ChangeRequest {}

    /** A standby's change. Its result is 0 if it conflicts with another. */
    record Forwarded(int asn, CustomerChange change, CompletableFuture<Integer> result) implements ChangeRequest {}

    /** A standby's request to take over from {@code fence} without voiding a change. Its result is 0. */
    record OfHandover(int asn, int fence, CompletableFuture<Integer> result) implements ChangeRequest {}

    record OfSecrets(int asn, UnaryOperator<NetworkSecrets> update, CompletableFuture<Integer> result)
            implements ChangeRequest {}
}
