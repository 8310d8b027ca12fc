package org.hopproof.verifier.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DueTimesTest {
    @Test
    void timersExpireWhenDueInWhateverOrderTheyAreSetMovedAndCancelled() {
        Random random = new Random(1);
        DueTimes timers = new DueTimes();
        Map<Integer, Long> expected = new HashMap<>();
        for (long now = -3_000; now < 3_000; now += 1 + random.nextInt(3)) {
            long nowMillis = now;
            timers.removeExpired(now, id -> assertThat(expected.remove(id)).isLessThanOrEqualTo(nowMillis));
            assertThat(timers.getBoundMillis()).isGreaterThan(now);
            if (!expected.isEmpty()) {
                assertThat(timers.getBoundMillis()).isLessThanOrEqualTo(Collections.min(expected.values()));
            }
            for (int count = random.nextInt(8); count > 0; count--) {
                int id = random.nextInt(1_500);
                if (random.nextInt(4) == 0) {
                    timers.cancelTimer(id);
                    expected.remove(id);
                } else {
                    expected.put(id, now + 1 + random.nextInt(185));
                    timers.setTimer(id, expected.get(id));
                }
            }
        }
        timers.removeExpired(4_000, expected::remove);
        assertThat(expected).isEmpty();
        assertThat(timers.getBoundMillis()).isEqualTo(DueTimes.NEVER);
    }
}
