package org.hopproof.core.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without allocation. Not thread-safe: each thread has its own instance. */
public final class Sha256 {
    public static final int LENGTH = 32;

    /** Big-endian views of a {@code byte[]}, for writing fixed-width hash inputs. */
    public static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    public static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final MessageDigest digest;

    public Sha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no SHA-256 provider", e);
        }
    }

    public static byte[] hash(byte[] input) {
        return new Sha256().digest.digest(input);
    }

    /** Writes the hash to {@code output}, which may overlap {@code input}. */
    public void hash(byte[] input, int inputOffset, int inputLength, byte[] output, int outputOffset) {
        digest.update(input, inputOffset, inputLength);
        try {
            digest.digest(output, outputOffset, LENGTH);
        } catch (DigestException e) {
            throw new IllegalArgumentException("the output is too short for a hash at outputOffset " + outputOffset, e);
        }
    }
}
