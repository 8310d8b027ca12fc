package org.hopproof.prover;

import org.hopproof.prover.store.CommitmentMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Whether a network's current commitment is sealed, and where its bundle is.
 *
 * @param enabled the operator's choice
 * @param suspendedBy why the commitment is not sealed despite that choice
 * @param storedRelayCount how many of this host's {@code relayCount} relays hold the sealed answers
 */
public record SealingStatus(
        boolean enabled, boolean sealed, @Nullable String suspendedBy, int storedRelayCount, int relayCount) {
    static SealingStatus read(Prover prover, int relayCount) {
        CommittedPolicy current = prover.findCurrent();
        CommitmentMetadata metadata = current == null ? CommitmentMetadata.NONE : current.getMetadata();
        if (current != null && metadata.bundle().isSealed()) {
            return new SealingStatus(true, true, null, current.getStoredRelayCount(), relayCount);
        }
        String cause = null;
        if (metadata.isSealingEnabled()) {
            cause = prover.getBudget().hasDisclosureLimit() ? "disclosure_limit" : "a host of version 0.2.0";
        }
        return new SealingStatus(metadata.isSealingEnabled(), false, cause, 0, relayCount);
    }
}
