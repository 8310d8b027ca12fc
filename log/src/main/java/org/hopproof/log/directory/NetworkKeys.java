package org.hopproof.log.directory;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/** A network's private keys: Ed25519 for log commands and X25519 for the secret shared with a peer. Thread-safe. */
public final class NetworkKeys {
    /** The length of {@link #toBytes()}. */
    public static final int LENGTH = 2 * SigningKey.KEY_LENGTH;

    private final SigningKey signer;
    private final byte[] agreementSecret;

    private record KeyFile(int version, byte[] networkSecret) {
        KeyFile {
            Binary.requireVersion("key file", version, 1);
            Binary.requireLength("network_secret", networkSecret, LENGTH);
        }
    }

    private NetworkKeys(byte[] signingSecret, byte[] agreementSecret) {
        this.signer = new SigningKey(signingSecret);
        this.agreementSecret = agreementSecret;
    }

    public static NetworkKeys generate() {
        return new NetworkKeys(SigningKey.generateSecret(), SigningKey.generateSecret());
    }

    public static NetworkKeys fromBytes(byte[] secret) {
        Binary.requireLength("a network's secret", secret, LENGTH);
        return new NetworkKeys(
                Arrays.copyOf(secret, SigningKey.KEY_LENGTH),
                Arrays.copyOfRange(secret, SigningKey.KEY_LENGTH, LENGTH));
    }

    /** Returns both private keys. */
    public byte[] toBytes() {
        return Binary.encode(output -> output.writeBytes(signer.getSecret()).writeBytes(agreementSecret));
    }

    public static NetworkKeys load(Path file) throws IOException {
        return fromBytes(Json.readFile(Json.MAPPER, file, KeyFile.class).networkSecret());
    }

    /** Writes the keys with mode 0600. */
    public void save(Path file) throws IOException {
        DurableFiles.writeSecret(file, Json.MAPPER.writeValueAsBytes(new KeyFile(1, toBytes())));
    }

    public SigningKey getSigner() {
        return signer;
    }

    /** Returns the public Ed25519 key. */
    public byte[] getSigningKey() {
        return signer.getPublicKey();
    }

    /** Computes the public X25519 key. */
    public byte[] getAgreementKey() {
        byte[] key = new byte[X25519.POINT_SIZE];
        X25519.generatePublicKey(agreementSecret, 0, key, 0);
        return key;
    }

    /**
     * Returns the raw X25519 secret shared with the owner of {@code agreementKey}. A low-order key gives zeros, which
     * exposes only the pair that its owner belongs to.
     */
    public byte[] computeSharedSecret(byte[] agreementKey) {
        byte[] shared = new byte[X25519.POINT_SIZE];
        X25519.scalarMult(agreementSecret, 0, agreementKey, 0, shared, 0);
        return shared;
    }

    /** Returns the public request that the federation operator admits. */
    public Admission createAdmission(int asn) {
        return new Admission(asn, getSigningKey(), getAgreementKey());
    }

    @Override
    public String toString() {
        return "NetworkKeys[" + HexFormat.of().formatHex(getSigningKey()) + "]";
    }
}
