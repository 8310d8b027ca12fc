package org.hopproof.transport;

/** Why a question gets no answer. Ordinals are wire values. */
public enum Refusal {
    /** The host does not run the prover, or cannot open the root of the named epoch. */
    UNAVAILABLE,
    BUDGET_EXCEEDED,
    OVERLOADED,
    /** The directory does not bind the querier to the connected host. */
    UNAUTHORIZED,
    /** The host may only lack a sync for the named epoch. If no other host answers, ask it with {@link Question#awaitsSync}. */
    BEHIND
}
