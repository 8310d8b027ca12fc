package org.hopproof.promises.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Topology;

/** A host's operator profile, and its first router credential. {@code tls} accepts only that host's key. */
record Profile(
        Host host,
        InetSocketAddress streamAddress,
        InetSocketAddress httpAddress,
        String credential,
        String routerCredential,
        SSLContext tls) {

    static List<Profile> readAll(Path directory) throws IOException, GeneralSecurityException {
        List<Profile> profiles = new ArrayList<>();
        for (int machine = 0; Files.isDirectory(directory.resolve("machine-" + machine)); machine++) {
            for (Topology.Network network : Topology.NETWORKS) {
                Path file = directory.resolve("machine-" + machine + "/as" + network.asn() + "/operator.toml");
                if (Files.exists(file)) {
                    profiles.add(readProfile(file, new Host(network.asn(), machine)));
                }
            }
        }
        if (profiles.isEmpty()) {
            throw new IOException(directory + " has no machine-N/asN/operator.toml; run 'federation create'");
        }
        return profiles;
    }

    private static Profile readProfile(Path file, Host host) throws IOException, GeneralSecurityException {
        JsonNode toml = new TomlMapper().readTree(file.toFile());
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(
                null,
                new TrustManager[] {new PinnedKey(toml.path("host_fingerprint").asText())},
                null);
        return new Profile(
                host,
                parseAddress(toml.path("stream_address").asText()),
                parseAddress(toml.path("http_address").asText()),
                toml.path("credential").asText(),
                new TomlMapper()
                        .readTree(file.resolveSibling("router.toml").toFile())
                        .path("credential")
                        .asText(),
                tls);
    }

    private static InetSocketAddress parseAddress(String text) {
        int colon = text.lastIndexOf(':');
        return new InetSocketAddress(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }

    private static final class PinnedKey extends X509ExtendedTrustManager {
        private final String fingerprint;

        PinnedKey(String fingerprint) {
            this.fingerprint = fingerprint;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            byte[] key = chain[0].getPublicKey().getEncoded();
            String actual = HexFormat.of().formatHex(StreamCodec.createSha256().digest(key));
            if (!actual.equals(fingerprint)) {
                throw new CertificateException("the host's fingerprint is " + actual + ", not " + fingerprint);
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            checkServerTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            checkServerTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            throw new CertificateException("this trust manager accepts no client");
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            checkClientTrusted(chain, type);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
