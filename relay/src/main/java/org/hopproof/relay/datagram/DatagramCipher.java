package org.hopproof.relay.datagram;

import static org.hopproof.core.crypto.Sha256.LONG;

import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/**
 * AES-128-GCM for one direction of one link. On the wire a datagram is its sequence number, which is also the nonce,
 * and the ciphertext. Not thread-safe.
 */
final class DatagramCipher {
    static final int KEY_LENGTH = 16;
    private static final int TAG_LENGTH = 16;
    static final int OVERHEAD_LENGTH = Long.BYTES + TAG_LENGTH;

    private static final Provider PROVIDER = Conscrypt.newProvider();

    private final SecretKey key;
    private final Cipher cipher;
    private final byte[] nonce = new byte[Integer.BYTES + Long.BYTES];

    DatagramCipher(byte[] keys, int offset) {
        key = new SecretKeySpec(keys, offset, KEY_LENGTH, "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding", PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the provider " + PROVIDER + " has no AES-GCM", e);
        }
    }

    static long getSequence(byte[] packet) {
        return (long) LONG.get(packet, 0);
    }

    byte[] sealDatagram(long sequence, byte[] datagram) {
        byte[] packet = new byte[datagram.length + OVERHEAD_LENGTH];
        LONG.set(packet, 0, sequence);
        try {
            initialize(Cipher.ENCRYPT_MODE, sequence);
            cipher.doFinal(datagram, 0, datagram.length, packet, Long.BYTES);
            return packet;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt a datagram of " + datagram.length + " bytes", e);
        }
    }

    /** Returns the plaintext, which has at least a header, or null if {@code packet} is forged. */
    byte @Nullable [] openDatagram(byte[] packet) {
        if (packet.length < OVERHEAD_LENGTH + Datagrams.HEADER_LENGTH || packet.length > Datagrams.MAX_WIRE_LENGTH) {
            return null;
        }
        try {
            initialize(Cipher.DECRYPT_MODE, getSequence(packet));
            return cipher.doFinal(packet, Long.BYTES, packet.length - Long.BYTES);
        } catch (BadPaddingException forged) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt a datagram of " + packet.length + " bytes", e);
        }
    }

    private void initialize(int mode, long sequence) throws GeneralSecurityException {
        LONG.set(nonce, Integer.BYTES, sequence);
        cipher.init(mode, key, new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce));
    }
}
