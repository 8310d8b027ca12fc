package org.hopproof.verifier.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
    @Test
    void timersExpireWhenDueInWhateverOrderTheyAreSetMovedAndCancelled() {
        Random random = new Random(1);
        TimerWheel wheel = new TimerWheel();
        Map<Integer, Long> expected = new HashMap<>();
        for (long now = -3_000; now < 3_000; now += 1 + random.nextInt(3)) {
            for (int id = wheel.pollExpired(now); id != TimerWheel.NONE; id = wheel.pollExpired(now)) {
                assertThat(expected.remove(id)).isLessThanOrEqualTo(now);
            }
            if (!expected.isEmpty()) {
                assertThat(wheel.getNextDueMillis())
                        .isEqualTo(Collections.min(expected.values()))
                        .isGreaterThan(now);
            }
            for (int count = random.nextInt(8); count > 0; count--) {
                int id = random.nextInt(1_500);
                if (random.nextInt(4) == 0) {
                    wheel.cancelTimer(id);
                    expected.remove(id);
                } else {
                    expected.put(id, now + 1 + random.nextInt(185));
                    wheel.setTimer(id, expected.get(id), now);
                }
            }
        }
    }
}
