package org.hopproof.core.migration;

import java.util.Arrays;
import org.hopproof.core.crypto.KeyStream;

/**
 * The secret input of one tree. With the directory's ASN order it determines every hash. Callers must not modify the
 * arrays.
 *
 * @param seed {@link #SEED_LENGTH} random bytes, never used for another tree
 * @param providerIndices directory indices below {@code leafCount}, ascending
 * @param peerIndices directory indices below {@code leafCount}, ascending
 */
public record Leaves(int network, int epoch, int leafCount, byte[] seed, int[] providerIndices, int[] peerIndices) {
    public static final int SEED_LENGTH = KeyStream.SEED_LENGTH;

    public Leaves {
        if (leafCount < 1 || seed.length != SEED_LENGTH) {
            throw new IllegalArgumentException("invalid leafCount " + leafCount + " or seed length " + seed.length);
        }
        checkIndices("providerIndices", providerIndices, leafCount);
        checkIndices("peerIndices", peerIndices, leafCount);
    }

    static void checkIndices(String name, int[] indices, int leafCount) {
        for (int i = 0; i < indices.length; i++) {
            if (indices[i] < (i == 0 ? 0 : indices[i - 1] + 1) || indices[i] >= leafCount) {
                throw new IllegalArgumentException(name + " must ascend and be below leafCount " + leafCount);
            }
        }
    }

    public boolean isPeer(int subjectIndex) {
        return Arrays.binarySearch(peerIndices, subjectIndex) >= 0;
    }

    /** Omits the secret fields. */
    @Override
    public String toString() {
        return "Leaves[epoch " + epoch + "]";
    }
}
