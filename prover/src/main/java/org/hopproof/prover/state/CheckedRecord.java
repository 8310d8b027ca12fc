package org.hopproof.prover.state;

import java.util.Arrays;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * A record whose fields are valid, with the values that each sync compares with the directory. A bad record would reach
 * every host, so a writer checks one before it sends it. Immutable.
 */
final class CheckedRecord {
    final NetworkState state;
    final List<NetworkKeys> keys;
    final List<Fingerprint> hosts;
    final boolean hasOpenPeerings;
    final boolean isCommitmentOutdated;

    /**
     * Raises {@link BadInputException} if a field is invalid.
     *
     * @param earlier a record whose public keys need not be derived again if they are the same
     */
    CheckedRecord(NetworkState state, EpochPlanner epochs, @Nullable CheckedRecord earlier) {
        this.state = state;
        keys = earlier != null && earlier.state.getKeys().equals(state.getKeys())
                ? earlier.keys
                : States.listKeys(state);
        hosts = States.listHosts(state);
        hasOpenPeerings = States.getLimits(state).openPeerings();
        isCommitmentOutdated = state.hasPolicy() && epochs.isOutdated(state);
        // The policy's constructor rejects contradictory lists.
        Policy unused = States.getPolicy(state);
    }

    boolean hasRoot(byte[] root) {
        return root.length > 0
                && Arrays.equals(root, state.getCommitment().getRoot().toByteArray());
    }

    /** Returns the current or retired keys that the directory holds. */
    @Nullable
    NetworkKeys findLoggedKeys(Directory directory) {
        for (NetworkKeys candidate : keys) {
            if (directory.isCurrentKey(state.getAsn(), candidate.getSigningKey())) {
                return candidate;
            }
        }
        return null;
    }
}
