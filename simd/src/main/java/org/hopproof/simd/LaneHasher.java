package org.hopproof.simd;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * SHA-256 (FIPS 180-4) along one path of a ternary Merkle tree in each vector lane. Each lane has a current hash, which
 * starts as that of a leaf and is replaced by its parent's. Unused lanes compute on stale data. Not thread-safe.
 *
 * <p>Loading this class needs {@code --add-modules jdk.incubator.vector}. A vector that is passed to or returned from a
 * method that the JIT compiler does not inline is allocated on the heap, so no method here takes or returns one.
 * Comparing each vector's class lets the compiler assume its exact type. Without that and without uncommon traps, Java 17 keeps
 * a virtual call beside every operation and allocates its operands. See journal/vector-hash.md.
 */
public final class LaneHasher {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

    private static final Class<?> CLASS = SPECIES.vectorType();

    @SuppressWarnings("StaticAssignmentOfThrowable")
    private static final IllegalStateException WRONG_CLASS = new IllegalStateException("a vector is no " + CLASS);

    public static final int LANE_COUNT = SPECIES.length();

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int HASH_WORD_COUNT = 8;
    private static final int BLOCK_WORD_COUNT = 16;
    private static final int ROUND_COUNT = 64;
    private static final int NODE_INPUT_LENGTH = 1 + 3 * 32;
    private static final int[] ROUND_CONSTANTS = computeFractions(ROUND_COUNT, 3);
    private static final int[] INITIAL_HASH = computeFractions(HASH_WORD_COUNT, 2);

    // Word w of lane l is at index w * LANE_COUNT + l.
    private final int[] hashes = new int[HASH_WORD_COUNT * LANE_COUNT];
    private final int[] schedule = new int[ROUND_COUNT * LANE_COUNT];
    private final int[] siblings = new int[2 * HASH_WORD_COUNT * LANE_COUNT];

    /** The tag in the low byte of a word, the three children, and the padding up to the end of the second block. */
    private final int[] nodeWords = new int[(1 + 2 * BLOCK_WORD_COUNT) * LANE_COUNT];

    /** Two words, which are all ones if the lane's current hash is the first, or the last, child of its parent. */
    private final int[] childMasks = new int[2 * LANE_COUNT];

    /** The input of a node's hash is {@code nodeTag} followed by its three children. */
    public LaneHasher(byte nodeTag) {
        fillWord(nodeWords, 0, nodeTag & 0xFF);
        fillWord(nodeWords, 1 + 3 * HASH_WORD_COUNT, 0x80 << 24);
        fillWord(nodeWords, 2 * BLOCK_WORD_COUNT, (NODE_INPUT_LENGTH * Byte.SIZE) << Byte.SIZE);
    }

