package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.log.directory.Binary;

/**
 * What takes effect with a commitment's root, besides its providers and peers. Immutable.
 *
 * @param isSealingEnabled the operator's choice; {@code bundle} says whether this commitment is sealed
 */
public record CommitmentMetadata(
        CustomerEdits customerEdits, ProviderClaim providerClaim, boolean isSealingEnabled, BundleSpec bundle) {
    /** The metadata of a commitment that version 0.2.0 or earlier wrote. */
    public static final CommitmentMetadata NONE =
            new CommitmentMetadata(CustomerEdits.NONE, ProviderClaim.UNSUPPORTED, false, BundleSpec.createUnsealed(0));

    public CommitmentMetadata withCustomerEdits(CustomerEdits edits) {
        return new CommitmentMetadata(edits, providerClaim, isSealingEnabled, bundle);
    }

    public CommitmentMetadata withProviderClaim(ProviderClaim claim) {
        return new CommitmentMetadata(customerEdits, claim, isSealingEnabled, bundle);
    }

    public CommitmentMetadata withSealing(boolean isEnabled) {
        return new CommitmentMetadata(customerEdits, providerClaim, isEnabled, bundle);
    }

    void writeTo(ByteBuf output) {
        customerEdits.writeTo(output);
        bundle.writeTo(output.writeByte(providerClaim.ordinal()).writeBoolean(isSealingEnabled));
    }

    static CommitmentMetadata readFrom(ByteBuf input) {
        return new CommitmentMetadata(
                CustomerEdits.readFrom(input),
                Binary.readEnum(input, ProviderClaim.class),
                input.readBoolean(),
                BundleSpec.readFrom(input));
    }
}
