package org.hopproof.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** A client of a released version of the stream protocol. It shares no codec with the product. Frames are hexadecimal text. */
final class DocumentedStreamClient implements Closeable {
    private static final int HEARTBEAT = 0x87;
    private static final HexFormat HEX = HexFormat.of();

    private final SSLSocket socket;
    private final DataInputStream input;

    /** Connects as {@code profile} says, checks the host's fingerprint, and sends HELLO and the OPEN of session 0. */
    DocumentedStreamClient(JsonNode profile, int version) throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        URI address = URI.create("tcp://" + profile.path("stream_address").asText());
        socket = (SSLSocket) tls.getSocketFactory().createSocket(address.getHost(), address.getPort());
        socket.setSoTimeout(60_000);
        byte[] publicKey =
                socket.getSession().getPeerCertificates()[0].getPublicKey().getEncoded();
        String fingerprint = HEX.formatHex(MessageDigest.getInstance("SHA-256").digest(publicKey));
        if (!fingerprint.equals(profile.path("host_fingerprint").asText())) {
            socket.close();
            throw new IOException("the host's fingerprint is " + fingerprint);
        }
        input = new DataInputStream(socket.getInputStream());
        sendFrame(0x01, "48505253 %04x".formatted(version));
        sendFrame(
                0x02,
                "00000000" + HEX.toHexDigits(profile.path("asn").asInt())
                        + HEX.formatHex(profile.path("credential").asText().getBytes(UTF_8)));
    }

    void sendFrame(int type, String body) throws IOException {
        byte[] bytes = HEX.parseHex(body.replace(" ", ""));
        socket.getOutputStream()
                .write(ByteBuffer.allocate(4 + bytes.length)
                        .putInt(type << 24 | bytes.length)
                        .put(bytes)
                        .array());
    }

    /** Returns the type and the body of the next frame other than a heartbeat, or an empty string after 60 of those. */
    String readFrame() throws IOException {
        for (int heartbeatCount = 0; heartbeatCount < 60; heartbeatCount++) {
            int header = input.readInt();
            byte[] body = input.readNBytes(header & 0xFF_FFFF);
            if (header >>> 24 != HEARTBEAT) {
                return "%02x".formatted(header >>> 24) + HEX.formatHex(body);
            }
        }
        return "";
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
