package org.hopproof.simd;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The methods of {@link ScalarBlake3} for one independent input in each vector lane. Word {@code w} of lane {@code l} is
 * at index {@code w * LANE_COUNT + l} of every array.
 *
 * <p>Loading this class needs {@code --add-modules jdk.incubator.vector}. A vector that is passed to a method that the
 * JIT compiler does not inline is allocated on the heap, so the mixing function is written out for each column.
 * Comparing each vector's class lets Java 17 assume its exact type without uncommon traps. See
 * journal/commitment-format-2.md.
 */
public final class VectorBlake3 {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

    private static final Class<?> CLASS = SPECIES.vectorType();

    @SuppressWarnings("StaticAssignmentOfThrowable")
    private static final IllegalStateException WRONG_CLASS = new IllegalStateException("a vector is no " + CLASS);

    public static final int LANE_COUNT = SPECIES.length();

    private static final int HASH_LENGTH = 8 * LANE_COUNT;

    /** For each half round, the array indices of its 8 message words. */
    private static final int[] SCHEDULE = createSchedule();

    private VectorBlake3() {}

    /** After {@link #compress} has reflected the state, column {@code i} holds the diagonal {@code -i}. */
    private static int[] createSchedule() {
        int[] words = ScalarBlake3.createSchedule();
        int[] indices = new int[words.length];
        for (int step = 0; step < words.length; step++) {
            boolean isDiagonal = (step & 8) != 0;
            int source = isDiagonal ? (step & ~6) | (-(step & 6) & 6) : step;
            indices[step] = words[source] * LANE_COUNT;
        }
        return indices;
    }

    /** See {@link ScalarBlake3#readWords}. It is here because a constant stride lets the compiler merge the range checks. */
    public static void readWords(byte[] bytes, int offset, int length, int[] words, int lane) {
        // Unrolled, so that the accesses of a hash share their range checks.
        for (int start = offset, index = lane; start < offset + length; start += 32, index += HASH_LENGTH) {
            long last = (long) ScalarBlake3.LONG.get(bytes, start + 24);
            long first = (long) ScalarBlake3.LONG.get(bytes, start);
            long second = (long) ScalarBlake3.LONG.get(bytes, start + 8);
            long third = (long) ScalarBlake3.LONG.get(bytes, start + 16);
            ScalarBlake3.writeWords(first, second, third, last, words, index, LANE_COUNT);
        }
    }

