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

    /** Libraries start threads at any time, so creating one must leave the parent's state unchanged. */
    private static final ThreadLocal<Long> STATE = new InheritableThreadLocal<>() {
        @Override
        protected Long childValue(Long parent) {
            return ~parent;
        }
    };

    /** Has the name of the method that it replaces. */
    public static SeededRandom current() {
        return INSTANCE;
    }

    static void seedCurrentThread(long seed) {
        STATE.set(seed);
    }

    /** Lets the class loader be collected while the thread lives on. */
    static void clearCurrentThread() {
        STATE.remove();
    }

    @Override
    protected int next(int bitCount) {
        long state = Objects.requireNonNull(STATE.get(), "the simulation did not create this thread");
        STATE.set(new SplittableRandom(state).nextLong());
        return (int) (STATE.get() >>> (Long.SIZE - bitCount));
    }
}
