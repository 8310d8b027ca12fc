package org.hopproof.node.prover;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.core.policy.Policy;

/**
 * An operator's change that waits for the committer.
 *
 * @param policy evaluated after the network's earlier changes are resolved
 * @param result completes with the epoch; a request that is already complete when its turn comes is skipped
 */
record PolicyRequest(int asn, Supplier<Policy> policy, CompletableFuture<Integer> result) {}
