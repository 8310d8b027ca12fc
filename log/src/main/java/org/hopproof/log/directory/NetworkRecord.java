package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;

/**
 * The directory's row for one ASN. The keys are empty unless it is a member, and the root is empty unless it has a
 * current commitment.
 *
 * @param revision the number of admissions, revocations, key rotations and changes of its hosts or unshared relays; each
 *     of them names the revision that it follows, so none can be replayed
 * @param admissionRevision the revision that the latest admission created
 * @param lastEpoch the highest epoch ever committed; it survives a revocation
 * @param shapeNumber negative unless the root has format 2
 * @param securitySequence an opaque number that only rises during one admission
 */
record NetworkRecord(
        int asn,
        int revision,
        int admissionRevision,
        byte[] signingKey,
        byte[] agreementKey,
        HostSlots slots,
        int lastEpoch,
        int shapeNumber,
        int leafCount,
        byte[] root,
        long securitySequence) {
    static final int ROOT_LENGTH = 32;
    private static final int NO_SHAPE = Operation.Commit.FORMAT_1;
    private static final byte[] EMPTY = {};

    static NetworkRecord createListed(int asn) {
        return new NetworkRecord(asn, 0, 0, EMPTY, EMPTY, HostSlots.EMPTY, 0, NO_SHAPE, 0, EMPTY, 0);
    }

    boolean isMember() {
        return signingKey.length > 0;
    }

    int getEpoch() {
        return root.length > 0 ? lastEpoch : 0;
    }

    /** Returns 0 also for a root of format 1, against which no answer is checked. */
    int getUsableEpoch() {
        return shapeNumber < 0 ? 0 : getEpoch();
    }

    NetworkRecord withKeys(Admission keys) {
        return new NetworkRecord(
                asn,
                revision + 1,
                isMember() ? admissionRevision : revision + 1,
                keys.signingKey(),
                keys.agreementKey(),
                slots,
                lastEpoch,
                shapeNumber,
                leafCount,
                root,
                securitySequence);
    }

    NetworkRecord withSlots(HostSlots newSlots) {
        return new NetworkRecord(
                asn,
                revision + 1,
                admissionRevision,
                signingKey,
                agreementKey,
                newSlots,
                lastEpoch,
                shapeNumber,
                leafCount,
                root,
                securitySequence);
    }

    NetworkRecord withNextRevision() {
        return withSlots(slots);
    }

    NetworkRecord withCommitment(int epoch, int newShapeNumber, int newLeafCount, byte[] newRoot) {
        return new NetworkRecord(
                asn,
                revision,
                admissionRevision,
                signingKey,
                agreementKey,
                slots,
                epoch,
                newShapeNumber,
                newLeafCount,
                newRoot,
                securitySequence);
    }

    NetworkRecord withSecuritySequence(long sequence) {
        return new NetworkRecord(
                asn,
                revision,
                admissionRevision,
                signingKey,
                agreementKey,
                slots,
                lastEpoch,
                shapeNumber,
                leafCount,
                root,
                sequence);
    }

    NetworkRecord withoutMembership() {
        return new NetworkRecord(
                asn,
                revision + 1,
                admissionRevision,
                EMPTY,
                EMPTY,
                slots.withoutHosts(),
                lastEpoch,
                NO_SHAPE,
                0,
                EMPTY,
                0);
    }

    void writeTo(ByteBuf output) {
        output.writeInt(asn).writeInt(revision);
        if (revision == 0) {
            return;
        }
        output.writeBoolean(isMember()).writeBoolean(root.length > 0);
        slots.writeTo(output.writeInt(admissionRevision).writeBytes(signingKey).writeBytes(agreementKey));
        output.writeInt(lastEpoch)
                .writeInt(shapeNumber)
                .writeInt(leafCount)
                .writeBytes(root)
                .writeLong(securitySequence);
    }

    static NetworkRecord readFrom(ByteBuf input) {
        int asn = input.readInt();
        int revision = input.readInt();
        if (revision == 0) {
            return createListed(asn);
        }
        int keyLength = input.readBoolean() ? SigningKey.KEY_LENGTH : 0;
        int rootLength = input.readBoolean() ? ROOT_LENGTH : 0;
        return new NetworkRecord(
                asn,
                revision,
                input.readInt(),
                Binary.readFixed(input, keyLength),
                Binary.readFixed(input, keyLength),
                HostSlots.readFrom(input),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                Binary.readFixed(input, rootLength),
                input.readLong());
    }
}
