package org.hopproof.verifier.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.fetch.SubjectLimit.BLOCK_SIZE;
import static org.hopproof.verifier.fetch.SubjectLimit.BYTES_PER_SUBJECT;

import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.fetch.SubjectLimit.Decision;
import org.junit.jupiter.api.Test;

class SubjectLimitTest {
    private static final int SUBJECT = 1;
    private static final int MAX_COUNT = 10 * BLOCK_SIZE;

    private final MemoryLimit memory = new MemoryLimit((long) MAX_COUNT * BYTES_PER_SUBJECT);
    private final SubjectLimit limit = new SubjectLimit(memory);

    @Test
    void allClientsAndNetworksShareOneMemoryLimit() {
        assertThat(fillLimit(limit)).isEqualTo(MAX_COUNT);
        assertThat(fillLimit(new SubjectLimit(memory))).isEqualTo(BLOCK_SIZE);
    }

    @Test
    void memoryIsReleasedByCorroborationAndAtTheEndOfThePeriod() {
        fillLimit(limit);
        limit.settleSubject(0, SUBJECT, true, true);
        assertThat(memory.isExhausted()).isFalse();

        assertThat(limit.reserveSubject(0, SUBJECT, false, SubjectLimit.PERIOD_MILLIS))
                .isEqualTo(Decision.GRANTED);
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void memoryIsReleasedWithTheLastSessionAlsoIfAQuestionEndsLater() {
        fillLimit(limit);
        limit.addHolderCount(-1);
        limit.settleSubject(0, SUBJECT, true, true);

        assertThat(memory.getUsedBytes()).isZero();
    }

    /** Returns the number of granted subjects, each of another prover. */
    private static int fillLimit(SubjectLimit target) {
        target.addHolderCount(1);
        int count = 0;
        for (; target.reserveSubject(count, SUBJECT, false, 0) == Decision.GRANTED; count++) {
            target.settleSubject(count, SUBJECT, false, true);
        }
        return count;
    }
}