    /** See {@link ScalarBlake3#orderChildren}. */
    public static void orderChildren(
            int[] hashes,
            int[] siblings,
            int siblingOffset,
            int[] pads,
            int padOffset,
            int[] state,
            int positionIndex,
            int[] message) {
        IntVector position = IntVector.fromArray(SPECIES, state, positionIndex);
        if (position.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        IntVector parent = position.lanewise(LSHR, 1);
        IntVector signs = position.lanewise(LSHL, Integer.SIZE - 1);
        if (parent.getClass() != CLASS || signs.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        IntVector mask = signs.lanewise(ASHR, Integer.SIZE - 1);
        parent.intoArray(state, positionIndex);
        for (int index = 0; index < HASH_LENGTH; index += LANE_COUNT) {
            IntVector hash = IntVector.fromArray(SPECIES, hashes, index);
            IntVector encrypted = IntVector.fromArray(SPECIES, siblings, siblingOffset + index);
            IntVector pad = IntVector.fromArray(SPECIES, pads, padOffset + index);
            if (hash.getClass() != CLASS
                    || encrypted.getClass() != CLASS
                    || pad.getClass() != CLASS
                    || mask.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            IntVector sibling = encrypted.lanewise(XOR, pad);
            if (sibling.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            IntVector difference = hash.lanewise(XOR, sibling).lanewise(AND, mask);
            hash.lanewise(XOR, difference).intoArray(message, index);
            sibling.lanewise(XOR, difference).intoArray(message, HASH_LENGTH + index);
        }
    }

    /**
     * See {@link ScalarBlake3#compress}.
     *
     * <p>Each iteration is half a round: it mixes the four columns of the rows a to d, and reflects the state. That turns
     * the diagonals into columns and back, so both halves share one loop body, which halves the time to compile it.
     */
    public static void compress(int[] state, int[] message, int[] output) {
        IntVector a0 = IntVector.fromArray(SPECIES, state, 0 * LANE_COUNT);
        IntVector a1 = IntVector.fromArray(SPECIES, state, 1 * LANE_COUNT);
        IntVector a2 = IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT);
        IntVector a3 = IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT);
        IntVector b0 = IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT);
        IntVector b1 = IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT);
        IntVector b2 = IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT);
        IntVector b3 = IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT);
        IntVector c0 = IntVector.fromArray(SPECIES, state, 8 * LANE_COUNT);
        IntVector c1 = IntVector.fromArray(SPECIES, state, 9 * LANE_COUNT);
        IntVector c2 = IntVector.fromArray(SPECIES, state, 10 * LANE_COUNT);
        IntVector c3 = IntVector.fromArray(SPECIES, state, 11 * LANE_COUNT);
        IntVector d0 = IntVector.fromArray(SPECIES, state, 12 * LANE_COUNT);
        IntVector d1 = IntVector.fromArray(SPECIES, state, 13 * LANE_COUNT);
        IntVector d2 = IntVector.fromArray(SPECIES, state, 14 * LANE_COUNT);
        IntVector d3 = IntVector.fromArray(SPECIES, state, 15 * LANE_COUNT);
        for (int step = 0; step < SCHEDULE.length; step += 8) {
            IntVector x0 = IntVector.fromArray(SPECIES, message, SCHEDULE[step]);
            IntVector y0 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 1]);
            IntVector x1 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 2]);
            IntVector y1 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 3]);
            IntVector x2 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 4]);
            IntVector y2 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 5]);
            IntVector x3 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 6]);
            IntVector y3 = IntVector.fromArray(SPECIES, message, SCHEDULE[step + 7]);
            if (a0.getClass() != CLASS
                    || a1.getClass() != CLASS
                    || a2.getClass() != CLASS
                    || a3.getClass() != CLASS
                    || b0.getClass() != CLASS
                    || b1.getClass() != CLASS
                    || b2.getClass() != CLASS
                    || b3.getClass() != CLASS
                    || c0.getClass() != CLASS
                    || c1.getClass() != CLASS
                    || c2.getClass() != CLASS
                    || c3.getClass() != CLASS
                    || d0.getClass() != CLASS
                    || d1.getClass() != CLASS
                    || d2.getClass() != CLASS
                    || d3.getClass() != CLASS
                    || x0.getClass() != CLASS
                    || y0.getClass() != CLASS
                    || x1.getClass() != CLASS
                    || y1.getClass() != CLASS
                    || x2.getClass() != CLASS
                    || y2.getClass() != CLASS
                    || x3.getClass() != CLASS
                    || y3.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            a0 = a0.add(x0).add(b0);
            d0 = d0.lanewise(XOR, a0).lanewise(ROR, 16);
            a1 = a1.add(x1).add(b1);
            d1 = d1.lanewise(XOR, a1).lanewise(ROR, 16);
            a2 = a2.add(x2).add(b2);
            d2 = d2.lanewise(XOR, a2).lanewise(ROR, 16);
            a3 = a3.add(x3).add(b3);
            d3 = d3.lanewise(XOR, a3).lanewise(ROR, 16);
            if (d0.getClass() != CLASS || d1.getClass() != CLASS || d2.getClass() != CLASS || d3.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            c0 = c0.add(d0);
            b0 = b0.lanewise(XOR, c0).lanewise(ROR, 12);
            c1 = c1.add(d1);
            b1 = b1.lanewise(XOR, c1).lanewise(ROR, 12);
            c2 = c2.add(d2);
            b2 = b2.lanewise(XOR, c2).lanewise(ROR, 12);
            c3 = c3.add(d3);
            b3 = b3.lanewise(XOR, c3).lanewise(ROR, 12);
            if (b0.getClass() != CLASS || b1.getClass() != CLASS || b2.getClass() != CLASS || b3.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            a0 = a0.add(y0).add(b0);
            d0 = d0.lanewise(XOR, a0).lanewise(ROR, 8);
            a1 = a1.add(y1).add(b1);
            d1 = d1.lanewise(XOR, a1).lanewise(ROR, 8);
            a2 = a2.add(y2).add(b2);
            d2 = d2.lanewise(XOR, a2).lanewise(ROR, 8);
            a3 = a3.add(y3).add(b3);
            d3 = d3.lanewise(XOR, a3).lanewise(ROR, 8);
            if (d0.getClass() != CLASS || d1.getClass() != CLASS || d2.getClass() != CLASS || d3.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            c0 = c0.add(d0);
            b0 = b0.lanewise(XOR, c0).lanewise(ROR, 7);
            c1 = c1.add(d1);
            b1 = b1.lanewise(XOR, c1).lanewise(ROR, 7);
            c2 = c2.add(d2);
            b2 = b2.lanewise(XOR, c2).lanewise(ROR, 7);
            c3 = c3.add(d3);
            b3 = b3.lanewise(XOR, c3).lanewise(ROR, 7);
            if (b0.getClass() != CLASS || b1.getClass() != CLASS || b2.getClass() != CLASS || b3.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            // Column i of row r and column r - i change places.
            IntVector swapped = a1;
            a1 = a3;
            a3 = swapped;
            swapped = b0;
            b0 = b1;
            b1 = swapped;
            swapped = b2;
            b2 = b3;
            b3 = swapped;
            swapped = c0;
            c0 = c2;
            c2 = swapped;
            swapped = d0;
            d0 = d3;
            d3 = swapped;
            swapped = d1;
            d1 = d2;
            d2 = swapped;
        }
        if (a0.getClass() != CLASS
                || a1.getClass() != CLASS
                || a2.getClass() != CLASS
                || a3.getClass() != CLASS
                || b0.getClass() != CLASS
                || b1.getClass() != CLASS
                || b2.getClass() != CLASS
                || b3.getClass() != CLASS
                || c0.getClass() != CLASS
                || c1.getClass() != CLASS
                || c2.getClass() != CLASS
                || c3.getClass() != CLASS
                || d0.getClass() != CLASS
                || d1.getClass() != CLASS
                || d2.getClass() != CLASS
                || d3.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        a0 = a0.lanewise(XOR, c0);
        a1 = a1.lanewise(XOR, c1);
        a2 = a2.lanewise(XOR, c2);
        a3 = a3.lanewise(XOR, c3);
        b0 = b0.lanewise(XOR, d0);
        b1 = b1.lanewise(XOR, d1);
        b2 = b2.lanewise(XOR, d2);
        b3 = b3.lanewise(XOR, d3);
        if (a0.getClass() != CLASS
                || a1.getClass() != CLASS
                || a2.getClass() != CLASS
                || a3.getClass() != CLASS
                || b0.getClass() != CLASS
                || b1.getClass() != CLASS
                || b2.getClass() != CLASS
                || b3.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        a0.intoArray(output, 0 * LANE_COUNT);
        a1.intoArray(output, 1 * LANE_COUNT);
        a2.intoArray(output, 2 * LANE_COUNT);
        a3.intoArray(output, 3 * LANE_COUNT);
        b0.intoArray(output, 4 * LANE_COUNT);
        b1.intoArray(output, 5 * LANE_COUNT);
        b2.intoArray(output, 6 * LANE_COUNT);
        b3.intoArray(output, 7 * LANE_COUNT);
        // After a store the compiler loads the state again. Otherwise it would keep 8 registers for it, and spill
        // others.
        c0 = c0.lanewise(XOR, IntVector.fromArray(SPECIES, state, 0 * LANE_COUNT));
        c1 = c1.lanewise(XOR, IntVector.fromArray(SPECIES, state, 1 * LANE_COUNT));
        c2 = c2.lanewise(XOR, IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT));
        c3 = c3.lanewise(XOR, IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT));
        d0 = d0.lanewise(XOR, IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT));
        d1 = d1.lanewise(XOR, IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT));
        d2 = d2.lanewise(XOR, IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT));
        d3 = d3.lanewise(XOR, IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT));
        if (c0.getClass() != CLASS
                || c1.getClass() != CLASS
                || c2.getClass() != CLASS
                || c3.getClass() != CLASS
                || d0.getClass() != CLASS
                || d1.getClass() != CLASS
                || d2.getClass() != CLASS
                || d3.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        c0.intoArray(output, 8 * LANE_COUNT);
        c1.intoArray(output, 9 * LANE_COUNT);
        c2.intoArray(output, 10 * LANE_COUNT);
        c3.intoArray(output, 11 * LANE_COUNT);
        d0.intoArray(output, 12 * LANE_COUNT);
        d1.intoArray(output, 13 * LANE_COUNT);
        d2.intoArray(output, 14 * LANE_COUNT);
        d3.intoArray(output, 15 * LANE_COUNT);
    }
}
