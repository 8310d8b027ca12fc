package org.hopproof.core.proof;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.ConstantTime;

/**
 * The leaves that differ from a non-neighbor's: those of providers, of peers, and of the provider claim. A cursor walks
 * them in the order of positions. Every leaf costs the same, so the time of a proof does not count the neighbors in its
 * subtree. Immutable.
 */
final class NeighborLeaves {
    private static final int PROVIDER_OFFSET = Proofs.SECRET_LENGTH / Long.BYTES;
    private static final int PATCH_LENGTH = PROVIDER_OFFSET + 1;

    /** Ascending, and ended by a position that no leaf has. */
    private final int[] positions;

    /** For each position, the XOR of the peer key and its lock, and the provider bit. */
    private final long[] patches;

    NeighborLeaves(TreeSpec spec, SecretStream stream, PeerLocks peerLocks) {
        int[] providerIndices = IntStream.concat(
                        IntStream.of(spec.providerIndices()),
                        spec.excludesOutsideProviders() ? IntStream.of(spec.networkIndex()) : IntStream.empty())
                .toArray();
        positions = IntStream.concat(
                        IntStream.concat(IntStream.of(providerIndices), IntStream.of(spec.peerIndices()))
                                .map(spec::findPosition),
                        IntStream.of(Integer.MAX_VALUE))
                .sorted()
                .toArray();
        patches = new long[positions.length * PATCH_LENGTH];
        for (int index : providerIndices) {
            patches[findPatchOffset(spec.findPosition(index)) + PROVIDER_OFFSET] = 1;
        }
        // A lock depends on neither the root nor the subject's ASN.
        LeafAddress address = new LeafAddress()
                .setTree(
                        spec.network(),
                        spec.epoch(),
                        spec.shape(),
                        spec.leafCount(),
                        new byte[Blake3Lanes.HASH_LENGTH],
                        0);
        for (int index : spec.peerIndices()) {
            address.setSubject(0, index);
            byte[] key = stream.readBytes(spec, address.position, 1);
            byte[] lock = peerLocks.computeLock(address, key, 0);
            int patchOffset = findPatchOffset(address.position);
            // Not a loop over the four words: Java 17's optimizing compiler has dropped the last iteration of that one.
            // See journal/bug-miscompiled-peer-lock.md.
            patches[patchOffset] = (long) Blake3Lanes.LONG.get(key, 0) ^ (long) Blake3Lanes.LONG.get(lock, 0);
            patches[patchOffset + 1] =
                    (long) Blake3Lanes.LONG.get(key, Long.BYTES) ^ (long) Blake3Lanes.LONG.get(lock, Long.BYTES);
        }
    }

    private int findPatchOffset(int position) {
        return Arrays.binarySearch(positions, position) * PATCH_LENGTH;
    }

    /** Returns the cursor of the first neighbor at or after {@code position}. */
    int findCursor(int position) {
        return ConstantTime.findLowerBound(positions, position);
    }

    /** Returns -1 if the neighbor at {@code cursor}, which is not before {@code position}, is at it, and otherwise 0. */
    int getMatchMask(int cursor, int position) {
        return (positions[cursor] - position - 1) >> 31;
    }

    /** Returns what turns a word of the stream into that word of the leaf's secret. */
    int getSecretPatch(int cursor, int word) {
        return (int) (patches[cursor * PATCH_LENGTH + word / 2] >>> (word % 2 * Integer.SIZE));
    }

    int getProviderBit(int cursor) {
        return (int) patches[cursor * PATCH_LENGTH + PROVIDER_OFFSET];
    }
}
