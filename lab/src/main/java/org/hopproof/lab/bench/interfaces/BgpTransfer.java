package org.hopproof.lab.bench.interfaces;

import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.Family;
import org.hopproof.gateway.bgp.message.MessageHeader;
import org.hopproof.gateway.bgp.message.UpdateEncoding;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.router.RouteVerdict;
import org.hopproof.gateway.synthetic.TableEncoder;
import org.hopproof.net.Address;

/** Plays a router that sends its table as fast as TCP allows and reads the returned routes. First verdicts count. */
final class BgpTransfer implements Transfer {
    private static final UpdateEncoding ENCODING = new UpdateEncoding(true, Family.ALL_MASK, true);

    private final Address address;
    private final ByteBuf stream;
    private final byte[] verdictSessionStart;
    private final Verdict[] verdicts;

    BgpTransfer(TableEncoder encoder, Address address) {
        this.address = address;
        stream = encoder.encodeBgp(false);
        verdictSessionStart = encoder.encodeSessionStart(0, Family.ALL_MASK).copyBytes();
        verdicts = new Verdict[encoder.routeCount()];
    }

    @Override
    public void sendTable() throws IOException {
        try (Socket socket = new Socket(address.host(), address.port());
                Socket candidateSocket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write(verdictSessionStart);
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            // A failed write needs no report of its own, because the read then fails too.
            CompletableFuture.runAsync(
                    () -> writeStream(candidateSocket), task -> new Thread(task, "bgp-sender").start());
            readReturnedRoutes(new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16)));
        } catch (EOFException e) {
            throw new IOException("the node closed the BGP session before it returned every route", e);
        }
    }

    private void writeStream(Socket socket) {
        try {
            stream.readBytes(socket.getOutputStream(), stream.readableBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readReturnedRoutes(DataInputStream input) throws IOException {
        ByteBuffer message = ByteBuffer.allocate(MessageHeader.MAX_MESSAGE_LENGTH);
        ByteReader reader = new ByteReader();
        ByteReader body = new ByteReader();
        UpdateParser parser = new UpdateParser();
        int remainingCount = verdicts.length;
        while (remainingCount > 0) {
            input.readFully(message.array(), 0, MessageHeader.LENGTH);
            int length = message.getShort(MessageHeader.MARKER_LENGTH);
            input.readFully(message.array(), MessageHeader.LENGTH, length - MessageHeader.LENGTH);
            if (MessageHeader.readMessage(reader.wrap("message", message.array(), length), body)
                    != MessageHeader.UPDATE) {
                continue;
            }
            parser.parseUpdate(body, ENCODING);
            while (parser.nextAnnouncement()) {
                if (verdicts[parser.getPathId()] == null) {
                    verdicts[parser.getPathId()] = readVerdict(parser.getRoute());
                    remainingCount--;
                }
            }
        }
    }

    /** The verdict is the last community. */
    private static Verdict readVerdict(Update route) {
        return switch (route.communities[3 * route.communityCount - 1]) {
            case RouteVerdict.VALID -> Verdict.VALID;
            case RouteVerdict.LEAK -> Verdict.INVALID;
            case RouteVerdict.UNKNOWN -> Verdict.UNKNOWN;
            default -> Verdict.REFUSED;
        };
    }

    @Override
    public VerdictCounts checkVerdicts(byte[] expectedVerdicts) {
        return VerdictCounts.compareVerdicts(verdicts, expectedVerdicts);
    }
}
