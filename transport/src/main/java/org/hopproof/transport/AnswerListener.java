package org.hopproof.transport;

import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.verdict.Reason;

/** Receives exactly one outcome for each question that a {@link QuestionSender} accepted, on its event loop. */
public interface AnswerListener {
    int PEER_FIELDS_LENGTH = PeerClaims.FIELDS_LENGTH;

    /** The peer fields start at {@code offset} and the unverified opening follows them. {@code bytes} is reused. */
    void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength);

    void onFailure(int tag, Reason reason);

    /** Follows the last outcome of one pass of the event loop. */
    default void onAnswerBatchEnd() {}
}
