package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
    @Test
    void acceptsEachCounterAtMostOnceAndEveryNewOneInTheWindow() {
        SplittableRandom random = new SplittableRandom(1);
        ReplayWindow window = new ReplayWindow();
        Set<Long> accepted = new HashSet<>();
        long highest = 0;
        for (int step = 0; step < 200_000; step++) {
            long counter = Math.max(
                    0, highest + (random.nextInt(500) == 0 ? random.nextInt(5_000) : random.nextInt(-1_500, 40)));
            boolean isNew = !accepted.contains(counter);
            if (window.acceptCounter(counter)) {
                assertThat(isNew).isTrue();
                accepted.add(counter);
                highest = Math.max(highest, counter);
            } else if (isNew) {
                assertThat(highest - counter).isGreaterThanOrEqualTo(ReplayWindow.SIZE);
            }
        }
    }
}
