package org.hopproof.lab.bench.interfaces;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.net.Address;
import org.hopproof.router.synthetic.TableEncoder;

/** The active end of a BGP session on a blocking socket. It either sends routes or reads them, from one thread. */
final class BgpPeer implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;
    private final UpdateEncoding encoding;
    private final ByteBuffer message = ByteBuffer.allocate(MessageHeader.MAX_MESSAGE_LENGTH);
    private final ByteReader reader = new ByteReader();
    private final ByteReader body = new ByteReader();
    private final UpdateParser parser = new UpdateParser();

    /** Returns once the other end has accepted {@code open}. */
    BgpPeer(Address target, String sourceHost, OpenMessage open) throws IOException {
        this(target, sourceHost, open, source -> new BufferedInputStream(source, 1 << 16));
    }

    /** Reads the socket through the stream that {@code bufferFactory} returns. */
    BgpPeer(Address target, String sourceHost, OpenMessage open, UnaryOperator<InputStream> bufferFactory)
            throws IOException {
        socket = new Socket(InetAddress.getByName(target.host()), target.port(), InetAddress.getByName(sourceHost), 0);
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout((int) Transfer.TIMEOUT.toMillis());
            input = new DataInputStream(bufferFactory.apply(socket.getInputStream()));
            encoding = new UpdateEncoding(true, open.addPathReceiveFamilies, true);
            getOutput().write(TableEncoder.encodeSessionStart(open));
            for (int expectedType : new int[] {MessageHeader.OPEN, MessageHeader.KEEPALIVE}) {
                if (readMessage() != expectedType) {
                    throw new IOException(target + " did not answer with BGP message type " + expectedType);
                }
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    OutputStream getOutput() throws IOException {
        return socket.getOutputStream();
    }

    /** Returns the reused parser with the next UPDATE. Each KEEPALIVE before it is answered. */
    UpdateParser readUpdate() throws IOException {
        for (int type = readMessage(); type != MessageHeader.UPDATE; type = readMessage()) {
            if (type == MessageHeader.KEEPALIVE) {
                getOutput().write(message.array(), 0, MessageHeader.LENGTH);
            }
        }
        parser.parseUpdate(body, encoding);
        return parser;
    }

    private int readMessage() throws IOException {
        input.readFully(message.array(), 0, MessageHeader.LENGTH);
        int length = message.getShort(MessageHeader.MARKER_LENGTH);
        input.readFully(message.array(), MessageHeader.LENGTH, length - MessageHeader.LENGTH);
        int type = MessageHeader.readMessage(reader.wrap("message", message.array(), length), body);
        if (type == MessageHeader.NOTIFICATION) {
            throw new IOException("the BGP session ended with error code " + body.readUnsignedByte() + ", subcode "
                    + body.readUnsignedByte());
        }
        return type;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
