package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.leaks.TrackerFixture.VERIFIER;
import static org.hopproof.leaks.TrackerFixture.createLeak;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.verifier.WatchedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a full index, the queue accepts one leak for each that has ended, although it has applied none of those ends. */
class ReplacedLeakTest {
    private final WatchedTable.Listener listener = new ChangeQueue(
                    asn -> {
                        throw new AssertionError("no change is applied");
                    },
                    queuedBytes -> true)
            .createListener(VERIFIER, () -> false, new AtomicLong());

    /** Reports new leaks until one is declined, up to {@code maxCount}. Returns their number. */
    private int reportLeaks(int maxCount) {
        int count = 0;
        while (count < maxCount && listener.acceptsLeak()) {
            listener.onLeakStart(createLeak(2, count++, 20, 3));
        }
        return count;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachEndedLeakAdmitsOneReplacementWithAnyId(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 50; round++) {
            int endedCount = random.nextInt(20);
            random.longs(endedCount).forEach(routeId -> listener.onLeakEnd(1, routeId));

            assertThat(reportLeaks(100)).isEqualTo(endedCount);
        }
    }

    @Test
    void replacementsPastTheMemoryLimitAreBounded() {
        for (int routeId = 0; routeId < 20_000; routeId++) {
            listener.onLeakEnd(1, routeId);
        }

        assertThat(reportLeaks(20_000)).isEqualTo(16_384);
    }
}
