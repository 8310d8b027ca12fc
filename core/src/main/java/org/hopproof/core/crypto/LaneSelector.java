package org.hopproof.core.crypto;

import java.util.function.IntFunction;

/** Holds a scalar and a vector instance of one BLAKE3 function, and selects the faster one. Not thread-safe. */
public final class LaneSelector {
    /** All modes give the same results. */
    public enum Mode {
        /** Vectors once {@link VectorSupport#isCompiled}, for enough inputs. */
        AUTOMATIC,
        /** For tests and benchmarks. */
        SCALAR,
        /** For tests and benchmarks: vectors if the JVM has them, even uncompiled or for one input. */
        VECTOR
    }

    /** One vector compression costs about as much as two scalar ones. */
    private static final int MIN_VECTOR_INPUT_COUNT = 3;

    private final Mode mode;
    private final Blake3Lanes scalar;
    private final Blake3Lanes vector;

    /** {@code factory} takes a lane count. */
    public LaneSelector(Mode mode, IntFunction<Blake3Lanes> factory) {
        this.mode = mode;
        scalar = factory.apply(1);
        vector = factory.apply(VectorSupport.getLaneCount());
    }

    /** {@code laneCount} is 1 or that of the vectors. */
    public Blake3Lanes getLanes(int laneCount) {
        return laneCount == 1 ? scalar : vector;
    }

    /** Returns the instance for {@code inputCount} independent inputs. */
    public Blake3Lanes selectLanes(int inputCount) {
        boolean usesVectors = mode == Mode.AUTOMATIC
                ? inputCount >= MIN_VECTOR_INPUT_COUNT && VectorSupport.isCompiled()
                : mode == Mode.VECTOR;
        return usesVectors ? vector : scalar;
    }
}
