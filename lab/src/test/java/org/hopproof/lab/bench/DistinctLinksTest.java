package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DistinctLinksTest {
    @Test
    void estimatesTheUnionOfOverlappingWorkers() {
        DistinctLinks merged = IntStream.range(0, 20)
                .mapToObj(worker -> DistinctLinks.of(
                        LongOpenHashSet.toSet(LongStream.range(10_000L * worker, 10_000L * worker + 60_000))))
                .reduce(DistinctLinks::merge)
                .orElseThrow();
        assertThat(merged.count()).isCloseTo(250_000, withinPercentage(5));
    }
}
