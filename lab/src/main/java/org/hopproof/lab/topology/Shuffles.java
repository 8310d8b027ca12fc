package org.hopproof.lab.topology;

import java.util.SplittableRandom;

/** Seeded sampling without replacement. */
public final class Shuffles {
    private Shuffles() {}

    /** Permutes {@code values} so that its first {@code count} elements are a uniform sample in random order. */
    public static void shufflePrefix(int[] values, int count, SplittableRandom random) {
        for (int index = 0; index < count; index++) {
            int other = random.nextInt(index, values.length);
            int value = values[other];
            values[other] = values[index];
            values[index] = value;
        }
    }
}
