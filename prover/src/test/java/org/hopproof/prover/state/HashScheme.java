package org.hopproof.prover.state;

import com.google.protobuf.ByteString;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.proto.NetworkState;

/** A commitment that is one hash of all that a tree depends on. */
public record HashScheme(int format) implements CommitmentScheme {
    public static final HashScheme CURRENT = new HashScheme(2);

    @Override
    public int getFormat() {
        return format;
    }

    @Override
    public int selectShape(Directory directory) {
        return 0;
    }

    @Override
    public byte[] computeRoot(NetworkState state, Directory directory) {
        ByteString lists = state.getPolicy().getLists().toBuilder()
                .clearCustomers()
                .build()
                .toByteString();
        ByteString commitment =
                state.getCommitment().toBuilder().clearRoot().build().toByteString();
        return Sha256.hash(lists.concat(commitment).toByteArray());
    }
}
