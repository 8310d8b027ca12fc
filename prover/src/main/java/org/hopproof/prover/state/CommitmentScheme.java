package org.hopproof.prover.state;

import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.proto.NetworkState;

/** The commitment format in which a host commits. Thread-safe. */
public interface CommitmentScheme {
    int getFormat();

    /** Returns the number of the shape for a new tree. */
    int selectShape(Directory directory);

    /** Builds the tree of {@code state}'s policy and commitment, and returns its root. */
    byte[] computeRoot(NetworkState state, Directory directory);
}
