package org.hopproof.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConstantTimeTest {
    @Test
    void lookupsAgreeWithALinearSearch() {
        Random random = new Random(4);
        for (int length = 0; length < 70; length++) {
            int[] sorted = random.ints(length).sorted().toArray();
            IntStream.concat(
                            IntStream.of(0, Integer.MIN_VALUE, Integer.MAX_VALUE),
                            IntStream.of(sorted).flatMap(value -> IntStream.of(value - 1, value, value + 1)))
                    .forEach(value -> {
                        assertThat(ConstantTime.findLowerBound(sorted, value))
                                .isEqualTo(IntStream.of(sorted)
                                        .filter(element -> element < value)
                                        .count());
                        assertThat(ConstantTime.getContainsMask(sorted, value))
                                .isEqualTo(IntStream.of(sorted).anyMatch(element -> element == value) ? -1 : 0);
                    });
        }
    }
}
