package org.hopproof.prover.state;

import com.google.protobuf.ByteString;
import java.security.interfaces.ECPrivateKey;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.util.BigIntegers;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;

/**
 * The keys of one writer: the TLS key by which replicas know it, and the X25519 key that decrypts records. The second
 * derives from the first, so a writer keeps one key file. Thread-safe.
 */
public final class WriterKey {
    private static final int SCALAR_LENGTH = 32;

    private final Fingerprint fingerprint;
    private final AsymmetricCipherKeyPair keyPair;
    private final ByteString encryptionKey;

    public WriterKey(Identity identity) {
        this(
                identity.getFingerprint(),
                BigIntegers.asUnsignedByteArray(SCALAR_LENGTH, ((ECPrivateKey) identity.privateKey()).getS()));
    }

    /** Derives the X25519 key from {@code secret}. */
    public WriterKey(Fingerprint fingerprint, byte[] secret) {
        this.fingerprint = fingerprint;
        keyPair = StateCipher.createSuite().deriveKeyPair(States.deriveSecret("hopproof writer key 1", secret));
        encryptionKey = ByteString.copyFrom(StateCipher.createSuite().serializePublicKey(keyPair.getPublic()));
    }

    /** Returns the TLS key of a {@link Writer.Role#DERIVED_RECOVERY} writer. */
    public static Identity deriveRecoveryIdentity(NetworkKeys keys) {
        return Identity.derive(States.deriveSecret("hopproof recovery key 1", keys.toBytes()));
    }

    public Fingerprint getFingerprint() {
        return fingerprint;
    }

    /** Returns the public part, as a record lists it. */
    public Writer toWriter(Writer.Role role) {
        return Writer.newBuilder()
                .setRole(role)
                .setFingerprint(ByteString.copyFrom(fingerprint.toBytes()))
                .setEncryptionKey(encryptionKey)
                .build();
    }

    /** Returns whether {@code state} is encrypted for this key, and not only for an enrollment key of its host. */
    public boolean isListed(NetworkState state) {
        Writer listed = States.findWriter(state, fingerprint);
        return listed != null && listed.getEncryptionKey().equals(encryptionKey);
    }

    ByteString getEncryptionKey() {
        return encryptionKey;
    }

    AsymmetricCipherKeyPair getKeyPair() {
        return keyPair;
    }
}
