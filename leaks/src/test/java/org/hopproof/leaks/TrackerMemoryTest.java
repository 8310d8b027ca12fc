package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.leaks.TrackerFixture.HOLD_DOWN_SECONDS;
import static org.hopproof.leaks.TrackerFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.hopproof.net.HeapProbe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tracker retains at most the bytes that it has counted in the host's budget, plus a constant. */
@Timeout(900)
class TrackerMemoryTest {
    private static final long UNCOUNTED_BYTES = 12 << 20;

    @TempDir
    private Path directory;

    @Test
    void historyOfLongPathsOutlastsARestartInASmallHeap() throws Exception {
        HeapProbe.runScenario(LongPaths.class, 96, directory.toString());
    }

    @Test
    void randomStepsAtTheLimitsRetainOnlyWhatIsCounted() throws Exception {
        HeapProbe.runScenario(RandomSteps.class, 256, directory.toString());
    }

    /** Returns the retained heap after a first tracker has loaded the classes. */
    private static long measureBaseline(Path directory, AtomicLong nowSeconds) {
        try (TrackerFixture fixture = new TrackerFixture(directory, nowSeconds, 1L << 40)) {
            fixture.listener.onLeakStart(TrackerFixture.createLeak(1, 0, 50, 3));
            assertThat(fixture.summarizeIncidents()).hasSize(1);
            return HeapProbe.measureRetainedBytes();
        }
    }

    private static void assertCounted(TrackerFixture fixture, long baselineBytes, String step) throws Exception {
        waitUntil(fixture.tracker.changes::getQueuedBytes, bytes -> bytes == 0);
        long countedBytes = fixture.getCountedBytes();
        long retainedBytes = HeapProbe.measureRetainedBytes() - baselineBytes;
        // The tracker's thread may still be ending a session.
        assertThat(retainedBytes)
                .as("the retained bytes after %s", step)
                .isLessThan(Math.max(countedBytes, fixture.getCountedBytes()) + UNCOUNTED_BYTES);
    }

    static final class LongPaths {
        private static final int INCIDENT_COUNT = 8_000;

        private LongPaths() {}

        public static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[0]);
            AtomicLong nowSeconds = new AtomicLong(1_000_000);
            long baselineBytes = measureBaseline(directory, nowSeconds);
            List<String> expected = fillHistory(directory, nowSeconds);

            try (TrackerFixture fixture = new TrackerFixture(directory, nowSeconds, 1L << 40)) {
                assertThat(fixture.summarizeIncidents())
                        .hasSize(INCIDENT_COUNT + 1)
                        .isEqualTo(expected);
                assertCounted(fixture, baselineBytes, "the restart");
            }
        }

        private static List<String> fillHistory(Path directory, AtomicLong nowSeconds) throws Exception {
            try (TrackerFixture fixture = new TrackerFixture(directory, nowSeconds, 1L << 40)) {
                for (int id = 0; id < INCIDENT_COUNT; id++) {
                    fixture.listener.onLeakStart(TrackerFixture.createLeak(1, id, 100 + id, 250));
                }
                fixture.listener.onSessionEnd(1);
                waitUntil(
                        () -> fixture.tracker.getCounts(VERIFIER).unknownIncidentCount(),
                        count -> count > INCIDENT_COUNT);
                return fixture.summarizeIncidents();
            }
        }
    }

    static final class RandomSteps {
        private static final long HEAP_BYTES = 128 << 20;

        private final SplittableRandom random = new SplittableRandom(59);
        private final AtomicLong nowSeconds = new AtomicLong(1_000_000);
        private TrackerFixture fixture;

        /** The ids of the routes that the tracker has accepted in the present session. */
        private int firstId;

        private int endId;

        private RandomSteps() {}

        public static void main(String[] arguments) throws Exception {
            new RandomSteps().runSteps(Path.of(arguments[0]));
        }

        private void runSteps(Path directory) throws Exception {
            long baselineBytes = measureBaseline(directory, nowSeconds);
            fixture = new TrackerFixture(directory, nowSeconds, HEAP_BYTES);
            for (int step = 0; step < 24; step++) {
                int kind = step % 2 == 0 ? 0 : 1 + (step / 2 + random.nextInt(2)) % 5;
                switch (kind) {
                    case 0 -> startLeaks(step % 4 == 0 ? 1 : 4_000, step % 8 == 2 ? 60 : 3 + random.nextInt(4));
                    case 1 -> visitRoutes(id -> fixture.listener.onLeakHold(1, id));
                    case 2 -> visitRoutes(id -> fixture.listener.onLeakLapse(1, id));
                    case 3 -> {
                        visitRoutes(id -> fixture.listener.onLeakEnd(1, id));
                        firstId = endId;
                    }
                    case 4 -> {
                        fixture.listener.onSessionEnd(1);
                        firstId = endId;
                    }
                    default -> {
                        fixture.close();
                        fixture = new TrackerFixture(directory, nowSeconds, HEAP_BYTES);
                        firstId = endId;
                    }
                }
                nowSeconds.addAndGet(random.nextInt(10 * HOLD_DOWN_SECONDS));
                assertCounted(fixture, baselineBytes, "step " + step + " of kind " + kind);
                assertThat(fixture.getCountedBytes()).isLessThan(HEAP_BYTES * 85 / 100);
            }
            fixture.close();
        }

        /** Reports leaks on distinct paths until the tracker accepts no more. */
        private void startLeaks(int leakerCount, int pathLength) {
            int firstLeaker = 100 + random.nextInt(100_000);
            for (; fixture.listener.acceptsLeak(); endId++) {
                fixture.listener.onLeakStart(
                        TrackerFixture.createLeak(1, endId, firstLeaker + endId % leakerCount, pathLength));
            }
        }

        private void visitRoutes(LongConsumer action) {
            LongStream.range(firstId, endId).forEach(action);
        }
    }
}
