package org.hopproof.core.proof;

import java.util.Arrays;
import org.hopproof.core.crypto.Blake3Lanes;

/**
 * Computes the secret of a peer's leaf, which is the lock of its peer key. Any other leaf's secret is pseudorandom, so no
 * key is known for it. Allocates nothing, and is not thread-safe.
 */
public final class PeerLocks {
    private final Blake3Lanes hasher = TreeHashes.createLanes(1);
    private final byte[] lock = new byte[Proofs.SECRET_LENGTH];

    public PeerLocks() {
        TreeHashes.setKind(hasher, TreeHashes.PEER_LOCK);
    }

    /** Returns whether the peer key opens the secret of the leaf at {@code address}, which a checked proof has shown. */
    public boolean verifyPeerKey(LeafAddress address, byte[] secret, int secretOffset, byte[] key, int keyOffset) {
        return Arrays.equals(
                computeLock(address, key, keyOffset), 0, lock.length, secret, secretOffset, secretOffset + lock.length);
    }

    /** Returns the lock in an array that the next call overwrites. */
    byte[] computeLock(LeafAddress address, byte[] key, int keyOffset) {
        TreeHashes.setAddress(hasher, 0, address);
        TreeHashes.setSecret(hasher, 0, key, keyOffset);
        hasher.compress();
        hasher.writeOutput(0, 0, lock, 0);
        return lock;
    }
}
