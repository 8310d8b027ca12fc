package org.hopproof.prover;

import java.util.Arrays;
import java.util.function.Supplier;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * Another host's epoch as the network's verifier reads it until the tree is built. Verdicts need only the record. A
 * request for evidence builds the tree on its own thread, or waits for the thread that does. Thread-safe.
 *
 * @param sinceNanos the monotonic time at which the host saw {@code record}
 */
record UnbuiltCommitment(NetworkState record, Policy policy, LazyTree tree, long sinceNanos) implements OwnCommitment {
    /** A tree that the first caller builds. */
    static final class LazyTree {
        private final Supplier<CommittedPolicy> builder;
        private @Nullable CommittedPolicy built;

        LazyTree(Supplier<CommittedPolicy> builder) {
            this.builder = builder;
        }

        synchronized CommittedPolicy getTree() {
            if (built == null) {
                built = builder.get();
            }
            return built;
        }
    }

    @Override
    public int getEpoch() {
        return record.getCommitment().getEpoch();
    }

    @Override
    public int getLeafCount() {
        return record.getCommitment().getLeafCount();
    }

    @Override
    public boolean hasRoot(byte[] expectedRoot) {
        return Arrays.equals(record.getCommitment().getRoot().toByteArray(), expectedRoot);
    }

    @Override
    public boolean excludesOutsideProviders() {
        return record.getCommitment().getHasProviderClaim();
    }

    @Override
    public byte[] createOpening(int subjectIndex) {
        return tree.getTree().createOpening(subjectIndex);
    }

    @Override
    public byte @Nullable [] findPeerKey(int subjectIndex) {
        return tree.getTree().findPeerKey(subjectIndex);
    }

    /** Omits the record. */
    @Override
    public String toString() {
        return "UnbuiltCommitment[" + getEpoch() + "]";
    }
}
