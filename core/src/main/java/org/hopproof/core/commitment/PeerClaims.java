package org.hopproof.core.commitment;

import java.nio.ByteBuffer;
import org.hopproof.core.crypto.Sha256;

/**
 * Computes the peer fields of an answer: the prover's masked peer key, then the pad for the subject's masked key.
 * Not thread-safe: each thread has its own instance.
 *
 * <p>Both ends of a peering hash their pair secret with the querier, both ASNs and both epochs. The first half of
 * the hash masks the key of the end with the lower ASN and the second half masks the other key, so a claim opens
 * only for a querier that both ends answered. For a non-peer, the prover runs the same code on a decoy secret.
 */
public final class PeerClaims {
    public static final int KEY_LENGTH = 16;
    public static final int SECRET_LENGTH = 32;

    /** The pair secret followed by the peer key: all that {@link #writePeerFields} needs about one subject. */
    public static final int CLAIM_LENGTH = SECRET_LENGTH + KEY_LENGTH;

    public static final int MASKED_KEY_OFFSET = 0;
    public static final int PAD_OFFSET = KEY_LENGTH;
    public static final int FIELDS_LENGTH = 2 * KEY_LENGTH;

    private final Sha256 sha256 = new Sha256();
    private final byte[] input = new byte[1 + SECRET_LENGTH + 5 * Integer.BYTES];
    private final byte[] pads = new byte[Sha256.LENGTH];

    /** Writes {@code key XOR pad}, which masks a peer key or unmasks it. */
    public static void applyPad(byte[] key, int keyOffset, byte[] pad, int padOffset, byte[] output, int outputOffset) {
        for (int i = 0; i < KEY_LENGTH; i += Long.BYTES) {
            long word = (long) Sha256.LONG.get(key, keyOffset + i) ^ (long) Sha256.LONG.get(pad, padOffset + i);
            Sha256.LONG.set(output, outputOffset + i, word);
        }
    }

    /**
     * Returns the secret that replaces the pair secret for a non-peer. It depends on both public agreement keys, as a
     * pair secret does; otherwise a key rotation would change the fields of peers only.
     */
    public static byte[] deriveDecoySecret(byte[] decoyKey, byte[] proverPublicKey, byte[] subjectPublicKey) {
        return Sha256.hash(ByteBuffer.allocate(1 + decoyKey.length + proverPublicKey.length + subjectPublicKey.length)
                .put(TreeHasher.DECOY_TAG)
                .put(decoyKey)
                .put(proverPublicKey)
                .put(subjectPublicKey)
                .array());
    }

    /** Writes {@link #FIELDS_LENGTH} bytes to {@code fields} from the {@link #CLAIM_LENGTH} bytes at {@code claimOffset}. */
    public void writePeerFields(
            byte[] claim,
            int claimOffset,
            int querier,
            int prover,
            int proverEpoch,
            int subject,
            int subjectEpoch,
            byte[] fields) {
        boolean isProverLower = Integer.compareUnsigned(prover, subject) < 0;
        int firstEnd = 1 + SECRET_LENGTH + Integer.BYTES;
        int secondEnd = firstEnd + 2 * Integer.BYTES;
        input[0] = TreeHasher.PAD_TAG;
        System.arraycopy(claim, claimOffset, input, 1, SECRET_LENGTH);
        Sha256.INT.set(input, 1 + SECRET_LENGTH, querier);
        writeEnd(isProverLower ? firstEnd : secondEnd, prover, proverEpoch);
        writeEnd(isProverLower ? secondEnd : firstEnd, subject, subjectEpoch);
        sha256.hash(input, 0, input.length, pads, 0);

        int ownPadOffset = isProverLower ? 0 : KEY_LENGTH;
        applyPad(claim, claimOffset + SECRET_LENGTH, pads, ownPadOffset, fields, MASKED_KEY_OFFSET);
        System.arraycopy(pads, KEY_LENGTH - ownPadOffset, fields, PAD_OFFSET, KEY_LENGTH);
    }

    private void writeEnd(int offset, int asn, int epoch) {
        Sha256.INT.set(input, offset, asn);
        Sha256.INT.set(input, offset + Integer.BYTES, epoch);
    }
}
