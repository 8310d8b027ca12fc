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
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int HASH_WORD_COUNT = 8;
    private static final int HASH_BYTE_COUNT = HASH_WORD_COUNT * Integer.BYTES;
    private static final int BLOCK_WORD_COUNT = 16;
    private static final int ROUND_COUNT = 64;
    private static final int CHILD_COUNT = 3;
    private static final int NODE_INPUT_LENGTH = 1 + CHILD_COUNT * HASH_BYTE_COUNT;
    private static final int HASH_ARRAY_LENGTH = HASH_WORD_COUNT * LANE_COUNT;
    private static final int[] ROUND_CONSTANTS = computeFractions(ROUND_COUNT, 3)
            .flatMap(word -> IntStream.generate(() -> word).limit(LANE_COUNT))
            .toArray();
    private static final int[] INITIAL_HASH = computeFractions(HASH_WORD_COUNT, 2)
            .flatMap(word -> IntStream.generate(() -> word).limit(LANE_COUNT))
            .toArray();

    // Word w of lane l is at index w * LANE_COUNT + l.
    private final int[] hashes = new int[HASH_ARRAY_LENGTH];

    /** The three children, of which the lane's current hash is missing, and the word that starts the padding. */
    private final int[] children = new int[CHILD_COUNT * HASH_ARRAY_LENGTH + LANE_COUNT];

    /** For each child, all ones if it is the lane's current hash. A word of zeros follows, for the padding. */
    private final int[] childMasks = new int[(CHILD_COUNT + 1) * LANE_COUNT];

    // Each block is followed by the rest of its message schedule.
    private final int[] firstBlock = new int[ROUND_COUNT * LANE_COUNT];
    private final int[] secondBlock = new int[firstBlock.length];

    private final int[] variables = new int[HASH_ARRAY_LENGTH];
    private final int[] nodeTags = new int[LANE_COUNT];

    /** The input of a node's hash is {@code nodeTag} followed by its three children. */
    public LaneHasher(byte nodeTag) {
        Arrays.fill(nodeTags, nodeTag);
        Arrays.fill(children, CHILD_COUNT * HASH_ARRAY_LENGTH, children.length, 0x80 << 24);
        Arrays.fill(
                secondBlock,
                (BLOCK_WORD_COUNT - 1) * LANE_COUNT,
                BLOCK_WORD_COUNT * LANE_COUNT,
                NODE_INPUT_LENGTH * Byte.SIZE);
    }

    /** Returns the first 32 fractional bits of the square or cube roots of the first {@code count} primes. */
    private static IntStream computeFractions(int count, int degree) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).noneMatch(divisor -> number % divisor == 0))
                .limit(count)
                .map(prime -> (int) (long) Math.scalb(StrictMath.pow(prime, 1.0 / degree), Integer.SIZE));
    }

    /** Unrolled, because without uncommon traps the range checks of a short loop cost more than its body. */
    private static void transposeHash(byte[] bytes, int offset, int[] words, int index) {
        transposeWordPair((long) LONG.get(bytes, offset), words, index);
        transposeWordPair((long) LONG.get(bytes, offset + Long.BYTES), words, index + 2 * LANE_COUNT);
        transposeWordPair((long) LONG.get(bytes, offset + 2 * Long.BYTES), words, index + 4 * LANE_COUNT);
        transposeWordPair((long) LONG.get(bytes, offset + 3 * Long.BYTES), words, index + 6 * LANE_COUNT);
    }

    private static void transposeWordPair(long pair, int[] words, int index) {
        words[index] = (int) (pair >>> Integer.SIZE);
        words[index + LANE_COUNT] = (int) pair;
    }

    /** Sets the input of {@link #hashLeaves} to the 64 bytes of {@code block}, which include the padding. */
    public void setLeaf(int lane, byte[] block) {
        transposeHash(block, 0, firstBlock, lane);
        transposeHash(block, HASH_BYTE_COUNT, firstBlock, HASH_ARRAY_LENGTH + lane);
    }

    public void hashLeaves() {
        compressBlock(INITIAL_HASH, firstBlock);
    }

    /** Sets the input of {@link #hashParents}: the two other children, in order, are the 64 bytes at {@code offset}. */
    public void setSiblings(int lane, int childIndex, byte[] bytes, int offset) {
        int isFirst = (childIndex - 1) >> 31;
        int isLast = -(childIndex >> 1);
        childMasks[lane] = isFirst;
        childMasks[LANE_COUNT + lane] = ~(isFirst | isLast);
        childMasks[2 * LANE_COUNT + lane] = isLast;
        transposeHash(bytes, offset, children, (isFirst & HASH_ARRAY_LENGTH) + lane);
        transposeHash(
                bytes, offset + HASH_BYTE_COUNT, children, 2 * HASH_ARRAY_LENGTH - (isLast & HASH_ARRAY_LENGTH) + lane);
    }

    public void hashParents() {
        encodeParents();
        compressBlock(INITIAL_HASH, firstBlock);
        compressBlock(hashes, secondBlock);
    }

    /** Returns whether the lane's current hash is the 32 bytes of {@code expected}. */
    public boolean hasHash(int lane, byte[] expected) {
        int difference = 0;
        for (int word = 0; word < HASH_WORD_COUNT; word++) {
            difference |= hashes[word * LANE_COUNT + lane] ^ (int) INT.get(expected, word * Integer.BYTES);
        }
        return difference == 0;
    }

    /** The tag moves every child by one byte against the words of the blocks. */
    private void encodeParents() {
        IntVector previous = IntVector.fromArray(SPECIES, nodeTags, 0);
        for (int word = 0; word <= CHILD_COUNT * HASH_WORD_COUNT; word++) {
            IntVector sibling = IntVector.fromArray(SPECIES, children, word * LANE_COUNT);
            IntVector own = IntVector.fromArray(SPECIES, hashes, word % HASH_WORD_COUNT * LANE_COUNT);
            IntVector isOwn = IntVector.fromArray(SPECIES, childMasks, word / HASH_WORD_COUNT * LANE_COUNT);
            if (previous.getClass() != CLASS
                    || sibling.getClass() != CLASS
                    || own.getClass() != CLASS
                    || isOwn.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            IntVector current = own.lanewise(XOR, sibling).lanewise(AND, isOwn).lanewise(XOR, sibling);
            previous.lanewise(LSHL, 24)
                    .lanewise(XOR, current.lanewise(LSHR, 8))
                    .intoArray(
                            word < BLOCK_WORD_COUNT ? firstBlock : secondBlock, word % BLOCK_WORD_COUNT * LANE_COUNT);
            previous = current;
        }
    }

    private void compressBlock(int[] state, int[] block) {
        runRounds(state, block, variables);
        addWorkingVariables(state);
    }

    /** The variables have the names that FIPS 180-4 gives them. */
    private static void runRounds(int[] state, int[] words, int[] output) {
        IntVector a = IntVector.fromArray(SPECIES, state, 0);
        IntVector b = IntVector.fromArray(SPECIES, state, LANE_COUNT);
        IntVector c = IntVector.fromArray(SPECIES, state, 2 * LANE_COUNT);
        IntVector d = IntVector.fromArray(SPECIES, state, 3 * LANE_COUNT);
        IntVector e = IntVector.fromArray(SPECIES, state, 4 * LANE_COUNT);
        IntVector f = IntVector.fromArray(SPECIES, state, 5 * LANE_COUNT);
        IntVector g = IntVector.fromArray(SPECIES, state, 6 * LANE_COUNT);
        IntVector h = IntVector.fromArray(SPECIES, state, 7 * LANE_COUNT);
        for (int round = 0; round < ROUND_COUNT; round++) {
            IntVector constant = IntVector.fromArray(SPECIES, ROUND_CONSTANTS, round * LANE_COUNT);
            IntVector word = IntVector.fromArray(SPECIES, words, round * LANE_COUNT);
            if (constant.getClass() != CLASS
                    || word.getClass() != CLASS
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
            if (round < ROUND_COUNT - BLOCK_WORD_COUNT) {
                int next = (round + BLOCK_WORD_COUNT) * LANE_COUNT;
                IntVector far = IntVector.fromArray(SPECIES, words, next - 15 * LANE_COUNT);
                IntVector middle = IntVector.fromArray(SPECIES, words, next - 7 * LANE_COUNT);
                IntVector near = IntVector.fromArray(SPECIES, words, next - 2 * LANE_COUNT);
                if (far.getClass() != CLASS || middle.getClass() != CLASS || near.getClass() != CLASS) {
                    throw WRONG_CLASS;
                }
                word.add(middle)
                        .add(far.lanewise(ROR, 7)
                                .lanewise(XOR, far.lanewise(LSHR, 3))
                                .lanewise(XOR, far.lanewise(ROR, 18)))
                        .add(near.lanewise(ROR, 17)
                                .lanewise(XOR, near.lanewise(LSHR, 10))
                                .lanewise(XOR, near.lanewise(ROR, 19)))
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
        a.intoArray(output, 0 * LANE_COUNT);
        b.intoArray(output, 1 * LANE_COUNT);
        c.intoArray(output, 2 * LANE_COUNT);
        d.intoArray(output, 3 * LANE_COUNT);
        e.intoArray(output, 4 * LANE_COUNT);
        f.intoArray(output, 5 * LANE_COUNT);
        g.intoArray(output, 6 * LANE_COUNT);
        h.intoArray(output, 7 * LANE_COUNT);
    }

    private void addWorkingVariables(int[] state) {
        for (int index = 0; index < HASH_WORD_COUNT * LANE_COUNT; index += LANE_COUNT) {
            IntVector previous = IntVector.fromArray(SPECIES, state, index);
            IntVector variable = IntVector.fromArray(SPECIES, variables, index);
            if (previous.getClass() != CLASS || variable.getClass() != CLASS) {
                throw WRONG_CLASS;
            }
            previous.add(variable).intoArray(hashes, index);
        }
    }
}
