package org.hopproof.node.budget;

import java.io.IOException;

/** Keeps each network's encoded {@link BudgetState} with its other secrets. Never called on an event loop. */
@FunctionalInterface
public interface BudgetStateStore {
    /** Returns once {@code encodedState} is durable. */
    void save(int asn, byte[] encodedState) throws IOException;
}
