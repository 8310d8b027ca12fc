package org.hopproof.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutstandingQuestionsTest {
    @Test
    void overtakenQuestionCountsForTheTimeoutButNotForTheQueueDelay() {
        OutstandingQuestions questions = new OutstandingQuestions();
        int deferredId = questions.add(1, 0);
        int answeredId = questions.add(2, 10);
        int queuedId = questions.add(3, 70);
        assertThat(questions.getQueuedAgeMillis(100)).isEqualTo(100);

        assertThat(questions.remove(answeredId)).isEqualTo(2);
        assertThat(questions.getQueuedAgeMillis(100)).isEqualTo(30);
        assertThat(questions.getOldestAgeMillis(100)).isEqualTo(100);

        questions.remove(deferredId);
        assertThat(questions.getQueuedAgeMillis(100)).isEqualTo(30);

        questions.remove(queuedId);
        assertThat(questions.getQueuedAgeMillis(100)).isZero();
        assertThat(questions.remove(queuedId)).isEqualTo(OutstandingQuestions.ABSENT);
    }
}
