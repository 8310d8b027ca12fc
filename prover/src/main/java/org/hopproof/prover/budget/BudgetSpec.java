package org.hopproof.prover.budget;

/**
 * What a host knows about one network when it opens the ledger.
 *
 * @param settings the configured settings, which apply unless {@code state} overrides them
 * @param hasCommitment whether the log shows a commitment under which this host's ledger may have paid charges. If so,
 *     a ledger without its entries counts as spent
 */
public record BudgetSpec(int asn, BudgetSettings settings, BudgetState state, boolean hasCommitment) {}
