package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuestionTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void rootPrefixChangesNoLinkToken(int tokenCount) {
        Question question = new Question();
        question.rootPrefix = 99;
        Arrays.setAll(question.linkTokens, index -> index < tokenCount ? index + 1 : 0);
        byte[] bytes = new byte[Question.LENGTH];
        question.write(bytes, 0);

        Question decoded = new Question();
        decoded.rootPrefix = 7;
        decoded.read(bytes, 0);
        assertThat(decoded.linkTokens).isEqualTo(question.linkTokens);
        assertThat(decoded.rootPrefix).isEqualTo(tokenCount <= 2 ? 99 : 0);
        assertThat(decoded.requiresToken).isFalse();
        assertThat(IntStream.range(0, 4)
                        .mapToLong(index -> ByteBuffer.wrap(bytes).getLong(29 + 8 * index))
                        .takeWhile(token -> token != 0)
                        .toArray())
                .as("the encoded tokens")
                .isEqualTo(Arrays.copyOf(question.linkTokens, tokenCount));
    }
}
