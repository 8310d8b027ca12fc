package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.MessageHeader;

/** The NOTIFICATION messages that the speaker sends, with their error codes and subcodes (RFC 4271, 4486, 6608 and 9234). */
enum Notification {
    BAD_MARKER(1, 1),
    BAD_MESSAGE_LENGTH(1, 2),
    BAD_MESSAGE_TYPE(1, 3),
    MALFORMED_OPEN(2, 0),
    UNSUPPORTED_VERSION(2, 1),
    BAD_PEER_AS(2, 2),
    BAD_IDENTIFIER(2, 3),
    UNSUPPORTED_PARAMETER(2, 4),
    UNACCEPTABLE_HOLD_TIME(2, 6),
    UNSUPPORTED_CAPABILITY(2, 7),
    ROLE_MISMATCH(2, 11),
    MALFORMED_UPDATE(3, 1),
    HOLD_TIMER_EXPIRED(4, 0),
    UNEXPECTED_IN_OPEN_SENT(5, 1),
    UNEXPECTED_IN_OPEN_CONFIRM(5, 2),
    UNEXPECTED_IN_ESTABLISHED(5, 3),
    TOO_MANY_PREFIXES(6, 1),
    ADMINISTRATIVE_RESET(6, 4),
    OUT_OF_RESOURCES(6, 8);

    private final int code;
    private final int subcode;

    Notification(int code, int subcode) {
        this.code = code;
        this.subcode = subcode;
    }

    ByteBuf encodeMessage(ByteWriter data) {
        ByteWriter message = new ByteWriter();
        int startIndex = MessageHeader.startMessage(message, MessageHeader.NOTIFICATION);
        MessageHeader.finishMessage(message.writeByte(code).writeByte(subcode).writeBytes(data), startIndex);
        return message.copyToBuffer();
    }
}
