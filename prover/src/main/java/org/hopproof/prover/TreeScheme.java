package org.hopproof.prover;

import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.CommitmentScheme;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;

/** The commitment format of this version. A command uses it as it is; a host also keeps each tree. */
public class TreeScheme implements CommitmentScheme {
    @Override
    public int getFormat() {
        return 2;
    }

    @Override
    public int selectShape(Directory directory) {
        return 0;
    }

    @Override
    public byte[] computeRoot(NetworkState state, Directory directory) {
        return new CommittedPolicy(States.getPolicy(state), state.getCommitment(), new KeyDirectory(directory, 1), States.getKeys(state), null)
                .getRoot();
    }
}
