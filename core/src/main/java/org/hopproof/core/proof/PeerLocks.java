package org.hopproof.core.proof;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.Sha256;

/**
 * Computes the secret of a peer's leaf, which is the lock of its peer key. Any other leaf's secret is pseudorandom, so no
 * key is known for it. Not thread-safe.
 */
public final class PeerLocks {
    /** The length of a detached lock: a leaf's secret, and the values of its address on which the secret depends. */
    public static final int DETACHED_LENGTH = Proofs.SECRET_LENGTH + 5 * Integer.BYTES;

    private final LeafAddress detachedAddress = new LeafAddress();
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

    /** Writes the lock of the checked proof at {@code proofOffset}, so that it can be tried once the address is outdated. */
    public static void detachLock(LeafAddress address, byte[] proof, int proofOffset, byte[] output, int offset) {
        ByteBuffer.wrap(output, offset, DETACHED_LENGTH)
                .put(proof, proofOffset + Proofs.SECRET_OFFSET, Proofs.SECRET_LENGTH)
                .putInt(address.network)
                .putInt(address.epoch)
                .putInt(address.shapeNumber)
                .putInt(address.leafCount)
                .putInt(address.position);
    }

    /** Like {@link #verifyPeerKey}, for the result of {@link #detachLock}. */
    public boolean verifyDetachedLock(byte[] detached, int offset, byte[] key, int keyOffset) {
        int start = offset + Proofs.SECRET_LENGTH;
        detachedAddress.network = (int) Sha256.INT.get(detached, start);
        detachedAddress.epoch = (int) Sha256.INT.get(detached, start + 4);
        detachedAddress.shapeNumber = (int) Sha256.INT.get(detached, start + 8);
        detachedAddress.leafCount = (int) Sha256.INT.get(detached, start + 12);
        detachedAddress.position = (int) Sha256.INT.get(detached, start + 16);
        return verifyPeerKey(detachedAddress, detached, offset, key, keyOffset);
    }

    /** Turns a proof of the type {@link Proofs#PEER} into that of a live reply, and returns the peer key that it had. */
    public byte[] removePeerKey(LeafAddress address, byte[] proof) {
        byte[] key = Arrays.copyOfRange(proof, Proofs.SECRET_OFFSET, Proofs.SIBLINGS_OFFSET);
        proof[0] = Proofs.NOT_PROVIDER;
        System.arraycopy(computeLock(address, key, 0), 0, proof, Proofs.SECRET_OFFSET, Proofs.SECRET_LENGTH);
        return key;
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
