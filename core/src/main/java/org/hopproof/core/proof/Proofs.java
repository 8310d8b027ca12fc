package org.hopproof.core.proof;

import static org.hopproof.core.crypto.Blake3Lanes.HASH_LENGTH;

/**
 * The layout of a proof: a type byte, 16 secret bytes, and the sibling hashes from the leaf to the root. What the
 * accessors return is proven only once a {@link ProofBatch} has accepted the proof.
 */
public final class Proofs {
    /** The secret bytes are the leaf's secret. For a peer that is the lock of its peer key, which looks the same. */
    public static final byte NOT_PROVIDER = 0;

    public static final byte PROVIDER = 1;

    /** Not a provider, and the secret bytes are the peer key. Only a sealed answer under a link token has this type. */
    public static final byte PEER = 2;

    public static final int SECRET_OFFSET = 1;
    public static final int SECRET_LENGTH = 16;
    public static final int SIBLINGS_OFFSET = SECRET_OFFSET + SECRET_LENGTH;

    private Proofs() {}

    /** Returns the length of the proof for the leaf at {@code position}. */
    public static int getLength(int position) {
        return SIBLINGS_OFFSET + TreeShape.getDepth(position) * HASH_LENGTH;
    }

    /** Returns the length of the proof in every live reply and bundle entry of a tree, whatever its shape. */
    public static int getPaddedLength(int leafCount) {
        return SIBLINGS_OFFSET + TreeShape.getMaxDepth(leafCount) * HASH_LENGTH;
    }

    /** For a network's own leaf, this is the provider claim: no ASN without a leaf is its provider. */
    public static boolean isProvider(byte[] proof, int offset) {
        return proof[offset] == PROVIDER;
    }

    public static boolean hasPeerKey(byte[] proof, int offset) {
        return proof[offset] == PEER;
    }
}
