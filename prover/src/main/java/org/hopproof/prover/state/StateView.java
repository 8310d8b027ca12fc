package org.hopproof.prover.state;

import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * One network as a host saw it at one sync. Immutable.
 *
 * @param cached the host's latest record, which is current only if {@link #isCurrent}; null if it has none
 * @param conflicting the log's record during a {@link StateStatus#CONFLICT}, and otherwise null
 * @param ledgerMillis the ledger's clock at that sync
 * @param detail what the status does not say about its cause, or why this host's last write failed; may be empty
 */
public record StateView(
        StateStatus status,
        LogView logView,
        @Nullable NetworkState cached,
        @Nullable NetworkState conflicting,
        long ledgerMillis,
        String detail) {
    /** Returns whether the host may act on {@link #cached}, as for credentials and enforcement. */
    public boolean isCurrent(Clock clock) {
        return (status == StateStatus.READY || status == StateStatus.NO_POLICY) && logView.isUsable(clock);
    }

    /** Returns whether the host may answer questions from {@link #cached}. */
    public boolean isServable(Clock clock) {
        return status == StateStatus.READY && logView.isUsable(clock);
    }

    public String describeStatus() {
        return status.getDescription() + (detail.isEmpty() ? "" : " (" + detail + ")");
    }

    /** Omits the records. */
    @Override
    public String toString() {
        return "StateView[" + status + "]";
    }
}
