package org.hopproof.gateway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/** The framing and the constants of the stream protocol. docs/reference/protocol.md is the specification. */
public final class Frames {
    public static final int MAGIC = 'H' << 24 | 'P' << 16 | 'R' << 8 | 'S';

    /** The newest version. A server also speaks every earlier one. */
    public static final int VERSION = 3;

    /** From this version on, a client must honor {@link #STALE_MARK}. */
    public static final int STALE_MARK_VERSION = 3;

    public static final int HEARTBEAT_INTERVAL_MILLIS = 200;
    static final int SERVING_FLAG = 1;
    static final int WARM_FLAG = 1;

    /** A type byte followed by the 24-bit length of the body. */
    public static final int HEADER_LENGTH = 4;

    public static final int MAX_REQUEST_BODY_LENGTH = 128 * 1024;
    public static final int MAX_BODY_LENGTH = 0xFF_FFFF;

    public static final int HELLO = 0x01;
    public static final int OPEN = 0x02;
    public static final int VERIFY = 0x03;
    public static final int ANNOUNCE = 0x04;
    public static final int WITHDRAW = 0x05;
    public static final int CLOSE = 0x06;

    public static final int WELCOME = 0x81;
    public static final int OPENED = 0x82;
    public static final int RESULT = 0x83;
    public static final int ROUTE_RESULT = 0x84;
    public static final int VERDICT_CHANGE = 0x85;
    public static final int DENIED = 0x86;
    public static final int HEARTBEAT = 0x87;
    public static final int ERROR = 0x88;
    public static final int STALE_MARK = 0x89;

    private Frames() {}

    /** Reserves a header and returns its index, which {@link #endFrame} takes once the body is written. */
    public static int beginFrame(ByteBuf output) {
        int start = output.writerIndex();
        output.writeInt(0);
        return start;
    }

    public static void endFrame(ByteBuf output, int start, int type) {
        output.setInt(start, type << 24 | (output.writerIndex() - start - HEADER_LENGTH));
    }

    public static void writeHeader(ByteBuf output, int type, int bodyLength) {
        output.writeInt(type << 24 | bodyLength);
    }

    public static int getType(int header) {
        return header >>> 24;
    }

    public static int getBodyLength(int header) {
        return header & MAX_BODY_LENGTH;
    }

    /** Writes a HELLO or a WELCOME frame. */
    public static void writeGreeting(ByteBuf output, int type, int version) {
        writeHeader(output, type, 6);
        output.writeInt(MAGIC).writeShort(version);
    }

    /** Returns the version in the body of a HELLO or a WELCOME frame, which starts at {@code index}. */
    public static int readGreeting(byte[] bytes, int index, int bodyLength) {
        if (bodyLength < 6 || (int) INT.get(bytes, index) != MAGIC) {
            throw new CorruptedFrameException("the HELLO frame does not start with HPRS and a version");
        }
        int version = (int) INT.get(bytes, index + 2) & 0xFFFF;
        if (version == 0) {
            throw new CorruptedFrameException("protocol version 0 is not supported; expected 1 to " + VERSION);
        }
        return version;
    }

    public static void writeOpened(ByteBuf output, int version, int sessionId, boolean isWarm) {
        int start = beginFrame(output);
        output.writeInt(sessionId);
        if (version > 1) {
            output.writeByte(isWarm ? WARM_FLAG : 0);
        }
        endFrame(output, start, OPENED);
    }

    public static void writeHeartbeat(ByteBuf output, int version, boolean isServing, HostLoad load) {
        int start = beginFrame(output);
        if (version > 1) {
            output.writeByte((isServing ? SERVING_FLAG : 0) | load.flags);
        }
        endFrame(output, start, HEARTBEAT);
    }

    public static void writeStaleMark(ByteBuf output, int sessionId, boolean isSet) {
        writeHeader(output, STALE_MARK, Integer.BYTES + 1);
        output.writeInt(sessionId).writeBoolean(isSet);
    }

    /** Writes a frame whose body is a session id followed by UTF-8 text. */
    public static void writeSessionText(ByteBuf output, int type, int sessionId, String text) {
        int start = beginFrame(output);
        output.writeInt(sessionId).writeCharSequence(text, UTF_8);
        endFrame(output, start, type);
    }
}
