package org.hopproof.core.proof;

import java.util.Arrays;

/**
 * The input of one tree. With the directory's ASN order it determines every hash. Callers must not modify the arrays.
 *
 * @param networkIndex the directory index of {@code network}
 * @param leafCount the size of the directory at the commitment
 * @param seed {@link #SEED_LENGTH} secret bytes, never used with other neighbors for the same epoch
 * @param providerIndices directory indices below {@code leafCount}, ascending
 * @param peerIndices like {@code providerIndices}, and disjoint from them
 * @param excludesOutsideProviders the provider claim, which the network's own leaf holds: no ASN without a leaf is a
 *     provider. It answers for ASNs that are listed later, so that a listing needs no new commitment
 */
public record TreeSpec(
        int network,
        int networkIndex,
        int epoch,
        TreeShape shape,
        int leafCount,
        byte[] seed,
        int[] providerIndices,
        int[] peerIndices,
        boolean excludesOutsideProviders) {
    public static final int SEED_LENGTH = 32;

    public TreeSpec {
        if (seed.length != SEED_LENGTH) {
            throw new IllegalArgumentException("seed has " + seed.length + " bytes, expected " + SEED_LENGTH);
        }
        if (!shape.allowsLeafCount(leafCount)) {
            throw new IllegalArgumentException("shape " + shape.getNumber() + " does not allow leafCount " + leafCount);
        }
        if (networkIndex < 0 || networkIndex >= leafCount) {
            throw new IllegalArgumentException("networkIndex " + networkIndex + " is outside leafCount " + leafCount);
        }
        checkIndices("providerIndices", providerIndices, networkIndex, leafCount);
        checkIndices("peerIndices", peerIndices, networkIndex, leafCount);
        if (Arrays.stream(providerIndices).anyMatch(index -> Arrays.binarySearch(peerIndices, index) >= 0)) {
            throw new IllegalArgumentException("providerIndices and peerIndices overlap");
        }
    }

    private static void checkIndices(String name, int[] indices, int networkIndex, int leafCount) {
        int previous = -1;
        for (int index : indices) {
            if (index <= previous || index >= leafCount || index == networkIndex) {
                throw new IllegalArgumentException(
                        name + " must ascend, be below leafCount " + leafCount + " and omit networkIndex");
            }
            previous = index;
        }
    }

    int findPosition(int subjectIndex) {
        return shape.findPosition(subjectIndex, leafCount);
    }

    /** Omits the secret fields. */
    @Override
    public String toString() {
        return "TreeSpec[epoch " + epoch + "]";
    }
}
