package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Binary;

/** All that is needed, with the directory, to rebuild one tree and its bundle. The log decides whether it is current. */
public record StoredCommitment(
        Policy policy, int epoch, int leafCount, byte[] seed, byte[] root, CommitmentMetadata metadata) {
    void writeTo(ByteBuf output, boolean isLegacy) {
        PolicyCodec.writePolicy(policy, output);
        Binary.writeBytes(output.writeInt(epoch).writeInt(leafCount), seed);
        Binary.writeBytes(output, root);
        if (!isLegacy) {
            metadata.writeTo(output);
        }
    }

    static StoredCommitment readFrom(int asn, ByteBuf input, boolean isLegacy) {
        return new StoredCommitment(
                PolicyCodec.readPolicy(asn, input),
                input.readInt(),
                input.readInt(),
                Binary.readBytes(input),
                Binary.readBytes(input),
                isLegacy ? CommitmentMetadata.NONE : CommitmentMetadata.readFrom(input));
    }
}
