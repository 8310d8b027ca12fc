package org.hopproof.core.proof;

import org.hopproof.core.crypto.Blake3Lanes;

/**
 * The inputs of the tree's hashes, shared by the builder and the checker. Each is a keyed hash of 64 bytes, whose key is
 * the words label, kind, network, epoch, shape number, position, leaf count and zero.
 */
final class TreeHashes {
    /** The message is the secret, the subject, the provider bit and zeros. */
    static final int LEAF = 0x20;

    /** The message is the left and the right child. */
    static final int NODE = 0x21;

    /** The message is a peer key and zeros. */
    static final int PEER_LOCK = 0x22;

    /** Not a hash of the tree: the message of the {@link SecretStream} has this kind. */
    static final int SECRETS = 0x23;

    static final int SECRET_WORD_COUNT = Proofs.SECRET_LENGTH / Integer.BYTES;
    static final int SUBJECT_WORD = SECRET_WORD_COUNT;
    static final int PROVIDER_WORD = SUBJECT_WORD + 1;
    static final int LEAF_WORD_COUNT = PROVIDER_WORD + 1;

    /** "hopp" in ASCII. */
    static final int LABEL = 0x70706F68;

    static final int POSITION_WORD = 5;

    private static final int KIND_WORD = 1;

    private TreeHashes() {}

    static Blake3Lanes createLanes(int laneCount) {
        Blake3Lanes lanes = Blake3Lanes.createKeyedHash(laneCount, Blake3Lanes.BLOCK_LENGTH);
        lanes.fillKeyWord(0, LABEL);
        return lanes;
    }

    static void setKind(Blake3Lanes lanes, int kind) {
        lanes.fillKeyWord(KIND_WORD, kind);
    }

    static void setTree(Blake3Lanes lanes, int lane, int network, int epoch, int shapeNumber, int leafCount) {
        lanes.setKeyWord(lane, 2, network);
        lanes.setKeyWord(lane, 3, epoch);
        lanes.setKeyWord(lane, 4, shapeNumber);
        lanes.setKeyWord(lane, 6, leafCount);
    }

    static void setPosition(Blake3Lanes lanes, int lane, int position) {
        lanes.setKeyWord(lane, POSITION_WORD, position);
    }

    static void setAddress(Blake3Lanes lanes, int lane, LeafAddress address) {
        setTree(lanes, lane, address.network, address.epoch, address.shapeNumber, address.leafCount);
        setPosition(lanes, lane, address.position);
    }

    /** Sets the first 8 words of a leaf's message. Its secret is the 16 bytes at {@code offset}. */
    static void setLeaf(Blake3Lanes lanes, int lane, byte[] bytes, int offset, int subject, int providerBit) {
        lanes.setMessageLongs(
                lane,
                0,
                (long) Blake3Lanes.LONG.get(bytes, offset),
                (long) Blake3Lanes.LONG.get(bytes, offset + Long.BYTES),
                (long) providerBit << Integer.SIZE | Integer.toUnsignedLong(subject),
                0);
    }

    /** Sets the first words of the message from the 16 bytes at {@code offset}. */
    static void setSecret(Blake3Lanes lanes, int lane, byte[] bytes, int offset) {
        lanes.setMessageLong(lane, 0, (long) Blake3Lanes.LONG.get(bytes, offset));
        lanes.setMessageLong(lane, 2, (long) Blake3Lanes.LONG.get(bytes, offset + Long.BYTES));
    }
}
