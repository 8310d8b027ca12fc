package org.hopproof.core.sealed;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.NativeCiphers;
import org.hopproof.core.crypto.Sha256;

/**
 * Derives the id and the key of a sealed answer, and encrypts or decrypts it. The plaintext is the opening, followed by
 * the peer key or zeros. Not thread-safe: each thread has its own instance.
 *
 * <p>The counter starts at zero under every key, so a plaintext must depend on nothing but the root and the subject.
 * The ciphertext has no tag: a verifier checks the opening against the root, and the peer key against the opening.
 */
public final class SealedAnswerCipher {
    public static final int ID_LENGTH = 16;
    public static final int KEY_LENGTH = 16;

    private static final String TRANSFORMATION = "AES/CTR/NoPadding";
    private static final byte TAG = 0x17;
    private static final int HALF_LENGTH = 7;
    private static final int PROVER_OFFSET = 1 + 2 * HALF_LENGTH;
    private static final int ROOT_OFFSET = PROVER_OFFSET + 2 * Integer.BYTES;
    private static final IvParameterSpec ZERO_COUNTER = new IvParameterSpec(new byte[16]);

    private final Sha256 sha256 = new Sha256();
    private final byte[] input = new byte[ROOT_OFFSET + Sha256.LENGTH];
    private final Cipher cipher;

    // The native provider copies each whole array that it gets, so it gets arrays of one answer's length.
    private byte[] sourceCopy = new byte[0];
    private byte[] targetCopy = sourceCopy;

    public SealedAnswerCipher() {
        try {
            // Each answer has its own key, and before Java 25 the JDK's key schedule costs more than a native call.
            cipher = Runtime.version().feature() >= 25
                    ? Cipher.getInstance(TRANSFORMATION)
                    : Cipher.getInstance(TRANSFORMATION, NativeCiphers.PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the length of every sealed answer of a tree with {@code leafCount} leaves. */
    public static int getSealedLength(int leafCount) {
        return OpeningVerifier.getOpeningLength(leafCount) + PeerClaims.KEY_LENGTH;
    }

    /** Writes the id and then the key to {@code output}, from the two 56-bit halves of a link token. */
    public void deriveIdAndKey(
            long firstHalf, long secondHalf, int prover, int subject, byte[] root, byte[] output, int outputOffset) {
        // Each write overwrites the unused high byte of the preceding one.
        Sha256.LONG.set(input, HALF_LENGTH, secondHalf);
        Sha256.LONG.set(input, 0, firstHalf);
        input[0] = TAG;
        Sha256.INT.set(input, PROVER_OFFSET, prover);
        Sha256.INT.set(input, PROVER_OFFSET + Integer.BYTES, subject);
        System.arraycopy(root, 0, input, ROOT_OFFSET, Sha256.LENGTH);
        sha256.hash(input, 0, input.length, output, outputOffset);
    }

    /** Encrypts or decrypts {@code length} bytes with AES-128-CTR. */
    public void applyKeyStream(
            byte[] key, int keyOffset, byte[] source, int sourceOffset, int length, byte[] target, int targetOffset) {
        if (sourceCopy.length < length) {
            sourceCopy = new byte[length];
            targetCopy = new byte[length];
        }
        System.arraycopy(source, sourceOffset, sourceCopy, 0, length);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, keyOffset, KEY_LENGTH, "AES"), ZERO_COUNTER);
            cipher.update(sourceCopy, 0, length, targetCopy, 0);
            System.arraycopy(targetCopy, 0, target, targetOffset, length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
