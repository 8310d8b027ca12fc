package org.hopproof.core.crypto;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.simd.VectorBlake3;

/**
 * Whether this process computes BLAKE3 in vector lanes. Until the optimizing compiler has compiled the vector code, it
 * allocates every vector and is hundreds of times slower, so callers take the scalar path until {@link #warmUp} has seen
 * a compression that allocates nothing. That test needs no timing, so a busy machine can only delay it. Thread-safe.
 */
public final class VectorSupport {
    /** Narrower vectors have not been measured. */
    private static final int MIN_LANE_COUNT = 8;

    private static final int LANE_COUNT =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                            && VectorBlake3.LANE_COUNT >= MIN_LANE_COUNT
                    ? VectorBlake3.LANE_COUNT
                    : 1;

    private static final int PASSES_PER_ROUND = 20;

    /** These rounds reach the compiler's thresholds. Later ones only keep the methods in its queue, and pause. */
    private static final int BUSY_ROUND_COUNT = 400;

    private static final int MAX_ROUND_COUNT = 6_000;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final AtomicBoolean IS_WARM_UP_STARTED = new AtomicBoolean();

    private static volatile boolean isCompiled;

    private VectorSupport() {}

    /** Returns the number of lanes, which is 1 without the Vector API or on a processor with narrow vectors. */
    public static int getLaneCount() {
        return LANE_COUNT;
    }

    public static boolean isCompiled() {
        return isCompiled;
    }

    /** Starts {@link #warmUp} on a thread of its own, unless an earlier call has. */
    public static void startWarmUp() {
        if (LANE_COUNT > 1 && !IS_WARM_UP_STARTED.getAndSet(true)) {
            Thread thread = new Thread(VectorSupport::warmUp, "vector-warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    /**
     * Runs the vector code until it is compiled, and returns whether it is. This takes about a second.
     * In a JVM that never compiles the code, it gives up after a minute or on an interrupt.
     */
    public static boolean warmUp() {
        if (LANE_COUNT == 1) {
            return false;
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Blake3Lanes lanes = Blake3Lanes.createKeyedHash(LANE_COUNT, Blake3Lanes.BLOCK_LENGTH);
        int[] siblings = new int[Blake3Lanes.HASH_WORD_COUNT * LANE_COUNT];
        for (int round = 0;
                round < MAX_ROUND_COUNT
                        && !isCompiled
                        && !Thread.currentThread().isInterrupted();
                round++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int pass = 0; pass < PASSES_PER_ROUND; pass++) {
                lanes.compressParents(0, siblings, 0, null);
            }
            if (startBytes >= 0 && threads.getCurrentThreadAllocatedBytes() == startBytes) {
                isCompiled = true;
            } else if (round >= BUSY_ROUND_COUNT) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
        return isCompiled;
    }
}
