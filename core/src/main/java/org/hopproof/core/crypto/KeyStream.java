package org.hopproof.core.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Random access to the AES-256-CTR keystream of a seed. Not thread-safe: each thread has its own instance. */
public final class KeyStream {
    public static final int SEED_LENGTH = 32;
    public static final int BLOCK_LENGTH = 16;

    private final Cipher cipher;
    private final byte[] counter = new byte[BLOCK_LENGTH];
    private final byte[] zeros;

    /** Creates a reader for at most {@code maxLength} bytes per call. */
    public KeyStream(int maxLength) {
        zeros = new byte[maxLength];
        try {
            cipher = Cipher.getInstance("AES/CTR/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no AES-CTR provider", e);
        }
    }

    /** Writes {@code length} bytes, starting at the counter block {@code domain || blockIndex} (8 bytes each). */
    public void readBytes(byte[] seed, long domain, long blockIndex, byte[] output, int outputOffset, int length) {
        Sha256.LONG.set(counter, 0, domain);
        Sha256.LONG.set(counter, Long.BYTES, blockIndex);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(seed, "AES"), new IvParameterSpec(counter));
            cipher.update(zeros, 0, length, output, outputOffset);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("AES-CTR rejected a seed of " + seed.length + " bytes", e);
        }
    }
}
