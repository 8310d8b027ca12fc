package org.hopproof.prover;

import org.hopproof.prover.store.StoredCommitment;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the log may accept an epoch that a committer sent before it restarted on an older disk. Another epoch or
 * another fence voids that append, but a network's only host cannot raise the fence.
 */
final class LateAppendCheck {
    private int startEpoch = -1;
    private int startFence;

    /** The commitment under which this process has made a change that did not void the append. */
    private @Nullable StoredCommitment exposedRow;

    void observeLog(LoggedNetwork logged) {
        if (startEpoch < 0) {
            startEpoch = logged.getLastEpoch();
            startFence = logged.getFence();
        }
    }

    boolean isPossible(LoggedNetwork logged, Round round) {
        return isAtEpoch(startEpoch, logged) && round.host().equals(logged.findCommitter());
    }

    private boolean isAtEpoch(int epoch, LoggedNetwork logged) {
        return logged.getLastEpoch() == epoch && logged.getFence() == startFence;
    }

    /** Records a change that keeps the epoch of {@code currentRow}, which is null if the host lacks it. */
    void recordChange(@Nullable StoredCommitment currentRow, LoggedNetwork logged, Round round) {
        if (isPossible(logged, round)) {
            exposedRow = currentRow;
        }
    }

    /** Returns the commitment that such an append has replaced after a change, or null. The host must lack the log's root. */
    @Nullable
    StoredCommitment findReplacedRow(LoggedNetwork logged) {
        return isAtEpoch(startEpoch + 1, logged) ? exposedRow : null;
    }
}
