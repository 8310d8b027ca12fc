package org.hopproof.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 on BoringSSL, where a peer is trusted by the fingerprint of its key and not by an authority. */
public final class PinnedTls {
    private PinnedTls() {}

    /** Returns a server context. With {@code trustedClients} it demands a client key; with null it asks for none. */
    public static SslContext createServerContext(Identity identity, @Nullable Predicate<Fingerprint> trustedClients) {
        SslContextBuilder builder = SslContextBuilder.forServer(identity.privateKey(), identity.certificate());
        if (trustedClients != null) {
            builder.clientAuth(ClientAuth.REQUIRE).trustManager(new PinTrustManager(trustedClients));
        }
        return buildContext(builder);
    }

    /** Returns a client context that presents {@code identity}, if any, and accepts only {@code trustedServers}. */
    public static SslContext createClientContext(@Nullable Identity identity, Predicate<Fingerprint> trustedServers) {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(null)
                .trustManager(new PinTrustManager(trustedServers));
        if (identity != null) {
            builder.keyManager(identity.privateKey(), identity.certificate());
        }
        return buildContext(builder);
    }

    /** Returns a trust manager for JDK clients, such as {@code java.net.http.HttpClient}. */
    public static X509TrustManager createTrustManager(Predicate<Fingerprint> trusted) {
        return new PinTrustManager(trusted);
    }

    /** Returns the fingerprint of the key that the peer proved in the completed handshake. */
    public static Fingerprint getPeerFingerprint(Channel channel) throws SSLPeerUnverifiedException {
        return Fingerprint.of(channel.pipeline()
                .get(SslHandler.class)
                .engine()
                .getSession()
                .getPeerCertificates()[0]
                .getPublicKey());
    }

    private static SslContext buildContext(SslContextBuilder builder) {
        try {
            // The key store exists only in memory. The default type would run PBKDF2 on its empty password.
            return builder.keyStoreType("JKS")
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record PinTrustManager(Predicate<Fingerprint> trusted) implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            checkServerTrusted(chain, authType);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            Fingerprint fingerprint = Fingerprint.of(chain[0].getPublicKey());
            if (!trusted.test(fingerprint)) {
                throw new CertificateException("the peer's key " + fingerprint + " is not the pinned one");
            }
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
