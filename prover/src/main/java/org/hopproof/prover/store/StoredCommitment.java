package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Binary;

/** All that is needed, with the directory, to rebuild one tree and its bundle. The log decides whether it is current. */
public record StoredCommitment(
        Policy policy, int epoch, int leafCount, byte[] seed, byte[] root, CommitmentMetadata metadata) {
    /** Returns the random seed of the latest commitment that an operator's change made. */
    public byte[] getBaseSeed() {
        return metadata.baseSeed().length > 0 ? metadata.baseSeed() : seed;
    }

    /**
     * Returns the seed of a commitment that the node makes by itself. It depends on all that the tree and the bundle hold,
     * so that two different ones share no value, and a copy with another policy does not reproduce the root.
     *
     * @param tokenKey keeps a host that was removed before a rotation from following later epochs
     */
    public static byte[] deriveSeed(
            Policy policy, int epoch, int leafCount, CommitmentMetadata metadata, byte[] tokenKey) {
        return Sha256.hash(Binary.encode(output -> {
            Binary.writeString(output, "hopproof recommit seed 1");
            Binary.writeBytes(output, metadata.baseSeed());
            Binary.writeBytes(output, tokenKey);
            PolicyCodec.writePolicy(policy, output.writeInt(epoch).writeInt(leafCount));
            output.writeByte(metadata.providerClaim().ordinal()).writeBoolean(metadata.isSealingEnabled());
            BundleSpec bundle = metadata.bundle();
            PolicyCodec.writeAsns(
                    bundle.subjects(), output.writeBoolean(bundle.isSealed()).writeInt(bundle.entryCount()));
        }));
    }

    public StoredCommitment withCustomerEdits(CustomerEdits edits) {
        return new StoredCommitment(policy, epoch, leafCount, seed, root, metadata.withCustomerEdits(edits));
    }

    public StoredCommitment withBaseSeed(byte[] baseSeed) {
        return new StoredCommitment(policy, epoch, leafCount, seed, root, metadata.withBaseSeed(baseSeed));
    }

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
