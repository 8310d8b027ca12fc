package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;

/**
 * The directory's row for one ASN. The keys are empty unless it is a member, and the root is empty unless it has a
 * current commitment.
 *
 * @param revision the number of admissions, revocations, bindings and key rotations; each of them names the revision
 *     that it follows, so none can be replayed
 * @param admissionRevision the revision that the latest admission created
 * @param lastEpoch the highest epoch ever committed; it survives a revocation
 */
record NetworkRecord(
        int asn,
        int revision,
        int admissionRevision,
        byte[] signingKey,
        byte[] agreementKey,
        int hostIndex,
        int bindingCount,
        int lastEpoch,
        int leafCount,
        byte[] root) {
    static final int ROOT_LENGTH = 32;
    private static final byte[] EMPTY = {};

    static NetworkRecord createListed(int asn) {
        return new NetworkRecord(asn, 0, 0, EMPTY, EMPTY, -1, 0, 0, 0, EMPTY);
    }

    boolean isMember() {
        return signingKey.length > 0;
    }

    int getEpoch() {
        return root.length > 0 ? lastEpoch : 0;
    }

    NetworkRecord withKeys(Admission keys) {
        return new NetworkRecord(
                asn,
                revision + 1,
                isMember() ? admissionRevision : revision + 1,
                keys.signingKey(),
                keys.agreementKey(),
                hostIndex,
                bindingCount,
                lastEpoch,
                leafCount,
                root);
    }

    NetworkRecord withHost(int newHostIndex) {
        int newBindingCount = newHostIndex == hostIndex ? bindingCount : bindingCount + 1;
        return new NetworkRecord(
                asn,
                revision + 1,
                admissionRevision,
                signingKey,
                agreementKey,
                newHostIndex,
                newBindingCount,
                lastEpoch,
                leafCount,
                root);
    }

    NetworkRecord withCommitment(int epoch, int newLeafCount, byte[] newRoot) {
        return new NetworkRecord(
                asn,
                revision,
                admissionRevision,
                signingKey,
                agreementKey,
                hostIndex,
                bindingCount,
                epoch,
                newLeafCount,
                newRoot);
    }

    NetworkRecord withoutMembership() {
        return new NetworkRecord(
                asn, revision + 1, admissionRevision, EMPTY, EMPTY, -1, bindingCount, lastEpoch, 0, EMPTY);
    }

    void writeTo(ByteBuf output) {
        output.writeInt(asn).writeInt(revision);
        if (revision == 0) {
            return;
        }
        output.writeBoolean(isMember()).writeBoolean(root.length > 0);
        output.writeInt(admissionRevision).writeBytes(signingKey).writeBytes(agreementKey);
        output.writeInt(hostIndex).writeInt(bindingCount).writeInt(lastEpoch).writeInt(leafCount);
        output.writeBytes(root);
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
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                Binary.readFixed(input, rootLength));
    }
}
