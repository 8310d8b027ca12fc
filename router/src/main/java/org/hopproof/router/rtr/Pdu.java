package org.hopproof.router.rtr;

import io.netty.buffer.ByteBuf;

/** The header, the types and the error codes of RTR version 2 (draft-ietf-sidrops-8210bis). */
final class Pdu {
    static final int VERSION = 2;
    static final int HEADER_LENGTH = 8;

    static final int SERIAL_NOTIFY = 0;
    static final int SERIAL_QUERY = 1;
    static final int RESET_QUERY = 2;
    static final int CACHE_RESPONSE = 3;
    static final int IPV4_PREFIX = 4;
    static final int IPV6_PREFIX = 6;
    static final int END_OF_DATA = 7;
    static final int CACHE_RESET = 8;
    static final int ROUTER_KEY = 9;
    static final int ERROR_REPORT = 10;
    static final int ASPA = 11;

    static final int CORRUPT_DATA = 0;
    static final int INVALID_REQUEST = 3;
    static final int UNSUPPORTED_VERSION = 4;
    static final int UNSUPPORTED_TYPE = 5;
    static final int UNEXPECTED_VERSION = 8;

    private Pdu() {}

    /** {@code field} is the session id, the error code or the flags, depending on {@code type}. */
    static ByteBuf writeHeader(ByteBuf output, int type, int field, int bodyLength) {
        return output.writeByte(VERSION).writeByte(type).writeShort(field).writeInt(HEADER_LENGTH + bodyLength);
    }
}
