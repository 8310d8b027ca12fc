package org.hopproof.node.transport;

/**
 * Asks whether {@code prover}'s commitment lists {@code subject} as a provider. Mutable and reused by the decoder:
 * a handler that answers later calls {@link #copy}. Not thread-safe.
 */
public final class Question {
    /** Chosen by the asking connection and repeated in the reply. */
    public int id;

    public int querier;
    public int prover;
    public int subject;
    public int proverEpoch;

    /** The subject's epoch as the querier knows it, or 0. The peer pads depend on both epochs. */
    public int subjectEpoch;

    /** The token from the route's large communities, or 0. */
    public long linkToken;

    /** The token that an earlier answer to this querier about this subject returned, or 0. */
    public long answerToken;

    public Question copy() {
        Question copy = new Question();
        copy.id = id;
        copy.querier = querier;
        copy.prover = prover;
        copy.subject = subject;
        copy.proverEpoch = proverEpoch;
        copy.subjectEpoch = subjectEpoch;
        copy.linkToken = linkToken;
        copy.answerToken = answerToken;
        return copy;
    }
}
