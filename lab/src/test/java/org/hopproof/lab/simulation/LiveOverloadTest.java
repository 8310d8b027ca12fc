package org.hopproof.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.hopproof.net.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Live questions past the relays' bandwidth, in virtual time. See journal/live-overload.md. */
class LiveOverloadTest {
    private static final int SEED = 1;
    private static final int HOST_COUNT = 6;
    private static final int RELAY_DELAY_MILLIS = 3;
    private static final int DURATION_MILLIS = 1_500;

    /** Relays decide one update in a millisecond, all in time, for each so many bytes that each of them can send in it. */
    private static final int BYTES_PER_UPDATE = 1_000;

    @TempDir
    Path directory;

    @Test
    void everyUpdateIsTimelyAtTheCapacity() throws Exception {
        assertThat(countTimelyUpdates(6, 6)).isEqualTo(6 * DURATION_MILLIS);
    }

    @Test
    void timelyRateStaysNearTheCapacityAtThreeTimesTheLoad() throws Exception {
        assertThat(countTimelyUpdates(6, 18)).isGreaterThan(6 * DURATION_MILLIS * 9 / 10);
    }

    /** Each event loop then gets about 700 answers a second. */
    @Test
    @KnownIssue
    void timelyRateStaysNearTheCapacityOfRelaysWithLittleBandwidthForEachHost() throws Exception {
        assertThat(countTimelyUpdates(2, 6)).isGreaterThan(2 * DURATION_MILLIS * 9 / 10);
    }

    /** Both arguments are updates in a millisecond. */
    private int countTimelyUpdates(int capacity, int offeredRate) throws ReflectiveOperationException {
        Map<?, ?> counts = (Map<?, ?>) SimulationClassLoader.invokeMethod(
                directory.resolve("classes"),
                LiveOverloadSimulation.class,
                "countOutcomes",
                SEED,
                HOST_COUNT,
                capacity * BYTES_PER_UPDATE,
                RELAY_DELAY_MILLIS,
                offeredRate,
                DURATION_MILLIS,
                directory);
        return (Integer) counts.get("timely");
    }
}
