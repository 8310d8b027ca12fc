package org.hopproof.prover;

import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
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
        NetworkState record = prover.getView().cached();
        if (record == null || prover.findCurrent() == null) {
            return new SealingStatus(false, false, null, 0, relayCount);
        }
        boolean isEnabled = record.getIsSealingEnabled();
        return States.isSealed(record)
                ? new SealingStatus(true, true, null, prover.trees.countStoringRelays(), relayCount)
                : new SealingStatus(isEnabled, false, isEnabled ? "disclosure_limit" : null, 0, relayCount);
    }
}
