package org.hopproof.lab.topology;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;

/** Draws indices with probability proportional to their weights. Immutable and thread-safe. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;

    /** {@code weights} must be positive for every index below {@code size}. */
    public WeightedSampler(int size, IntToDoubleFunction weights) {
        cumulativeWeights = new double[size];
        double sum = 0;
        for (int index = 0; index < size; index++) {
            sum += weights.applyAsDouble(index);
            cumulativeWeights[index] = sum;
        }
    }

    public int drawIndex(SplittableRandom random) {
        return drawIndex(random, cumulativeWeights.length);
    }

    /** Draws among the indices below {@code bound}. */
    public int drawIndex(SplittableRandom random, int bound) {
        int found = Arrays.binarySearch(cumulativeWeights, 0, bound, random.nextDouble(cumulativeWeights[bound - 1]));
        return found >= 0 ? found : -found - 1;
    }
}
