package org.hopproof.lab.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * Compiles the load generator's own code before a run, so that its slow start is not counted as the nodes' latency. The
 * updates go to a {@link FixedResponder}, and nothing goes to a real node.
 */
public final class DriverWarmUp {
    /** Enough for the optimizing compiler, which a load generator on a small machine does not use. */
    public static final int MAX_SAMPLE_SIZE =
            Math.min(30_000, 1_000 * Runtime.getRuntime().availableProcessors());

    private static final int ROUTER_COUNT = 16;
    private static final int ROUND_COUNT = 16;
    private static final Duration ROUND_DURATION = Duration.ofMillis(150);

    /** Many short bursts, so that the code that runs once for each burst is compiled too. */
    private static final Duration SEND_INTERVAL = Duration.ofNanos(100_000);

    /** The first updates of {@code workload}, spread over {@code durationNanos}. */
    private record Round(Workload workload, long durationNanos) implements Workload {
        @Override
        public int getSize() {
            return Math.min(workload.getSize(), MAX_SAMPLE_SIZE);
        }

        @Override
        public long getTimeNanos(int index) {
            return durationNanos * index / getSize();
        }

        @Override
        public int getVerifier(int index) {
            return 1 + index % ROUTER_COUNT;
        }

        @Override
        public void readUpdate(int index, Update update) {
            workload.readUpdate(index, update);
        }

        @Override
        public Operation getOperation(int index) {
            return index % 2 == 0 ? Operation.ANNOUNCE : Operation.VERIFY;
        }
    }

    private DriverWarmUp() {}

    /** Sends the first updates of {@code workload} several times. What the inspectors record must be discarded. */
    public static void runWorkload(
            Workload workload,
            LinkTokenSource linkTokens,
            Supplier<ResultInspector> inspectors,
            Supplier<ChangeInspector> changeInspectors)
            throws IOException {
        try (FixedResponder responder = new FixedResponder(1);
                LoadDriver driver = LoadDriver.connect(
                        IntStream.rangeClosed(1, ROUTER_COUNT)
                                .mapToObj(responder::createProfile)
                                .toList(),
                        1,
                        LoadDriver.DEFAULT_TIMEOUT,
                        SEND_INTERVAL)) {
            driver.setChangeInspectors(changeInspectors);
            for (int round = 0; round < ROUND_COUNT; round++) {
                // A round without pauses fills the buffers, as a high rate does.
                LoadRun run = driver.prepareRun(
                        new Round(workload, round % 2 == 0 ? ROUND_DURATION.toNanos() : 0), linkTokens, inspectors);
                run.start(System.nanoTime());
                run.awaitReport();
            }
        }
    }
}
