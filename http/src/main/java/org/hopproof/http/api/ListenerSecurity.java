package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.net.InetAddress;
import java.util.List;
import javax.net.ssl.SSLException;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;

/** Decides whether a connection must use TLS, and which key it is shown. Immutable. */
final class ListenerSecurity {
    private static final byte TLS_HANDSHAKE_RECORD = 22;
    private static final int MAX_CLIENT_HELLO_LENGTH = 16 << 10;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    private final boolean isLoopback;
    private final SslContext hostKeyContext;
    private final SslContext defaultContext;

    ListenerSecurity(HttpSettings settings, Identity identity) {
        InetAddress address = settings.listen().resolve().getAddress();
        isLoopback = address != null && address.isLoopbackAddress();
        hostKeyContext = PinnedTls.createServerContext(identity, null);
        defaultContext = settings.certificateFile() == null || settings.keyFile() == null
                ? hostKeyContext
                : loadCertificate(settings.certificateFile(), settings.keyFile());
    }

    private static SslContext loadCertificate(String certificateFile, String keyFile) {
        try {
            return SslContextBuilder.forServer(new File(certificateFile), new File(keyFile))
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new BadInputException(
                    "cannot load certificate_file " + certificateFile + " with key_file " + keyFile + ": "
                            + e.getMessage(),
                    e);
        }
    }

    boolean isTlsOnly() {
        return !isLoopback;
    }

    /** Returns the first handler of a new connection. */
    ChannelHandler createHandler() {
        return isLoopback ? new OptionalTlsHandler() : createTlsHandler();
    }

    private ChannelHandler createTlsHandler() {
        return new SniHandler(
                serverName -> HttpSettings.HOST_KEY_SERVER_NAME.equals(serverName) ? hostKeyContext : defaultContext,
                MAX_CLIENT_HELLO_LENGTH,
                HANDSHAKE_TIMEOUT_MILLIS);
    }

    /** Removes itself, and leaves a TLS handler in its position if the first bytes are a TLS record. */
    private final class OptionalTlsHandler extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
                context.pipeline().replace(this, null, createTlsHandler());
            } else {
                context.pipeline().remove(this);
            }
        }
    }
}
