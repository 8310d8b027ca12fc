package org.hopproof.log.head;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-GCM for head reads. A sealed message is a random nonce, the ciphertext and the tag. A request has no associated data,
 * and a reply has its sealed request. A replayed request gets a reply under a new nonce, so it shows nothing. Not thread-safe.
 */
final class HeadCipher {
    private static final int NONCE_LENGTH = 12;
    private static final int TAG_LENGTH = 16;
    private static final byte[] NO_REQUEST = {};
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Cipher cipher;

    HeadCipher() {
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is not available", e);
        }
    }

    byte[] sealRequest(SecretKey key, byte[] request) {
        return sealReply(key, NO_REQUEST, request);
    }

    byte @Nullable [] openRequest(SecretKey key, byte[] sealedRequest) {
        return openReply(key, NO_REQUEST, sealedRequest);
    }

    byte[] sealReply(SecretKey key, byte[] sealedRequest, byte[] reply) {
        byte[] nonce = new byte[NONCE_LENGTH];
        RANDOM.nextBytes(nonce);
        byte[] sealed = Arrays.copyOf(nonce, NONCE_LENGTH + reply.length + TAG_LENGTH);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(Byte.SIZE * TAG_LENGTH, nonce));
            cipher.updateAAD(sealedRequest);
            cipher.doFinal(reply, 0, reply.length, sealed, NONCE_LENGTH);
            return sealed;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM failed", e);
        }
    }

    /** Returns null unless {@code sealedReply} was sealed under {@code key} for {@code sealedRequest}. */
    byte @Nullable [] openReply(SecretKey key, byte[] sealedRequest, byte[] sealedReply) {
        if (sealedReply.length < NONCE_LENGTH + TAG_LENGTH) {
            return null;
        }
        try {
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    key,
                    new GCMParameterSpec(Byte.SIZE * TAG_LENGTH, sealedReply, 0, NONCE_LENGTH));
            cipher.updateAAD(sealedRequest);
            return cipher.doFinal(sealedReply, NONCE_LENGTH, sealedReply.length - NONCE_LENGTH);
        } catch (AEADBadTagException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM failed", e);
        }
    }
}
