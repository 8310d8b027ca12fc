package org.hopproof.prover;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.store.NetworkSecrets;

/**
 * An operator's change that waits for the committer. Its function is evaluated after the network's earlier changes are
 * resolved, and again after a takeover.
 */
sealed interface ChangeRequest {
    int asn();

    /** Completes with the epoch. A request that is already complete when its turn comes is skipped. */
    CompletableFuture<Integer> result();

    record OfPolicy(int asn, Supplier<Policy> policy, CompletableFuture<Integer> result) implements ChangeRequest {}

    record OfSecrets(int asn, UnaryOperator<NetworkSecrets> update, CompletableFuture<Integer> result)
            implements ChangeRequest {}
}