    /** Returns the first 32 fractional bits of the square or cube roots of the first {@code count} primes, for each lane. */
    private static int[] computeFractions(int count, int degree) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).noneMatch(divisor -> number % divisor == 0))
                .limit(count)
                .map(prime -> (int) (long) Math.scalb(StrictMath.pow(prime, 1.0 / degree), Integer.SIZE))
                .flatMap(word -> IntStream.generate(() -> word).limit(LANE_COUNT))
                .toArray();
    }

    private static void fillWord(int[] words, int wordIndex, int value) {
        Arrays.fill(words, wordIndex * LANE_COUNT, (wordIndex + 1) * LANE_COUNT, value);
    }

    private static void transposeBlock(byte[] bytes, int offset, int[] words, int lane) {
        for (int word = 0; word < BLOCK_WORD_COUNT; word++) {
            words[word * LANE_COUNT + lane] = (int) INT.get(bytes, offset + word * Integer.BYTES);
        }
    }

    /** Sets the input of {@link #hashLeaves} to the 64 bytes of {@code block}, which include the padding. */
    public void setLeaf(int lane, byte[] block) {
        transposeBlock(block, 0, schedule, lane);
    }

    public void hashLeaves() {
        System.arraycopy(INITIAL_HASH, 0, hashes, 0, hashes.length);
        compressBlock();
    }

    /** Sets the input of {@link #hashParents}: the two other children, in order, are the 64 bytes at {@code offset}. */
    public void setSiblings(int lane, int childIndex, byte[] bytes, int offset) {
        childMasks[lane] = (childIndex - 1) >> 31;
        childMasks[LANE_COUNT + lane] = -(childIndex >> 1);
        transposeBlock(bytes, offset, siblings, lane);
    }

    public void hashParents() {
        orderChildren();
        System.arraycopy(INITIAL_HASH, 0, hashes, 0, hashes.length);
        for (int firstWord = 0; firstWord < 2 * BLOCK_WORD_COUNT; firstWord += BLOCK_WORD_COUNT) {
            loadNodeBlock(firstWord);
            compressBlock();
        }
    }

    /** Returns whether the lane's current hash is the 32 bytes of {@code expected}. */
    public boolean hasHash(int lane, byte[] expected) {
        int difference = 0;
        for (int word = 0; word < HASH_WORD_COUNT; word++) {
            difference |= hashes[word * LANE_COUNT + lane] ^ (int) INT.get(expected, word * Integer.BYTES);
        }
        return difference == 0;
    }

    private void orderChildren() {
        int childLength = hashes.length;
        for (int index = 0; index < childLength; index += LANE_COUNT) {
            IntVector own = IntVector.fromArray(SPECIES, hashes, index);
            IntVector lower = IntVector.fromArray(SPECIES, siblings, index);
            IntVector upper = IntVector.fromArray(SPECIES, siblings, index + childLength);
            IntVector isFirst = IntVector.fromArray(SPECIES, childMasks, 0);
            IntVector isLast = IntVector.fromArray(SPECIES, childMasks, LANE_COUNT);
            if (own.getClass() != CLASS
                    || lower.getClass() != CLASS
                    || upper.getClass() != CLASS
                    || isFirst.getClass() != CLASS
                    || isLast.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            IntVector lowerSwap = isFirst.lanewise(AND, own.lanewise(XOR, lower));
            IntVector upperSwap = isLast.lanewise(AND, own.lanewise(XOR, upper));
            lower.lanewise(XOR, lowerSwap).intoArray(nodeWords, LANE_COUNT + index);
            own.lanewise(XOR, lowerSwap)
                    .lanewise(XOR, upperSwap)
                    .intoArray(nodeWords, LANE_COUNT + index + childLength);
            upper.lanewise(XOR, upperSwap).intoArray(nodeWords, LANE_COUNT + index + 2 * childLength);
        }
    }

    /** The tag moves every child by one byte against the words of the block. */
    private void loadNodeBlock(int firstWord) {
        for (int index = 0; index < BLOCK_WORD_COUNT * LANE_COUNT; index += LANE_COUNT) {
            int source = firstWord * LANE_COUNT + index;
            IntVector high = IntVector.fromArray(SPECIES, nodeWords, source);
            IntVector low = IntVector.fromArray(SPECIES, nodeWords, source + LANE_COUNT);
            if (high.getClass() != CLASS || low.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            high.lanewise(LSHL, 24).lanewise(XOR, low.lanewise(LSHR, 8)).intoArray(schedule, index);
        }
    }

    private void compressBlock() {
        runRounds();
        addWorkingVariables();
    }

    /** The variables have the names that FIPS 180-4 gives them, and end up in the first words of the schedule. */
    private void runRounds() {
        int[] state = hashes;
        int[] words = schedule;
        IntVector a = IntVector.fromArray(SPECIES, state, 0);
        IntVector b = IntVector.fromArray(SPECIES, state, LANE_COUNT);
        IntVector c = IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT);
        IntVector d = IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT);
        IntVector e = IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT);
        IntVector f = IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT);
        IntVector g = IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT);
        IntVector h = IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT);
        for (int index = 0; index < ROUND_COUNT * LANE_COUNT; index += LANE_COUNT) {
            IntVector word = IntVector.fromArray(SPECIES, words, index);
            IntVector constant = IntVector.fromArray(SPECIES, ROUND_CONSTANTS, index);
            if (word.getClass() != CLASS
                    || constant.getClass() != CLASS
                    || a.getClass() != CLASS
                    || b.getClass() != CLASS
                    || c.getClass() != CLASS
                    || d.getClass() != CLASS
                    || e.getClass() != CLASS
                    || f.getClass() != CLASS
                    || g.getClass() != CLASS
                    || h.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            // Expanded here, the schedule waits for its own recent stores while the round computes.
            int next = index + BLOCK_WORD_COUNT * LANE_COUNT;
            if (next < words.length) {
                IntVector far = IntVector.fromArray(SPECIES, words, next - 15 * LANE_COUNT);
                IntVector near = IntVector.fromArray(SPECIES, words, next - 2 * LANE_COUNT);

                IntVector middle = IntVector.fromArray(SPECIES, words, next - 7 * LANE_COUNT);
                if (far.getClass() != CLASS || near.getClass() != CLASS || middle.getClass() != CLASS) {
                    throw WRONG_CLASS;
                }
                word.add(middle)
                        .add(far.lanewise(ROR, 7)
                                .lanewise(XOR, far.lanewise(ROR, 18))
                                .lanewise(XOR, far.lanewise(LSHR, 3)))
                        .add(near.lanewise(ROR, 17)
                                .lanewise(XOR, near.lanewise(ROR, 19))
                                .lanewise(XOR, near.lanewise(LSHR, 10)))
                        .intoArray(words, next);
            }
            IntVector t1 = word.add(constant)
                    .add(h)
                    .add(f.lanewise(XOR, g).lanewise(AND, e).lanewise(XOR, g))
                    .add(e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25)));
            IntVector t2 = a.lanewise(ROR, 2)
                    .lanewise(XOR, a.lanewise(ROR, 13))
                    .lanewise(XOR, a.lanewise(ROR, 22))
                    .add(b.lanewise(XOR, c).lanewise(AND, a.lanewise(XOR, b)).lanewise(XOR, b));
            h = g;
            g = f;
            f = e;
            e = d.add(t1);
            d = c;
            c = b;
            b = a;
            a = t1.add(t2);
        }
        if (a.getClass() != CLASS
                || b.getClass() != CLASS
                || c.getClass() != CLASS
                || d.getClass() != CLASS
                || e.getClass() != CLASS
                || f.getClass() != CLASS
                || g.getClass() != CLASS
                || h.getClass() != CLASS) {
            throw WRONG_CLASS;
        }
        a.intoArray(words, 0);
        b.intoArray(words, LANE_COUNT);
        c.intoArray(words, 2 * LANE_COUNT);
        d.intoArray(words, 3 * LANE_COUNT);
        e.intoArray(words, 4 * LANE_COUNT);
        f.intoArray(words, 5 * LANE_COUNT);
        g.intoArray(words, 6 * LANE_COUNT);
        h.intoArray(words, 7 * LANE_COUNT);
    }

    private void addWorkingVariables() {
        for (int index = 0; index < HASH_WORD_COUNT * LANE_COUNT; index += LANE_COUNT) {
            IntVector previous = IntVector.fromArray(SPECIES, hashes, index);
            IntVector variable = IntVector.fromArray(SPECIES, schedule, index);
            if (previous.getClass() != CLASS || variable.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            previous.add(variable).intoArray(hashes, index);
        }
    }
}
