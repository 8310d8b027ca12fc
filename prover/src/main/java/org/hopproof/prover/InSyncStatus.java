package org.hopproof.prover;

import org.hopproof.log.client.LogView;
import org.jspecify.annotations.Nullable;

/**
 * Whether a host has every acknowledged change of a network's customers, as the committer's thread last found.
 *
 * @param isAwaited whether it is out of sync, and a host that replies may end that in a moment
 * @param lastView the latest view of the log before whose sync it has every acknowledged change; null if none since the start
 */
record InSyncStatus(
        boolean isInSync, boolean isAwaited, @Nullable LogView lastView) {
    static final InSyncStatus INITIAL = new InSyncStatus(true, false, null);

    static final ProverStatus OUT_OF_SYNC = new ProverStatus(
            ProverStatus.State.CATCHING_UP,
            0,
            "this host may lack a change of customers, and a host that would have it is unreachable; bring that host"
                    + " back. If it is lost, see 'Every host is behind' in the failover guide, and run 'hopproof policy"
                    + " set' with all three lists");

    static final ProverStatus AWAITING_COMMITTER = new ProverStatus(
            ProverStatus.State.CATCHING_UP,
            0,
            "the log has lost this host's latest epoch, and the committer, which may have a later change, is unreachable;"
                    + " bring that host back. If it is lost, remove it with 'hopproof standby remove'");
}
