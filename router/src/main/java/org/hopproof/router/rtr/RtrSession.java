package org.hopproof.router.rtr;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.hopproof.router.facts.RouteFilter;
import org.jspecify.annotations.Nullable;

/**
 * The cache's end of one RTR connection. Each connection has a session id and serials of its own, so the only history
 * is what this router was last sent.
 *
 * <p>Input is judged by its header, so at most 12 bytes are buffered. A query is answered only while the socket is
 * writable, and replaces an earlier one that still waits. Runs on the channel's event loop only.
 */
final class RtrSession extends ByteToMessageDecoder {
    private static final int REFRESH_SECONDS = 30;
    private static final int RETRY_SECONDS = 1;

    /** The protocol's minimum: a router keeps the facts of a dead node for this long. */
    private static final int EXPIRE_SECONDS = 600;

    /** Keeps an Error Report within the longest PDU, of 65,535 bytes. */
    private static final int MAX_COPIED_LENGTH = 65_000;

    private enum Response {
        ALL_RECORDS,
        CHANGES,
        CACHE_RESET
    }

    private final Channel channel;
    private final Supplier<RouteFilter> filters;
    private final Consumer<String> warnings;
    private final int sessionId = ThreadLocalRandom.current().nextInt(1 << Short.SIZE);
    private @Nullable RouteFilter sentFilter;
    private RtrRecords sentRecords = RtrRecords.EMPTY;
    private @Nullable Response pendingResponse;
    private int serial;
    private boolean hasVersion;
    private boolean isNotified;
    private boolean hasDeferredChanges;
    private boolean hasFailed;

    RtrSession(Channel channel, Supplier<RouteFilter> filters, Consumer<String> warnings) {
        this.channel = channel;
        this.filters = filters;
        this.warnings = warnings;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        while (!hasFailed && input.readableBytes() >= Pdu.HEADER_LENGTH && readPdu(input)) {
            sendPending();
        }
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
        }
    }

    /** Returns whether it has read a query. */
    private boolean readPdu(ByteBuf input) {
        int start = input.readerIndex();
        int version = input.getUnsignedByte(start);
        int type = input.getUnsignedByte(start + 1);
        int field = input.getUnsignedShort(start + 2);
        long length = input.getUnsignedInt(start + 4);
        int queryLength = Pdu.HEADER_LENGTH + (type == Pdu.SERIAL_QUERY ? Integer.BYTES : 0);
        if (type == Pdu.ERROR_REPORT) {
            hasFailed = true;
            warnings.accept("the router reported error code " + field);
            channel.close();
        } else if (version != Pdu.VERSION) {
            int code = hasVersion ? Pdu.UNEXPECTED_VERSION : Pdu.UNSUPPORTED_VERSION;
            failSession(code, input, "protocol version " + version + " is not 2");
        } else if (type != Pdu.SERIAL_QUERY && type != Pdu.RESET_QUERY) {
            failSession(
                    isCacheType(type) ? Pdu.INVALID_REQUEST : Pdu.UNSUPPORTED_TYPE,
                    input,
                    "PDU type " + type + " is not a query");
        } else if (length != queryLength) {
            failSession(
                    Pdu.CORRUPT_DATA,
                    input,
                    "PDU type " + type + " has length " + length + "; expected " + queryLength);
        } else if (input.readableBytes() < length) {
            return false;
        } else if (type == Pdu.SERIAL_QUERY && sentFilter != null && field != sessionId) {
            failSession(Pdu.CORRUPT_DATA, input, "session id " + field + " is not " + sessionId);
        } else {
            hasVersion = true;
            input.skipBytes(Pdu.HEADER_LENGTH);
            pendingResponse = type == Pdu.RESET_QUERY
                    ? Response.ALL_RECORDS
                    : input.readInt() == serial && sentFilter != null ? Response.CHANGES : Response.CACHE_RESET;
            return true;
        }
        return false;
    }

    private static boolean isCacheType(int type) {
        return switch (type) {
            case Pdu.SERIAL_NOTIFY,
                    Pdu.CACHE_RESPONSE,
                    Pdu.IPV4_PREFIX,
                    Pdu.IPV6_PREFIX,
                    Pdu.END_OF_DATA,
                    Pdu.CACHE_RESET,
                    Pdu.ROUTER_KEY,
                    Pdu.ASPA -> true;
            default -> false;
        };
    }

    private void failSession(int errorCode, ByteBuf input, String cause) {
        hasFailed = true;
        warnings.accept(cause);
        byte[] text = cause.getBytes(UTF_8);
        ByteBuf report = channel.alloc().buffer();
        // The report has as much of the PDU as has arrived, since a wrong header may state any length.
        long statedLength = Math.max(input.getUnsignedInt(input.readerIndex() + 4), Pdu.HEADER_LENGTH);
        int copyLength = (int) Math.min(statedLength, Math.min(input.readableBytes(), MAX_COPIED_LENGTH));
        Pdu.writeHeader(report, Pdu.ERROR_REPORT, errorCode, 2 * Integer.BYTES + copyLength + text.length);
        report.writeInt(copyLength).writeBytes(input, copyLength);
        channel.writeAndFlush(report.writeInt(text.length).writeBytes(text)).addListener(ChannelFutureListener.CLOSE);
    }

    /** Answers the waiting query, or else tells the router of a changed filter, once until it asks. */
    void sendPending() {
        if (hasFailed || !channel.isWritable()) {
            return;
        }
        Response response = pendingResponse;
        pendingResponse = null;
        if (response == Response.CACHE_RESET) {
            channel.writeAndFlush(Pdu.writeHeader(channel.alloc().buffer(), Pdu.CACHE_RESET, 0, 0));
        } else if (response != null) {
            sendRecords(response == Response.CHANGES ? sentRecords : RtrRecords.EMPTY);
        } else if (sentFilter != null
                && !isNotified
                && (hasDeferredChanges || !filters.get().equals(sentFilter))) {
            isNotified = true;
            channel.writeAndFlush(Pdu.writeHeader(channel.alloc().buffer(), Pdu.SERIAL_NOTIFY, sessionId, Integer.BYTES)
                    .writeInt(serial + 1));
        }
    }

    private void sendRecords(RtrRecords previous) {
        RouteFilter filter = filters.get();
        if (isNotified || hasDeferredChanges || !filter.equals(sentFilter)) {
            serial++;
            sentFilter = filter;
            RtrRecords records = RtrRecords.create(filter);
            sentRecords = records.limitChanges(previous);
            hasDeferredChanges = !sentRecords.equals(records);
        }
        isNotified = false;
        ByteBuf output = Pdu.writeHeader(channel.alloc().buffer(), Pdu.CACHE_RESPONSE, sessionId, 0);
        sentRecords.writeChanges(previous, output);
        Pdu.writeHeader(output, Pdu.END_OF_DATA, sessionId, 4 * Integer.BYTES);
        channel.writeAndFlush(output.writeInt(serial)
                .writeInt(REFRESH_SECONDS)
                .writeInt(RETRY_SECONDS)
                .writeInt(EXPIRE_SECONDS));
        if (hasDeferredChanges) {
            sendPending();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        sendPending();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        warnings.accept(String.valueOf(cause.getMessage()));
        context.close();
    }
}
