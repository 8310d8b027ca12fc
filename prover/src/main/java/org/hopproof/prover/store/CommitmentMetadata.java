package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;

/**
 * What takes effect with a commitment's root, besides its providers and peers. Immutable.
 *
 * @param isSealingEnabled the operator's choice; {@code bundle} says whether this commitment is sealed
 * @param baseSeed the random seed from which the commitment's seed was derived; empty if that is random itself
 */
public record CommitmentMetadata(
        CustomerEdits customerEdits,
        ProviderClaim providerClaim,
        boolean isSealingEnabled,
        BundleSpec bundle,
        byte[] baseSeed) {
    /** The metadata of a commitment that version 0.2.0 or earlier wrote. */
    public static final CommitmentMetadata NONE = new CommitmentMetadata(
            CustomerEdits.NONE,
            ProviderClaim.UNSUPPORTED,
            false,
            BundleSpec.createUnsealed(0, new int[0]),
            new byte[0]);

    public CommitmentMetadata withCustomerEdits(CustomerEdits edits) {
        return new CommitmentMetadata(edits, providerClaim, isSealingEnabled, bundle, baseSeed);
    }

    public CommitmentMetadata withProviderClaim(ProviderClaim claim) {
        return new CommitmentMetadata(customerEdits, claim, isSealingEnabled, bundle, baseSeed);
    }

    public CommitmentMetadata withSealing(boolean isEnabled) {
        return new CommitmentMetadata(customerEdits, providerClaim, isEnabled, bundle, baseSeed);
    }

    public CommitmentMetadata withBaseSeed(byte[] seed) {
        return new CommitmentMetadata(customerEdits, providerClaim, isSealingEnabled, bundle, seed);
    }

    /** Omits {@link #baseSeed}, which version 0.3.0 does not read. */
    void writeTo(ByteBuf output) {
        customerEdits.writeTo(output);
        bundle.writeTo(output.writeByte(providerClaim.ordinal()).writeBoolean(isSealingEnabled));
    }

    static CommitmentMetadata readFrom(ByteBuf input) {
        return new CommitmentMetadata(
                CustomerEdits.readFrom(input),
                Binary.readEnum(input, ProviderClaim.class),
                input.readBoolean(),
                BundleSpec.readFrom(input),
                new byte[0]);
    }
}
