package org.hopproof.core.migration;

import org.hopproof.core.commitment.PeerClaims;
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

    private static final int LEAF_INPUT_LENGTH = 14 + LEAF_SECRET_LENGTH;

    private final Sha256 sha256 = new Sha256();

    /** A leaf's input with SHA-256's padding. */
    private final byte[] leafBlock = new byte[64];

    private final byte[] nodeInput = new byte[1 + TreeLevels.CHILDREN_LENGTH];
    private final byte[] lockInput = new byte[1 + PeerClaims.KEY_LENGTH];
    private final byte[] lockOutput = new byte[Sha256.LENGTH];

    TreeHasher() {
        leafBlock[0] = LEAF_TAG;
        leafBlock[LEAF_INPUT_LENGTH] = (byte) 0x80;
        Sha256.INT.set(leafBlock, leafBlock.length - Integer.BYTES, LEAF_INPUT_LENGTH * Byte.SIZE);
        nodeInput[0] = NODE_TAG;
        lockInput[0] = LOCK_TAG;
    }

    /** Sets the fields that all leaves of one tree share. */
    void selectTree(int network, int epoch) {
        Sha256.INT.set(leafBlock, 1, network);
        Sha256.INT.set(leafBlock, 5, epoch);
    }

    void hashLeaf(int subject, byte providerBit, byte[] secrets, int secretOffset, byte[] output, int outputOffset) {
        sha256.hash(
                encodeLeaf(subject, providerBit, secrets, secretOffset), 0, LEAF_INPUT_LENGTH, output, outputOffset);
    }

    /** Returns the one padded block of a leaf's hash, which the next call overwrites. */
    byte[] encodeLeaf(int subject, byte providerBit, byte[] secrets, int secretOffset) {
        Sha256.INT.set(leafBlock, 9, subject);
        leafBlock[13] = providerBit;
        System.arraycopy(secrets, secretOffset, leafBlock, 14, LEAF_SECRET_LENGTH);
        return leafBlock;
    }

    /** Hashes the adjacent children at {@code offset}. {@code output} may overlap them. */
    void hashNode(byte[] children, int offset, byte[] output, int outputOffset) {
        System.arraycopy(children, offset, nodeInput, 1, TreeLevels.CHILDREN_LENGTH);
        sha256.hash(nodeInput, 0, nodeInput.length, output, outputOffset);
    }

    /** Replaces {@code node}, which is at {@code position} in its level, with the hash of its parent. */
    void hashParent(byte[] node, int position, byte[] siblings, int siblingsOffset) {
        int ownOffset = TreeLevels.getChildOffset(position);
        // Copies of constant length at computed offsets, since a branch on the position would be mispredicted.
        for (int offset = 0; offset < TreeLevels.SIBLINGS_LENGTH; offset += Sha256.LENGTH) {
            int shift = (ownOffset - offset - 1) >> 31 & Sha256.LENGTH;
            System.arraycopy(siblings, siblingsOffset + offset, nodeInput, 1 + offset + shift, Sha256.LENGTH);
        }
        System.arraycopy(node, 0, nodeInput, 1 + ownOffset, Sha256.LENGTH);
        sha256.hash(nodeInput, 0, nodeInput.length, node, 0);
    }

    /** Writes the lock of a peer key. {@code output} may overlap {@code key}. */
    void hashPeerKey(byte[] key, int keyOffset, byte[] output, int outputOffset) {
        System.arraycopy(key, keyOffset, lockInput, 1, PeerClaims.KEY_LENGTH);
        sha256.hash(lockInput, 0, lockInput.length, lockOutput, 0);
        System.arraycopy(lockOutput, 0, output, outputOffset, LOCK_LENGTH);
    }
}
