package org.hopproof.core.sealed;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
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

    private static final byte TAG = 0x17;
    private static final int HALF_LENGTH = 7;
    private static final int PROVER_OFFSET = 1 + 2 * HALF_LENGTH;
    private static final int ROOT_OFFSET = PROVER_OFFSET + 2 * Integer.BYTES;
    private static final int BLOCK_LENGTH = 16;
    private static final VarHandle NATIVE_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** A key that is overwritten for each answer. Unlike {@code SecretKeySpec}, it hands out no copy. */
    private static final class MutableKey implements SecretKey {
        private static final long serialVersionUID = 1;

        private final byte[] bytes = new byte[KEY_LENGTH];

        @Override
        public String getAlgorithm() {
            return "AES";
        }

        @Override
        public String getFormat() {
            return "RAW";
        }

        @Override
        public byte[] getEncoded() {
            return bytes;
        }
    }

    private final Sha256 sha256 = new Sha256();
    private final byte[] input = new byte[ROOT_OFFSET + Sha256.LENGTH];
    private final MutableKey answerKey = new MutableKey();
    private final Cipher cipher;

    // The native provider copies each whole array that it gets, so it gets arrays of one answer's length.
    private byte[] counterBlocks = new byte[0];
    private byte[] keyStream = counterBlocks;

    // ECB encrypts only counter blocks, which is CTR with fewer copies through JNI. See journal/vector-hash.md.
    @SuppressWarnings("InsecureCryptoUsage")
    public SealedAnswerCipher() {
        try {
            cipher = Cipher.getInstance("AES/ECB/NoPadding", NativeCiphers.PROVIDER);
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

    /**
     * Encrypts or decrypts {@code length} bytes with AES-128-CTR, without allocation. The ranges in {@code source} and
     * {@code target} must be identical or disjoint.
     */
    public void applyKeyStream(
            byte[] key, int keyOffset, byte[] source, int sourceOffset, int length, byte[] target, int targetOffset) {
        System.arraycopy(key, keyOffset, answerKey.bytes, 0, KEY_LENGTH);
        byte[] stream = generateKeyStream(length);
        int index = 0;
        for (; index <= length - Long.BYTES; index += Long.BYTES) {
            long word = (long) NATIVE_LONG.get(source, sourceOffset + index) ^ (long) NATIVE_LONG.get(stream, index);
            NATIVE_LONG.set(target, targetOffset + index, word);
        }
        for (; index < length; index++) {
            target[targetOffset + index] = (byte) (source[sourceOffset + index] ^ stream[index]);
        }
    }

    private byte[] generateKeyStream(int length) {
        int paddedLength = (length + BLOCK_LENGTH - 1) & -BLOCK_LENGTH;
        if (counterBlocks.length < paddedLength) {
            counterBlocks = new byte[paddedLength];
            keyStream = new byte[paddedLength];
            for (int offset = 0; offset < paddedLength; offset += BLOCK_LENGTH) {
                Sha256.INT.set(counterBlocks, offset + BLOCK_LENGTH - Integer.BYTES, offset / BLOCK_LENGTH);
            }
        }
        try {
            cipher.init(Cipher.ENCRYPT_MODE, answerKey);
            cipher.update(counterBlocks, 0, paddedLength, keyStream, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return keyStream;
    }
}
