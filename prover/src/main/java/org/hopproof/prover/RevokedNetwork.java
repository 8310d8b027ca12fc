package org.hopproof.prover;

import org.hopproof.log.directory.NetworkHistory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * The part of a member's row that a revocation has erased. After the second admission it decides, in place of the row,
 * which secrets are current and which hosts may bind themselves.
 */
record RevokedNetwork(long sequence, @Nullable Fingerprint committer) {
    /** For a row that lacks nothing. */
    static final RevokedNetwork NONE = new RevokedNetwork(0, null);

    /** Returns null while {@code reader} has not read the history that the row needs. */
    static @Nullable RevokedNetwork poll(HistoryReader reader, LoggedNetwork logged, Round round) {
        if (!logged.needsHistory(round.host())) {
            return NONE;
        }
        NetworkHistory history = reader.pollHistory(logged, round);
        return history == null ? null : new RevokedNetwork(history.revokedSequence(), history.revokedCommitter());
    }

    /** Promotes pending secrets that the log had accepted, and marks secrets that lack a change as outdated. */
    StoredNetwork applySequence(StoredNetwork network) {
        if (sequence == 0) {
            return network;
        }
        StoredNetwork promoted = LoggedNetwork.promoteSecrets(network, sequence);
        return promoted.secrets().version().isOutdated(sequence)
                ? promoted.withMissedSequence(Math.max(promoted.history().missedSequence(), sequence))
                : promoted;
    }

    /** Returns whether a removal or a move had ended the access of {@code host}, which has the current {@code secrets}. */
    boolean excludesHost(NetworkSecrets secrets, Fingerprint host) {
        return committer != null
                && !committer.equals(host)
                && (secrets.findHostPosition(host) < 0 || secrets.findHostPosition(committer) < 0);
    }
}
