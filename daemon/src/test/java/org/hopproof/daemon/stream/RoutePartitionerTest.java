package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutePartitionerTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 32})
    void recoversEveryRouteIdFromItsPartitionAndLocalId(int partitionCount) {
        RoutePartitioner partitioner = new RoutePartitioner(partitionCount);
        LongStream.concat(LongStream.range(-5000, 5000), new Random(1).longs(10_000))
                .forEach(routeId -> assertThat(partitioner.toRouteId(
                                partitioner.getPartition(routeId), partitioner.toLocalId(routeId)))
                        .isEqualTo(routeId));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 512, 1 << 16, 1L << 32})
    void spreadsIdsOfAnyStrideEvenly(long stride) {
        RoutePartitioner partitioner = new RoutePartitioner(8);
        int[] counts = new int[8];
        LongStream.range(0, 80_000).forEach(index -> counts[partitioner.getPartition(index * stride)]++);
        assertThat(IntStream.of(counts)).allMatch(count -> count > 9_000 && count < 11_000);
    }

    @Test
    void keepsDenseIdsDense() {
        assertThat(LongStream.range(0, 64 * 700)
                        .map(new RoutePartitioner(7)::toLocalId)
                        .max())
                .hasValue(64 * 100 - 1);
    }
}
