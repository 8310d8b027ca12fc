package org.hopproof.node.transport;

/** Answers questions whose querier is already authenticated. Called on every event loop at once; must not block. */
@FunctionalInterface
public interface QuestionHandler {
    /** Sends exactly one reply through {@code writer}, during the call or later on the writer's event loop. */
    void handleQuestion(Question question, AnswerWriter writer);

    /**
     * Loads what the next {@code count} questions will read, so that their cache misses overlap. The caller must store
     * the result somewhere, or the compiler drops the loads.
     */
    default long prefetchQuestions(int[] provers, int count) {
        return 0;
    }
}
