package org.hopproof.prover.budget;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Keeps each network's {@link BudgetState} with its other secrets. */
@FunctionalInterface
public interface BudgetStateStore {
    /**
     * Applies {@code update} to the stored state of {@code asn} without blocking. The future completes once the result
     * is durable and has been passed to {@link Budget#setState}.
     */
    CompletableFuture<?> updateState(int asn, UnaryOperator<BudgetState> update);
}
