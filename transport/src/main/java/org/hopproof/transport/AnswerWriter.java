package org.hopproof.transport;

import io.netty.channel.EventLoop;

/** The reply side of one message. Replies are written on its event loop only, at any later time, and leave in batches. */
public interface AnswerWriter {
    EventLoop getEventLoop();

    /**
     * Copies an answer into the outgoing message.
     *
     * @param peerFields {@link AnswerListener#PEER_FIELDS_LENGTH} bytes
     */
    void writeAnswer(int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int length);

    void writeRefusal(int questionId, Refusal refusal);
}
