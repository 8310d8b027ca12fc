package org.hopproof.log.directory;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** An Ed25519 private key: the federation's, or the signing half of a network's keys. Thread-safe. */
public final class SigningKey {
    public static final int KEY_LENGTH = 32;
    public static final int SIGNATURE_LENGTH = 64;

    /** The first byte of every signed message, so that a signature for one purpose is invalid for another. */
    public enum Purpose {
        COMMAND,
        SESSION,
        BUNDLE
    }

    private final byte[] secret;
    private volatile byte @Nullable [] publicKey;

    private record KeyFile(int version, byte[] signingSecret) {
        KeyFile {
            Binary.requireVersion("key file", version, 1);
            Binary.requireLength("signing_secret", signingSecret, KEY_LENGTH);
        }
    }

    SigningKey(byte[] secret) {
        this.secret = secret;
    }

    public static SigningKey generate() {
        return new SigningKey(generateSecret());
    }

    static byte[] generateSecret() {
        return Secrets.generateBytes(KEY_LENGTH);
    }

    public static SigningKey load(Path file) throws IOException {
        return new SigningKey(Json.readFile(Json.MAPPER, file, KeyFile.class).signingSecret());
    }

    /** Writes the key with mode 0600. */
    public void save(Path file) throws IOException {
        DurableFiles.writeSecret(file, Json.MAPPER.writeValueAsBytes(new KeyFile(1, secret)));
    }

    byte[] getSecret() {
        return secret;
    }

    /** Returns the public key, which the caller must not modify. */
    public byte[] getPublicKey() {
        byte[] key = publicKey;
        if (key == null) {
            key = new byte[KEY_LENGTH];
            Ed25519.generatePublicKey(secret, 0, key, 0);
            publicKey = key;
        }
        return key;
    }

    /** Signs {@code body} for the federation whose public key is {@code federationKey}. */
    public byte[] sign(Purpose purpose, byte[] federationKey, byte[] body) {
        byte[] message = createMessage(purpose, federationKey, body);
        byte[] signature = new byte[SIGNATURE_LENGTH];
        Ed25519.sign(secret, 0, getPublicKey(), 0, message, 0, message.length, signature, 0);
        return signature;
    }

    public static boolean verify(Purpose purpose, byte[] federationKey, byte[] body, byte[] signer, byte[] signature) {
        byte[] message = createMessage(purpose, federationKey, body);
        return Ed25519.verify(signature, 0, signer, 0, message, 0, message.length);
    }

    private static byte[] createMessage(Purpose purpose, byte[] federationKey, byte[] body) {
        byte[] message = new byte[1 + KEY_LENGTH + body.length];
        Unpooled.wrappedBuffer(message)
                .clear()
                .writeByte(purpose.ordinal())
                .writeBytes(federationKey)
                .writeBytes(body);
        return message;
    }
}
