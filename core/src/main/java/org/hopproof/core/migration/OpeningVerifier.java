package org.hopproof.core.migration;

import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;

/**
 * Checks openings and peer claims without allocation. An opening is the provider byte (0 or 1), the salt, the peer
 * lock, and the sibling hashes from the leaf to the root. Not thread-safe: each thread has its own instance.
 */
public final class OpeningVerifier {
    public static final int LOCK_LENGTH = TreeHasher.LOCK_LENGTH;

    private final TreeHasher hasher = new TreeHasher();
    private final byte[] hash = new byte[Sha256.LENGTH];

    /** Returns the length of every opening of a tree with {@code leafCount} leaves, which must be positive. */
    public static int getOpeningLength(int leafCount) {
        return TreeHasher.SIBLINGS_OFFSET + TreeLevels.getHeight(leafCount) * TreeLevels.SIBLINGS_LENGTH;
    }

    /** Returns the provider bit of the opening at {@code offset}. It is proven only by {@link #verifyOpening}. */
    public static boolean isProvider(byte[] opening, int offset) {
        return opening[offset] == 1;
    }

    /** Returns the position of the peer lock ({@link #LOCK_LENGTH} bytes) of the opening at {@code offset}. */
    public static int getPeerLockOffset(int offset) {
        return offset + TreeHasher.LOCK_OFFSET;
    }

    /**
     * Returns whether the opening is the leaf of {@code subject} in the tree with {@code root}. A wrong {@code
     * length}, or a {@code subjectIndex} outside {@code leafCount}, gives false.
     */
    public boolean verifyOpening(
            int network,
            int epoch,
            int subject,
            int subjectIndex,
            int leafCount,
            byte[] root,
            byte[] opening,
            int offset,
            int length) {
        return isWellFormed(subjectIndex, leafCount, opening, offset, length)
                && verifyPath(network, epoch, subject, subjectIndex, root, opening, offset, length);
    }

    static boolean isWellFormed(int subjectIndex, int leafCount, byte[] opening, int offset, int length) {
        return subjectIndex >= 0
                && subjectIndex < leafCount
                && length == getOpeningLength(leafCount)
                && (opening[offset] & ~1) == 0;
    }

    /** The opening must be {@linkplain #isWellFormed well-formed}. */
    boolean verifyPath(
            int network,
            int epoch,
            int subject,
            int subjectIndex,
            byte[] root,
            byte[] opening,
            int offset,
            int length) {
        int position = subjectIndex;
        hasher.selectTree(network, epoch);
        hasher.hashLeaf(subject, opening[offset], opening, offset + TreeHasher.SALT_OFFSET, hash, 0);
        for (int i = TreeHasher.SIBLINGS_OFFSET; i < length; i += TreeLevels.SIBLINGS_LENGTH) {
            hasher.hashParent(hash, position, opening, offset + i);
            position /= TreeLevels.ARITY;
        }
        return Arrays.equals(hash, root);
    }

    /** Returns whether the peer key at {@code keyOffset} hashes to the lock at {@code lockOffset}. */
    public boolean verifyPeerKey(byte[] lock, int lockOffset, byte[] key, int keyOffset) {
        hasher.hashPeerKey(key, keyOffset, hash, 0);
        return Arrays.equals(hash, 0, LOCK_LENGTH, lock, lockOffset, lockOffset + LOCK_LENGTH);
    }
}
