package org.hopproof.daemon.warmup;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.crypto.Sha256;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns on the vector check of proofs if this process measures it as faster. That depends on the processor, the JDK and
 * its options, and before the optimizing compiler has run the vector code is a thousand times slower.
 */
final class VectorCalibration {
    private static final Logger LOGGER = LoggerFactory.getLogger(VectorCalibration.class);
    private static final int LEAF_COUNT = 40_000;
    private static final int MIN_ROUND_COUNT = 100;
    private static final int PASSES_PER_ROUND = 10;
    private static final long COMPILER_PAUSE_MILLIS = 20;

    private final OpeningBatch batch = new OpeningBatch();
    private final byte[] root = new byte[Sha256.LENGTH];
    private final byte[] opening = new byte[OpeningVerifier.getOpeningLength(LEAF_COUNT)];
    private final int laneCount = OpeningBatch.getLaneCount();

    private VectorCalibration() {}

    /**
     * Measures on a thread of its own until {@code warmUp} is done, since the vector code may wait that long in the
     * compiler's queue. Each round applies the best times so far.
     */
    static void startCalibration(Future<?> warmUp) {
        if (OpeningBatch.getLaneCount() > 0) {
            new DefaultThreadFactory("vector-calibration", true)
                    .newThread(() -> new VectorCalibration().runRounds(warmUp))
                    .start();
        }
    }

    private void runRounds(Future<?> warmUp) {
        long scalarNanos = Long.MAX_VALUE;
        long vectorNanos = Long.MAX_VALUE;
        boolean isFaster = false;
        for (int round = 0; round < MIN_ROUND_COUNT || !warmUp.isDone(); round++) {
            for (int pass = 0; pass < PASSES_PER_ROUND; pass++) {
                scalarNanos = Math.min(scalarNanos, timePass(OpeningBatch.SCALAR_ONLY));
                vectorNanos = Math.min(vectorNanos, timePass(1));
            }
            // A pass over the vectors takes the same time for any number of openings.
            isFaster = 10 * vectorNanos < 9 * scalarNanos;
            OpeningBatch.setMinVectorCount(
                    isFaster ? (int) (laneCount * vectorNanos / scalarNanos) + 1 : OpeningBatch.SCALAR_ONLY);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(COMPILER_PAUSE_MILLIS));
        }
        LOGGER.info(
                "{} proofs take {} ns one at a time and {} ns in vectors, which are {}",
                laneCount,
                scalarNanos,
                vectorNanos,
                isFaster ? "used" : "not used");
    }

    private long timePass(int minVectorCount) {
        for (int lane = 0; lane < laneCount; lane++) {
            batch.addOpening(1, 1, 2, lane * 2477, LEAF_COUNT, root, opening, 0, opening.length);
        }
        long startNanos = System.nanoTime();
        batch.verifyOpenings(minVectorCount);
        return System.nanoTime() - startNanos;
    }
}
