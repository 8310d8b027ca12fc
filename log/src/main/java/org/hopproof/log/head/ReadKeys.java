package org.hopproof.log.head;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.security.interfaces.ECPrivateKey;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.util.BigIntegers;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;

/**
 * The key of one host's head reads at one replica. The replica derives it by HKDF from its own TLS key and the host's
 * fingerprint, so it stores nothing for a host, and its restart repeats no key agreement. It sends the key by HPKE (RFC 9180)
 * in the authenticated mode, between the two TLS keys. Anyone may ask for a host's key, since only that host can open it.
 * Thread-safe.
 */
public final class ReadKeys {
    private static final byte[] LABEL = "hopproof head reads 1".getBytes(US_ASCII);
    private static final int KEY_LENGTH = 16;
    private static final int SCALAR_LENGTH = 32;

    private final byte[] publicKeyInfo;
    private final AsymmetricCipherKeyPair keyPair;
    private final byte[] pseudorandomKey;

    public ReadKeys(Identity identity) {
        publicKeyInfo = identity.certificate().getPublicKey().getEncoded();
        byte[] scalar = BigIntegers.asUnsignedByteArray(SCALAR_LENGTH, ((ECPrivateKey) identity.privateKey()).getS());
        keyPair = createSuite().deserializePrivateKey(scalar, extractPoint(publicKeyInfo));
        pseudorandomKey = new HKDFBytesGenerator(new SHA256Digest()).extractPRK(LABEL, scalar);
    }

    /** An instance keeps state between calls, so each operation has its own. */
    private static HPKE createSuite() {
        return new HPKE(HPKE.mode_auth, HPKE.kem_P256_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    }

    private static byte[] extractPoint(byte[] publicKeyInfo) {
        return SubjectPublicKeyInfo.getInstance(publicKeyInfo)
                .getPublicKeyData()
                .getBytes();
    }

    ByteString getPublicKeyInfo() {
        return Messages.wrapBytes(publicKeyInfo);
    }

    /** For a replica. */
    SecretKey deriveKey(byte[] hostFingerprint) {
        HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(HKDFParameters.skipExtractParameters(pseudorandomKey, hostFingerprint));
        byte[] key = new byte[KEY_LENGTH];
        generator.generateBytes(key, 0, KEY_LENGTH);
        return new SecretKeySpec(key, "AES");
    }

    /** For a replica. Returns an encoded {@code SealedKey}. */
    public byte[] sealKey(byte[] hostPublicKeyInfo) {
        try {
            HPKE suite = createSuite();
            HPKEContextWithEncapsulation context =
                    suite.setupAuthS(suite.deserializePublicKey(extractPoint(hostPublicKeyInfo)), LABEL, keyPair);
            byte[] hostFingerprint = Sha256.hash(hostPublicKeyInfo);
            return HeadProto.SealedKey.newBuilder()
                    .setReplicaPublicKey(getPublicKeyInfo())
                    .setEncapsulation(Messages.wrapBytes(context.getEncapsulation()))
                    .setCiphertext(Messages.wrapBytes(context.seal(
                            hostFingerprint, deriveKey(hostFingerprint).getEncoded())))
                    .build()
                    .toByteArray();
        } catch (InvalidCipherTextException | RuntimeException e) {
            throw new BadInputException("the host's public key is no point of P-256", e);
        }
    }

    /** For a host. Raises {@link BadInputException} unless {@code replica} sealed the key for this host. */
    SecretKey openKey(Fingerprint replica, byte[] sealedKey) {
        HeadProto.SealedKey message = Messages.parseMessage(HeadProto.SealedKey.parser(), sealedKey);
        byte[] senderKeyInfo = message.getReplicaPublicKey().toByteArray();
        if (!Fingerprint.fromBytes(Sha256.hash(senderKeyInfo)).equals(replica)) {
            throw new BadInputException("the read key is not from replica " + replica);
        }
        try {
            HPKE suite = createSuite();
            return new SecretKeySpec(
                    suite.setupAuthR(
                                    message.getEncapsulation().toByteArray(),
                                    keyPair,
                                    LABEL,
                                    suite.deserializePublicKey(extractPoint(senderKeyInfo)))
                            .open(
                                    Sha256.hash(publicKeyInfo),
                                    message.getCiphertext().toByteArray()),
                    "AES");
        } catch (InvalidCipherTextException | RuntimeException e) {
            throw new BadInputException("the read key from replica " + replica + " does not open", e);
        }
    }
}
