package org.hopproof.lab.simulation;

import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Stands in for {@code SecureRandom} and {@code ThreadLocalRandom} under a {@link SimulationClassLoader}. Each thread has
 * its own sequence, derived from that of the thread that created it, so the scheduler changes no value. Thread-safe.
 */
public final class SeededRandom extends Random {
    private static final long serialVersionUID = 1;
    private static final SeededRandom INSTANCE = new SeededRandom();
    private static final ThreadLocal<SplittableRandom> SEQUENCE = new InheritableThreadLocal<>() {
        @Override
        protected SplittableRandom childValue(SplittableRandom parent) {
            return parent.split();
        }
    };

    /** Has the name of the method that it replaces. */
    public static SeededRandom current() {
        return INSTANCE;
    }

    static void seedCurrentThread(long seed) {
        SEQUENCE.set(new SplittableRandom(seed));
    }

    /** Lets the class loader be collected while the thread lives on. */
    static void clearCurrentThread() {
        SEQUENCE.remove();
    }

    @Override
    protected int next(int bitCount) {
        SplittableRandom sequence = Objects.requireNonNull(SEQUENCE.get(), "the simulation did not create this thread");
        return sequence.nextInt() >>> (Integer.SIZE - bitCount);
    }
}
