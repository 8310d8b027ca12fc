package org.hopproof.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.encoders.DecoderException;
import org.hopproof.core.BadInputException;

/** A process's TLS key (P-256) with a self-signed certificate. Peers pin its fingerprint, so it never expires. */
public record Identity(PrivateKey privateKey, X509Certificate certificate) {
    private static final String CURVE_NAME = "secp256r1";

    public static Identity generate() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec(CURVE_NAME));
            return certifyKey(generator.generateKeyPair());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a P-256 key", e);
        }
    }

    /** Returns the key that the secret {@code seed} determines, by {@code DeriveKeyPair} of RFC 9180. */
    public static Identity derive(byte[] seed) {
        AsymmetricCipherKeyPair derived = new HPKE(
                        HPKE.mode_base, HPKE.kem_P256_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_EXPORT_ONLY)
                .deriveKeyPair(seed);
        var point = ((ECPublicKeyParameters) derived.getPublic()).getQ().normalize();
        try {
            AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
            parameters.init(new ECGenParameterSpec(CURVE_NAME));
            ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
            KeyFactory factory = KeyFactory.getInstance("EC");
            return certifyKey(new KeyPair(
                    factory.generatePublic(new ECPublicKeySpec(
                            new ECPoint(
                                    point.getAffineXCoord().toBigInteger(),
                                    point.getAffineYCoord().toBigInteger()),
                            curve)),
                    factory.generatePrivate(
                            new ECPrivateKeySpec(((ECPrivateKeyParameters) derived.getPrivate()).getD(), curve))));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot derive a P-256 key", e);
        }
    }

    private static Identity certifyKey(KeyPair pair) throws GeneralSecurityException, OperatorCreationException {
        X500Name name = new X500Name("CN=hopproof");
        X509CertificateHolder holder = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                        name,
                        pair.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
        return new Identity(pair.getPrivate(), new JcaX509CertificateConverter().getCertificate(holder));
    }

    /** Reads a PEM file with a PKCS #8 key followed by its certificate. */
    public static Identity load(Path file) throws IOException {
        return parse(new String(Files.readAllBytes(file), US_ASCII), file.toString());
    }

    /** Like {@link #load}. An error starts with {@code source}. */
    public static Identity parse(String text, String source) {
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            if (parser.readObject() instanceof PrivateKeyInfo key
                    && parser.readObject() instanceof X509CertificateHolder holder) {
                return new Identity(
                        new JcaPEMKeyConverter().getPrivateKey(key),
                        new JcaX509CertificateConverter().getCertificate(holder));
            }
            throw new BadInputException(source + " does not hold a PEM private key followed by a certificate");
        } catch (GeneralSecurityException | IOException | DecoderException e) {
            throw new BadInputException(source + " holds an unreadable key or certificate", e);
        }
    }

    public void save(Path file) throws IOException {
        DurableFiles.writeSecret(file, toPem().getBytes(US_ASCII));
    }

    /** Returns the private key and the certificate. */
    public String toPem() throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(new JcaPKCS8Generator(privateKey, null));
            writer.writeObject(certificate);
        }
        return text.toString();
    }

    public Fingerprint getFingerprint() {
        return Fingerprint.of(certificate.getPublicKey());
    }

    @Override
    public String toString() {
        return "Identity[" + getFingerprint() + "]";
    }
}
