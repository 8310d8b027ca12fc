package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;

import org.hopproof.core.proof.Proofs;

/**
 * The plaintext of messages, all big-endian. A question message is a list of ids, each with its {@link Question}; an
 * empty one is a probe. A reply message is a header and a list of replies. All replies are padded to the length of an
 * answer for the whole directory, so a length shows a relay only their number.
 *
 * <p>Either list, except a probe, is followed by a time on the prover's monotonic clock: the current time after replies, and the
 * message's expiry after questions. A question message then ends with its send time on the querier's clock.
 */
final class Messages {
    static final int QUESTION_LENGTH = Integer.BYTES + Question.LENGTH;

    /** The header's first field (16 bits) is the length of each reply. This one is the round trip to the relay, in ms. */
    static final int ACCESS_MILLIS = 2;

    static final int MAX_ACCESS_MILLIS = 255;

    /** 1 while the host is not ready, so that a querier prefers a standby; else 0. */
    static final int IS_WARMING_UP = 3;

    /** The send time of a question message in the first reply to it, and otherwise {@link #NO_TIME}. */
    static final int ECHOED_TIME = 4;

    /** No send time is even. */
    static final int NO_TIME = 0;

    static final int REPLY_HEADER_LENGTH = 8;

    /** Follows the question's id (32 bits): the length of the opening, or a {@link Refusal}'s ordinal (16 bits). */
    static final int OUTCOME = 4;

    /** Every opening is longer, and every refusal's ordinal lower. */
    static final int MIN_OPENING_LENGTH = 16;

    static final int ANSWER_TOKEN = 6;
    static final int PEER_FIELDS = ANSWER_TOKEN + Long.BYTES;
    static final int OPENING = PEER_FIELDS + AnswerListener.PEER_FIELDS_LENGTH;

    static final int TIME_LENGTH = Integer.BYTES;

    private Messages() {}

    /** Returns the new length of {@code content}. */
    static int appendTime(byte[] content, int length, int millis) {
        INT.set(content, length, millis);
        return length + TIME_LENGTH;
    }

    /** Returns whether a list of {@code listLength} bytes, whose entries have {@code entryLength}, ends in a time. */
    static boolean hasTime(int listLength, int entryLength) {
        return listLength % entryLength == TIME_LENGTH;
    }

    static int readTime(byte[] content, int length) {
        return (int) INT.get(content, length - TIME_LENGTH);
    }

    static int getReplyLength(int directorySize) {
        return OPENING + Proofs.getPaddedLength(Math.max(1, directorySize));
    }

    static int readShort(byte[] bytes, int offset) {
        return (bytes[offset] & 0xFF) << 8 | (bytes[offset + 1] & 0xFF);
    }

    static void writeShort(byte[] bytes, int offset, int value) {
        bytes[offset] = (byte) (value >> 8);
        bytes[offset + 1] = (byte) value;
    }
}
