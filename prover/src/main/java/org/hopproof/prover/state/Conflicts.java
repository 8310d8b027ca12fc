package org.hopproof.prover.state;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Set;
import org.hopproof.prover.state.proto.Bundle;
import org.hopproof.prover.state.proto.NetworkState;

/** Ends a conflict between two records of which neither includes the other. */
final class Conflicts {
    private Conflicts() {}

    /**
     * Returns {@code kept}, as a record that includes {@code discarded}. It takes from that only what others have seen and
     * so cannot be undone: free and disclosed subjects, sizes, a suspended claim, version numbers, and signing keys that
     * the directory may hold.
     */
    static NetworkState keepRecord(NetworkState kept, NetworkState discarded) {
        NetworkState.Builder result = WriteIds.supersede(kept, discarded).toBuilder()
                .setPaddedLength(Math.max(kept.getPaddedLength(), discarded.getPaddedLength()))
                .setIsClaimSuspended(kept.getIsClaimSuspended() || discarded.getIsClaimSuspended());
        Set<ByteString> retired = new LinkedHashSet<>(kept.getKeys().getRetiredSigningSecretsList());
        States.listKeys(discarded).forEach(keys -> retired.add(States.getSigningSecret(keys)));
        retired.remove(States.getSigningSecret(States.getKeys(kept)));
        result.setKeys(kept.getKeys().toBuilder().clearRetiredSigningSecrets().addAllRetiredSigningSecrets(retired));
        if (kept.hasPolicy()) {
            // The two branches may have given one number to different policies.
            long version = Math.max(
                            kept.getPolicy().getVersion(), discarded.getPolicy().getVersion())
                    + 1;
            result.setPolicy(kept.getPolicy().toBuilder().setVersion(version));
        }
        Bundle bundle = kept.getCommitment().getBundle();
        int discardedCount = discarded.getCommitment().getBundle().getEntryCount();
        if (bundle.getEntryCount() < discardedCount) {
            // A bundle never changes under one root, so this also demands a new epoch.
            result.setCommitment(kept.getCommitment().toBuilder()
                    .clearInputHash()
                    .setBundle(bundle.toBuilder().setEntryCount(discardedCount)));
        }
        NetworkState state =
                Ledgers.addFreeSubjects(result.build(), discarded.getLedger().getFreeSubjectsList());
        state = Ledgers.addFreeSubjects(
                state,
                AsnLists.computeDifference(
                        States.getPolicy(discarded).getNeighbors(),
                        States.getPolicy(kept).getNeighbors()));
        return Ledgers.markSpent(
                Ledgers.addDisclosures(state, discarded.getLedger().getDisclosedSubjectsList()));
    }
}
