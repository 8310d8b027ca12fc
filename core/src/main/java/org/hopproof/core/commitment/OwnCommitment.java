package org.hopproof.core.commitment;

import org.hopproof.core.policy.Policy;
import org.jspecify.annotations.Nullable;

/** One epoch of a network's commitment, as that network's own verifier reads it. Thread-safe. */
public interface OwnCommitment {
    /** Returns the committed lists with the newest customers. */
    Policy policy();

    int getEpoch();

    int getLeafCount();

    boolean hasRoot(byte[] expectedRoot);

    /**
     * Returns whether the network's own leaf holds 1, which claims that no subject at or past {@link #getLeafCount} is a
     * provider. The opening of the network's own index proves it.
     */
    boolean excludesOutsideProviders();

    /** Returns a copy of the proof without padding, which is empty if the subject was listed after this commitment. */
    byte[] createOpening(int subjectIndex);

    /** Returns the preimage of the subject's peer lock, or null if the subject is not a peer. */
    byte @Nullable [] findPeerKey(int subjectIndex);
}
