package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.StallLog.Interval;
import org.junit.jupiter.api.Test;

class StallsTest {
    private static Interval createInterval(long startMillis, long endMillis) {
        return new Interval(TimeUnit.MILLISECONDS.toNanos(startMillis), TimeUnit.MILLISECONDS.toNanos(endMillis));
    }

    @Test
    void scatteredStallsExplainNoTimeout() {
        Stalls stalls = new Stalls(IntStream.range(0, 20)
                .mapToObj(index -> createInterval(50L * index, 50L * index + 10))
                .toList());
        assertThat(stalls.sumMillis(createInterval(0, 1_000))).isEqualTo(200);
        assertThat(stalls.explainsTimeout(createInterval(0, 1_000), 250, 250)).isFalse();
    }

    @Test
    void stallExplainsOnlyTheTimeoutsDuringItAndJustAfterIt() {
        Stalls stalls = new Stalls(List.of(createInterval(1_000, 1_100)));
        assertThat(IntStream.rangeClosed(0, 2_000)
                        .filter(millis -> stalls.explainsTimeout(createInterval(millis, millis), 80, 160)))
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(1_040, 1_220).boxed().toList());
    }

    @Test
    void concurrentStallsCountOnce() {
        Stalls stalls = new Stalls(List.of(createInterval(10, 35), createInterval(0, 30)));
        assertThat(stalls.sumMillis(createInterval(0, 100))).isEqualTo(35);
    }
}
