package org.hopproof.gateway.bgp;

import io.netty.buffer.ByteBuf;
import org.hopproof.gateway.bgp.message.ByteWriter;
import org.hopproof.gateway.bgp.message.MessageHeader;

/** The NOTIFICATION messages that the speaker sends, with their error codes and subcodes (RFC 4271 and RFC 4486). */
enum Notification {
    BAD_HEADER(1, 0),
    MALFORMED_OPEN(2, 0),
    UNSUPPORTED_VERSION(2, 1),
    BAD_PEER_AS(2, 2),
    BAD_IDENTIFIER(2, 3),
    UNACCEPTABLE_HOLD_TIME(2, 6),
    UNSUPPORTED_CAPABILITY(2, 7),
    MALFORMED_UPDATE(3, 1),
    HOLD_TIMER_EXPIRED(4, 0),
    UNEXPECTED_MESSAGE(5, 0),
    TOO_MANY_PREFIXES(6, 1),
    ADMINISTRATIVE_RESET(6, 4);

    private final int code;
    private final int subcode;

    Notification(int code, int subcode) {
        this.code = code;
        this.subcode = subcode;
    }

    ByteBuf encodeMessage() {
        ByteWriter message = new ByteWriter();
        int startIndex = MessageHeader.startMessage(message, MessageHeader.NOTIFICATION);
        MessageHeader.finishMessage(message.writeByte(code).writeByte(subcode), startIndex);
        return message.copyToBuffer();
    }
}
