package org.hopproof.transport;

/** Answers questions whose querier is already authenticated. Called on every event loop at once; must not block. */
@FunctionalInterface
public interface QuestionHandler {
    /** Sends exactly one reply through {@code writer}, during the call or later on the writer's event loop. */
    void handleQuestion(Question question, AnswerWriter writer);

    /** Handles the first {@code count} of {@code questions}, in any order, so that their cache misses can overlap. */
    default void handleQuestions(Question[] questions, int count, AnswerWriter writer) {
        for (int index = 0; index < count; index++) {
            handleQuestion(questions[index], writer);
        }
    }
}
