package org.hopproof.core.commitment;

import java.nio.ByteBuffer;
import org.hopproof.core.crypto.Sha256;

/**
 * Computes the peer fields of an answer: a {@link Release} byte, the prover's masked peer key, and the released value.
 * Not thread-safe: each thread has its own instance.
 *
 * <p>Both ends of a peering hash their pair secret with the querier, both ASNs and both epochs. The halves of that hash
 * are the shares of the lower and the higher ASN, and their XOR is the pad seed. The halves of the seed's hash mask the
 * two peer keys. For a non-peer, the prover runs the same code on a decoy secret.
 */
public final class PeerClaims {
    /** What an answer reveals of the pad seed. Ordinals are wire values. */
    public enum Release {
        NONE,
        /** The prover's share, under {@code open_peerings}. The claims open only with the other end's share. */
        SHARE,
        /** The whole seed, and so both pads: the question had a link token. */
        SEED
    }

    public static final int KEY_LENGTH = 16;
    public static final int SECRET_LENGTH = 32;

    /** The pair secret followed by the peer key: all that {@link #writePeerFields} needs about one subject. */
    public static final int CLAIM_LENGTH = SECRET_LENGTH + KEY_LENGTH;

    public static final int MASKED_KEY_OFFSET = 1;
    public static final int RELEASED_VALUE_OFFSET = MASKED_KEY_OFFSET + KEY_LENGTH;
    public static final int FIELDS_LENGTH = RELEASED_VALUE_OFFSET + KEY_LENGTH;

    /** A {@code provider} answer has no peer claim. Its fields are zeros, except for a lookup token at this offset. */
    public static final int LOOKUP_TOKEN_OFFSET = MASKED_KEY_OFFSET;

    private static final byte DECOY_TAG = 0x14;
    private static final byte SHARE_TAG = 0x15;
    private static final byte PAD_TAG = 0x16;
    private static final byte[] ZERO_VALUE = new byte[KEY_LENGTH];

    private final Sha256 sha256 = new Sha256();
    private final byte[] shareInput = new byte[1 + SECRET_LENGTH + 5 * Integer.BYTES];
    private final byte[] shares = new byte[Sha256.LENGTH];
    private final byte[] padInput = new byte[1 + KEY_LENGTH];
    private final byte[] pads = new byte[Sha256.LENGTH];

    /**
     * Returns the secret that replaces the pair secret for a non-peer. It depends on both public agreement keys, as a
     * pair secret does; otherwise a key rotation would change the fields of peers only.
     */
    public static byte[] deriveDecoySecret(byte[] decoyKey, byte[] proverPublicKey, byte[] subjectPublicKey) {
        return Sha256.hash(ByteBuffer.allocate(1 + decoyKey.length + proverPublicKey.length + subjectPublicKey.length)
                .put(DECOY_TAG)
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
            Release release,
            byte[] fields) {
        int ownOffset = getHalfOffset(prover, subject);
        int firstEnd = 1 + SECRET_LENGTH + Integer.BYTES;
        int secondEnd = firstEnd + 2 * Integer.BYTES;
        shareInput[0] = SHARE_TAG;
        System.arraycopy(claim, claimOffset, shareInput, 1, SECRET_LENGTH);
        Sha256.INT.set(shareInput, 1 + SECRET_LENGTH, querier);
        writeEnd(ownOffset == 0 ? firstEnd : secondEnd, prover, proverEpoch);
        writeEnd(ownOffset == 0 ? secondEnd : firstEnd, subject, subjectEpoch);
        sha256.hash(shareInput, 0, shareInput.length, shares, 0);
        derivePads(shares, 0, shares, KEY_LENGTH);

        fields[0] = (byte) release.ordinal();
        applyPad(claim, claimOffset + SECRET_LENGTH, prover, subject, fields, MASKED_KEY_OFFSET);
        switch (release) {
            case NONE -> System.arraycopy(ZERO_VALUE, 0, fields, RELEASED_VALUE_OFFSET, KEY_LENGTH);
            case SHARE -> System.arraycopy(shares, ownOffset, fields, RELEASED_VALUE_OFFSET, KEY_LENGTH);
            case SEED -> System.arraycopy(padInput, 1, fields, RELEASED_VALUE_OFFSET, KEY_LENGTH);
        }
    }

    /** Computes both pads from the pad seed at {@code offset}. */
    void derivePads(byte[] seed, int offset) {
        derivePads(seed, offset, ZERO_VALUE, 0);
    }

    /** Computes both pads from the two shares. */
    void derivePads(byte[] firstShare, int firstOffset, byte[] secondShare, int secondOffset) {
        padInput[0] = PAD_TAG;
        writeXor(firstShare, firstOffset, secondShare, secondOffset, padInput, 1);
        sha256.hash(padInput, 0, padInput.length, pads, 0);
    }

    /** Masks or unmasks the peer key of {@code prover} with the pads that were derived last. */
    void applyPad(byte[] key, int keyOffset, int prover, int subject, byte[] output, int outputOffset) {
        writeXor(key, keyOffset, pads, getHalfOffset(prover, subject), output, outputOffset);
    }

    private static int getHalfOffset(int prover, int subject) {
        return Integer.compareUnsigned(prover, subject) < 0 ? 0 : KEY_LENGTH;
    }

    private static void writeXor(
            byte[] first, int firstOffset, byte[] second, int secondOffset, byte[] output, int outputOffset) {
        for (int i = 0; i < KEY_LENGTH; i += Long.BYTES) {
            long word =
                    (long) Sha256.LONG.get(first, firstOffset + i) ^ (long) Sha256.LONG.get(second, secondOffset + i);
            Sha256.LONG.set(output, outputOffset + i, word);
        }
    }

    private void writeEnd(int offset, int asn, int epoch) {
        Sha256.INT.set(shareInput, offset, asn);
        Sha256.INT.set(shareInput, offset + Integer.BYTES, epoch);
    }
}
