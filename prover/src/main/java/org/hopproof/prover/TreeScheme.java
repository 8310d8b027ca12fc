package org.hopproof.prover;

import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.CommitmentScheme;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;

/** The commitment format of this version. A command uses it as it is; a host also keeps each tree. */
public class TreeScheme implements CommitmentScheme {
    @Override
    public int getFormat() {
        return TreeSpecs.FORMAT;
    }

    @Override
    public int selectShape(Directory directory) {
        return directory.getCurrentShape().getNumber();
    }

    @Override
    public byte[] computeRoot(NetworkState state, Directory directory) {
        return TreeSpecs.computeRoot(States.getPolicy(state), state.getCommitment(), directory);
    }
}
