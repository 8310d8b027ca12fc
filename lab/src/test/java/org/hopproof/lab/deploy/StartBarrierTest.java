package org.hopproof.lab.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.Test;

class StartBarrierTest {
    private static final long SEED = 7;
    private static final List<String> MACHINES =
            IntStream.range(0, 20).mapToObj(index -> "m" + index).toList();

    private final AtomicLong wallMillis = new AtomicLong(1_000_000);

    @Test
    void startFollowsTheLastArrivalAndNeverChanges() throws IOException {
        try (PortBlock ports = PortBlock.reserve(1)) {
            Address address = new Address("127.0.0.1", ports.takePort());
            try (StartBarrier barrier = createBarrier(address)) {
                MACHINES.subList(1, 20)
                        .forEach(machine ->
                                assertThat(barrier.recordArrival("0", machine)).isZero());
                assertThat(barrier.recordArrival("0", "unlisted")).isZero();
                long expectedMillis = wallMillis.get() + StartBarrier.LEAD_TIME.toMillis();

                assertThat(StartBarrier.awaitStart(address, SEED, 0, "m0")).isEqualTo(expectedMillis);
                wallMillis.addAndGet(60_000);
                assertThat(StartBarrier.awaitStart(address, SEED, 0, "m1")).isEqualTo(expectedMillis);
            }
        }
    }

    @Test
    void runStartsWithoutOneMachineInTwentyButNotWithoutTwo() throws IOException {
        try (StartBarrier barrier = createBarrier(new Address("127.0.0.1", 0))) {
            MACHINES.subList(2, 20).forEach(machine -> barrier.recordArrival("0", machine));
            wallMillis.addAndGet(StartBarrier.ARRIVAL_TIMEOUT.toMillis());
            assertThat(barrier.recordArrival("0", "m2")).isZero();
            assertThat(barrier.recordArrival("0", "m1")).isZero();

            wallMillis.addAndGet(StartBarrier.ARRIVAL_TIMEOUT.toMillis());
            assertThat(barrier.recordArrival("0", "m2"))
                    .isEqualTo(wallMillis.get() + StartBarrier.LEAD_TIME.toMillis());
        }
    }

    private StartBarrier createBarrier(Address address) throws IOException {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                return wallMillis.get() * 1_000_000;
            }

            @Override
            public long getWallMillis() {
                return wallMillis.get();
            }
        };
        return new StartBarrier(address, SEED, MACHINES, clock, line -> {});
    }
}
