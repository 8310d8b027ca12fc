package org.hopproof.prover.migration;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Binary;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.proto.Bundle;
import org.hopproof.prover.state.proto.Commitment;

/**
 * One epoch of format 1 in an old store.
 *
 * @param baseSeed the seed from which the seeds of automatic epochs derive
 * @param tokenKey empty if the epoch is not sealed
 * @param subjects the bundle's present and former neighbors, in the order that entered the seed
 */
record OldCommitment(
        Policy policy,
        int epoch,
        int leafCount,
        byte[] seed,
        byte[] root,
        Map<Integer, Long> customerEdits,
        Claim claim,
        boolean isSealingEnabled,
        int entryCount,
        byte[] tokenKey,
        int[] subjects,
        byte[] baseSeed) {
    private static final int FORMAT = 1;

    /** Whether the tree claims that every provider has a leaf. Ordinals are stored. */
    enum Claim {
        UNSUPPORTED,
        ACTIVE,
        SUSPENDED
    }

    /** The row of store format 1, as a table and as JSON. */
    record Version1Row(int asn, int epoch, int leafCount, byte[] seed, byte[] root, byte[] policy) {
        OldCommitment convert() {
            Policy decoded = Binary.decode(policy, input -> OldNetwork.readPolicy(asn, input));
            return createPlain(decoded, epoch, leafCount, seed, root, false);
        }
    }

    static OldCommitment createPlain(
            Policy policy, int epoch, int leafCount, byte[] seed, byte[] root, boolean isSealingEnabled) {
        return new OldCommitment(
                policy,
                epoch,
                leafCount,
                seed,
                root,
                Map.of(),
                Claim.UNSUPPORTED,
                isSealingEnabled,
                0,
                new byte[0],
                new int[0],
                seed);
    }

    static OldCommitment readFrom(int asn, ByteBuf input, boolean isVersion2) {
        Policy policy = OldNetwork.readPolicy(asn, input);
        int epoch = input.readInt();
        int leafCount = input.readInt();
        byte[] seed = Binary.readBytes(input);
        byte[] root = Binary.readBytes(input);
        if (isVersion2) {
            return createPlain(policy, epoch, leafCount, seed, root, false);
        }
        OldCommitment row = new OldCommitment(
                policy,
                epoch,
                leafCount,
                seed,
                root,
                OldNetwork.readCustomerEdits(input),
                Binary.readEnum(input, Claim.class),
                input.readBoolean(),
                input.readInt(),
                Binary.readBytes(input),
                OldNetwork.readAsns(input),
                seed);
        // The time of the next refresh.
        input.skipBytes(Long.BYTES);
        return row;
    }

    /** {@code storedSeed} is empty if the epoch's own seed is the base. */
    OldCommitment withBaseSeed(byte[] storedSeed) {
        return new OldCommitment(
                policy,
                epoch,
                leafCount,
                seed,
                root,
                customerEdits,
                claim,
                isSealingEnabled,
                entryCount,
                tokenKey,
                subjects,
                storedSeed.length == 0 ? seed : storedSeed);
    }

    /** Returns whether the claim is suspended, or must be because a provider has no leaf in this tree. */
    boolean isClaimSuspended(Directory directory) {
        return claim == Claim.SUSPENDED
                || IntStream.of(policy.providers()).anyMatch(provider -> !hasLeaf(provider, leafCount, directory));
    }

    static boolean hasLeaf(int asn, int leafCount, Directory directory) {
        int index = directory.findIndex(asn);
        return index >= 0 && index < leafCount;
    }

    /** Returns the field of a record. It has no {@code input_hash}, so the record's first write commits a new epoch. */
    Commitment toCommitment() {
        return Commitment.newBuilder()
                .setEpoch(epoch)
                .setFormat(FORMAT)
                .setLeafCount(leafCount)
                .setSeed(ByteString.copyFrom(seed))
                .setRoot(ByteString.copyFrom(root))
                .setHasProviderClaim(claim == Claim.ACTIVE)
                .setBundle(Bundle.newBuilder()
                        .setTokenKey(ByteString.copyFrom(tokenKey))
                        .setEntryCount(entryCount)
                        .addAllSubjects(
                                AsnLists.toList(Arrays.stream(subjects).sorted().toArray())))
                .build();
    }
}
