package org.hopproof.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.jspecify.annotations.Nullable;

/**
 * A host's X25519 key for messages, and the sessions that derive from it by HPKE (RFC 9180) in its authenticated mode.
 * The key exists only in the memory of one process, so no session or counter outlives a restart. Thread-safe.
 */
final class MessageKeys {
    private static final byte[] LABEL = "hopproof messages 2".getBytes(US_ASCII);
    private static final int KEY_LENGTH = 16;

    private final AsymmetricCipherKeyPair keyPair = createSuite().generatePrivateKey();
    private final byte[] publicKey = createSuite().serializePublicKey(keyPair.getPublic());

    /** An instance keeps state between calls, so each derivation has its own. */
    private static HPKE createSuite() {
        return new HPKE(HPKE.mode_auth, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    }

    byte[] getPublicKey() {
        return publicKey.clone();
    }

    boolean hasPublicKey(byte[] key) {
        return Arrays.equals(publicKey, key);
    }

    /** Returns a session for this host's questions, or null if {@code peerKey} is a point of small order. */
    @Nullable
    Session createSession(int ownIndex, int peerIndex, byte[] peerKey) {
        HPKE suite = createSuite();
        try {
            HPKEContextWithEncapsulation context =
                    suite.setupAuthS(suite.deserializePublicKey(peerKey), createInfo(ownIndex, peerIndex), keyPair);
            return exportSession(context, context.getEncapsulation());
        } catch (IllegalStateException smallOrder) {
            return null;
        }
    }

    /** Returns the session that the peer created, if it did; only a message that opens under it shows that. */
    @Nullable
    Session acceptSession(int ownIndex, int peerIndex, byte[] peerKey, byte[] encapsulation) {
        HPKE suite = createSuite();
        try {
            return exportSession(
                    suite.setupAuthR(
                            encapsulation,
                            keyPair,
                            createInfo(peerIndex, ownIndex),
                            suite.deserializePublicKey(peerKey)),
                    encapsulation);
        } catch (IllegalStateException smallOrder) {
            return null;
        }
    }

    /** The indexes keep a host that publishes another's key from passing that host's messages off as its own. */
    private static byte[] createInfo(int querierIndex, int proverIndex) {
        return ByteBuffer.allocate(LABEL.length + 2 * Integer.BYTES)
                .put(LABEL)
                .putInt(querierIndex)
                .putInt(proverIndex)
                .array();
    }

    private static Session exportSession(HPKEContext context, byte[] encapsulation) {
        return new Session(
                encapsulation,
                context.export("questions".getBytes(US_ASCII), KEY_LENGTH),
                context.export("replies".getBytes(US_ASCII), KEY_LENGTH));
    }
}
