package org.hopproof.prover;

import org.hopproof.log.directory.NetworkHistory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * The part of a member's row that a revocation has erased. After the second admission it decides, in place of the row,
 * which secrets are current and which hosts may bind themselves.
 *
 * @param isKnown false if the log has lost a block of its history. {@code sequence} is then an upper bound, so all
 *     secrets are outdated until a revocation of all access replaces them
 */
record RevokedNetwork(long sequence, @Nullable Fingerprint committer, boolean isKnown) {
    /** For a row that lacks nothing. */
    static final RevokedNetwork NONE = new RevokedNetwork(0, null, true);

    private static final ProverStatus UNCONFIRMED_SECRETS = new ProverStatus(
            ProverStatus.State.SECRETS_OUTDATED,
            0,
            "the network was admitted again, and no log replica has the history that would show whether this store has"
                    + " the latest credentials, tokens and hosts; run 'hopproof rotate all' on one host");

    /** Leaves 65,536 changes of secrets to each admission. */
    private static final int ADMISSION_REVISION_SHIFT = 48;

    /** Returns null while {@code reader} has not read the history that the row needs. */
    static @Nullable RevokedNetwork poll(HistoryReader reader, LoggedNetwork logged, Round round) {
        if (!logged.needsHistory(round.host())) {
            return NONE;
        }
        NetworkHistory history = reader.pollHistory(logged, round);
        if (history != null) {
            return new RevokedNetwork(history.revokedSequence(), history.revokedCommitter(), true);
        }
        return reader.isBlockMissing() ? new RevokedNetwork(computeSequenceBound(logged), null, false) : null;
    }

    /** Returns a sequence number above those of the earlier admissions, which is the same on every host. */
    private static long computeSequenceBound(LoggedNetwork logged) {
        return (long) Math.min(logged.getAdmissionRevision(), Short.MAX_VALUE) << ADMISSION_REVISION_SHIFT;
    }

    /** Returns the status of a host whose secrets are outdated, given its {@code state} under a complete history. */
    ProverStatus describeOutdated(ProverStatus.State state) {
        return isKnown || state == ProverStatus.State.KEYS_LOST || state == ProverStatus.State.MOVED
                ? ProverStatus.of(state, 0)
                : UNCONFIRMED_SECRETS;
    }

    /** Promotes pending secrets that the log had accepted, and marks secrets that lack a change as outdated. */
    StoredNetwork applySequence(StoredNetwork stored, LoggedNetwork logged) {
        // The bound does not outlast a repair of the history.
        StoredNetwork network = isKnown && stored.history().missedSequence() == computeSequenceBound(logged)
                ? stored.withMissedSequence(0)
                : stored;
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
