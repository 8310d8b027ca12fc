package org.hopproof.core.commitment;

import org.hopproof.core.crypto.Sha256;

/**
 * The hash inputs of the tree, shared by the builder and the verifier. Each starts with a tag whose high nibble is
 * the format version. Not thread-safe.
 */
final class TreeHasher {
    static final int SALT_LENGTH = 16;
    static final int LOCK_LENGTH = 16;

    /** A leaf's salt followed by its peer lock. */
    static final int LEAF_SECRET_LENGTH = SALT_LENGTH + LOCK_LENGTH;

    static final int SALT_OFFSET = 1;
    static final int LOCK_OFFSET = SALT_OFFSET + SALT_LENGTH;
    static final int SIBLINGS_OFFSET = LOCK_OFFSET + LOCK_LENGTH;

    static final byte LEAF_TAG = 0x10;
    static final byte NODE_TAG = 0x11;
    static final byte LOCK_TAG = 0x12;
    static final byte PAD_TAG = 0x13;
    static final byte DECOY_TAG = 0x14;

    private final Sha256 sha256 = new Sha256();
    private final byte[] leafInput = new byte[14 + LEAF_SECRET_LENGTH];
    private final byte[] nodeInput = new byte[1 + 2 * Sha256.LENGTH];
    private final byte[] lockInput = new byte[1 + PeerClaims.KEY_LENGTH];
    private final byte[] lockOutput = new byte[Sha256.LENGTH];

    TreeHasher() {
        leafInput[0] = LEAF_TAG;
        nodeInput[0] = NODE_TAG;
        lockInput[0] = LOCK_TAG;
    }

    /** Returns the number of sibling hashes in each opening. */
    static int getDepth(int leafCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1);
    }

    /** Sets the fields that all leaves of one tree share. */
    void selectTree(int network, int epoch) {
        Sha256.INT.set(leafInput, 1, network);
        Sha256.INT.set(leafInput, 5, epoch);
    }

    void hashLeaf(int subject, byte providerBit, byte[] secrets, int secretOffset, byte[] output, int outputOffset) {
        Sha256.INT.set(leafInput, 9, subject);
        leafInput[13] = providerBit;
        System.arraycopy(secrets, secretOffset, leafInput, 14, LEAF_SECRET_LENGTH);
        sha256.hash(leafInput, 0, leafInput.length, output, outputOffset);
    }

    /** Hashes the two adjacent children at {@code offset}. {@code output} may overlap them. */
    void hashNode(byte[] children, int offset, byte[] output, int outputOffset) {
        System.arraycopy(children, offset, nodeInput, 1, 2 * Sha256.LENGTH);
        sha256.hash(nodeInput, 0, nodeInput.length, output, outputOffset);
    }

    /** Writes the lock of a peer key. {@code output} may overlap {@code key}. */
    void hashPeerKey(byte[] key, int keyOffset, byte[] output, int outputOffset) {
        System.arraycopy(key, keyOffset, lockInput, 1, PeerClaims.KEY_LENGTH);
        sha256.hash(lockInput, 0, lockInput.length, lockOutput, 0);
        System.arraycopy(lockOutput, 0, output, outputOffset, LOCK_LENGTH);
    }
}
