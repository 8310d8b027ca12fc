package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;

/** A stream server for networks 1 to 6 on three event loops. The credential of network N is {@code secret-N}. */
final class StreamFixture implements AutoCloseable {
    static final int NETWORK_COUNT = 6;
    static final Identity IDENTITY = Identity.generate();

    /** The server's clock, which stands still unless a verifier has a {@link ScriptedVerifier#requestNanos}. */
    final AtomicLong clockNanos = new AtomicLong();

    final Transport transport = new Transport("test-server", 3, Transport.Interceptor.NONE);
    final List<ScriptedVerifier> verifiers = IntStream.rangeClosed(1, NETWORK_COUNT)
            .mapToObj(asn -> new ScriptedVerifier(asn, rotateEventLoops(asn), clockNanos))
            .toList();
    final StreamServer server;

    StreamFixture(StreamLimits limits) throws IOException {
        this(limits, null);
    }

    /** With a {@code connectionTransport}, the connections do not run on the verifiers' event loops. */
    StreamFixture(StreamLimits limits, Transport connectionTransport) throws IOException {
        server = new StreamServer(
                connectionTransport == null ? transport : connectionTransport,
                new Address("127.0.0.1", 0),
                IDENTITY,
                (asn, credential) -> asn >= 1 && asn <= NETWORK_COUNT && credential.equals("secret-" + asn)
                        ? verifiers.get(asn - 1)
                        : null,
                limits,
                clockNanos::get);
    }

    private List<EventLoop> rotateEventLoops(int distance) {
        List<EventLoop> loops = new ArrayList<>(transport.getEventLoops());
        Collections.rotate(loops, distance);
        return loops;
    }

    /** A client that is written from docs/reference/protocol.md on the JDK's TLS, and shares no code with the server. */
    final class RawClient implements AutoCloseable {
        record Frame(int type, ByteBuf body) {}

        private final Socket plainSocket;
        private final Socket socket;

        RawClient() throws IOException, GeneralSecurityException {
            SSLContext tls = SSLContext.getInstance("TLSv1.3");
            tls.init(null, new TrustManager[] {PinnedTls.createTrustManager(IDENTITY.getFingerprint()::equals)}, null);
            Address address = server.getAddress();
            plainSocket = new Socket(address.host(), address.port());
            socket = tls.getSocketFactory().createSocket(plainSocket, address.host(), address.port(), true);
            socket.setSoTimeout(60_000);
        }

        void sendHex(String hex) throws IOException {
            sendBytes(ByteBufUtil.decodeHexDump(hex.replace(" ", "")));
        }

        void sendBytes(byte[] bytes) throws IOException {
            socket.getOutputStream().write(bytes);
        }

        void greetServer() throws IOException {
            sendHex("01000006 48505253 0001");
            assertThat(readFrame().type()).isEqualTo(0x81);
        }

        /** Opens session 7 as network 1. */
        void openSession() throws IOException {
            greetServer();
            sendHex("02000010 00000007 00000001 7365637265742d31");
            assertThat(readFrame().type()).isEqualTo(0x82);
        }

        /** Skips heartbeats. */
        Frame readFrame() throws IOException {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            int header = input.readInt();
            byte[] body = input.readNBytes(header & 0xFF_FFFF);
            return header >>> 24 == 0x87 ? readFrame() : new Frame(header >>> 24, Unpooled.wrappedBuffer(body));
        }

        @Override
        public void close() throws IOException {
            // Closing the TLS socket would wait for a blocked write.
            plainSocket.close();
        }
    }

    @Override
    public void close() {
        server.close();
        transport.close();
    }
}
