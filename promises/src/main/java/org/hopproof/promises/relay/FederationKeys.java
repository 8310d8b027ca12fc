package org.hopproof.promises.relay;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.util.io.pem.PemReader;

/** A TLS context for each key in the check's own federation. Each context trusts only those keys. */
final class FederationKeys {
    private static final char[] NO_PASSWORD = {};

    private record Identity(PrivateKey key, Certificate certificate) {}

    private final Map<PublicKey, Path> directoriesByKey = new HashMap<>();
    private final Map<Path, SSLContext> contextsByDirectory = new HashMap<>();

    FederationKeys(Path federationDirectory) throws IOException, GeneralSecurityException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(federationDirectory, 3)) {
            files = paths.filter(path -> path.toString().endsWith(".pem")).toList();
        }
        KeyStore trusted = createKeyStore();
        for (Path file : files) {
            trusted.setCertificateEntry(file.toString(), readIdentity(file).certificate);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        for (Path file : files) {
            Identity identity = readIdentity(file);
            KeyStore own = createKeyStore();
            own.setKeyEntry("own", identity.key, NO_PASSWORD, new Certificate[] {identity.certificate});
            KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
            keys.init(own, NO_PASSWORD);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            directoriesByKey.put(identity.certificate.getPublicKey(), file.resolveSibling(""));
            contextsByDirectory.put(file.resolveSibling(""), context);
        }
    }

    private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static Identity readIdentity(Path file) throws IOException, GeneralSecurityException {
        try (PemReader reader = new PemReader(Files.newBufferedReader(file))) {
            return new Identity(
                    KeyFactory.getInstance("EC")
                            .generatePrivate(new PKCS8EncodedKeySpec(
                                    reader.readPemObject().getContent())),
                    CertificateFactory.getInstance("X.509")
                            .generateCertificate(new ByteArrayInputStream(
                                    reader.readPemObject().getContent())));
        }
    }

    /** Returns the directory of the process that has {@code key}. */
    Path getDirectory(PublicKey key) {
        return Objects.requireNonNull(directoriesByKey.get(key));
    }

    SSLContext getContext(Path processDirectory) {
        return Objects.requireNonNull(contextsByDirectory.get(processDirectory));
    }
}
