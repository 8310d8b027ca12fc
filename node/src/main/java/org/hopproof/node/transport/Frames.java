package org.hopproof.node.transport;

import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;

/** The frames of the host protocol: a 16-bit body length, a type byte and the body, all big-endian. */
final class Frames {
    static final int VERSION = 2;

    /** Body: the version. The server echoes it, so it also serves as a ping. */
    static final int HELLO = 1;

    static final int QUESTION = 2;

    /** Body: question id, answer token, peer fields, opening. */
    static final int ANSWER = 3;

    /** Body: question id, {@link Refusal} ordinal. */
    static final int REFUSAL = 4;

    static final int HEADER_LENGTH = 3;
    static final int MAX_BODY_LENGTH = 1200;
    static final int HELLO_LENGTH = 4;
    static final int QUESTION_LENGTH = Integer.BYTES + Question.LENGTH;
    static final int REFUSAL_LENGTH = 5;
    static final int PEER_FIELDS_OFFSET = 12;
    static final int OPENING_OFFSET = PEER_FIELDS_OFFSET + AnswerListener.PEER_FIELDS_LENGTH;

    private Frames() {}

    static void writeQuestion(ByteBuf body, int id, Question question) {
        byte[] bytes = new byte[Question.LENGTH];
        question.write(bytes, 0);
        body.writeInt(id).writeBytes(bytes);
    }

    static void readQuestion(byte[] bytes, int offset, Question question) {
        question.id = (int) INT.get(bytes, offset);
        question.read(bytes, offset + Integer.BYTES);
    }

    static void checkHello(byte[] bytes, int offset, int length) {
        checkLength(HELLO, length, HELLO_LENGTH);
        int version = (int) INT.get(bytes, offset);
        if (version != VERSION) {
            throw new IllegalArgumentException("host protocol version " + version + " is not the supported " + VERSION);
        }
    }

    static void checkLength(int type, int length, int expectedLength) {
        if (length != expectedLength) {
            throw new IllegalArgumentException(
                    "frame of type " + type + " has length " + length + ", expected " + expectedLength);
        }
    }
}
