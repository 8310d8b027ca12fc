package org.hopproof.simd;

import static java.lang.Integer.rotateRight;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * BLAKE3's compression function for one input. It needs no Vector API. The mixing function is written out, because
 * every variant that kept the state in an array was slower; see journal/commitment-format-2.md.
 */
public final class ScalarBlake3 {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int ROUND_COUNT = 7;
    private static final int[] PERMUTATION = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

    private ScalarBlake3() {}

    /** Returns the indices of the 16 message words of each round. */
    static int[] createSchedule() {
        int[] schedule = new int[ROUND_COUNT * 16];
        for (int step = 0; step < schedule.length; step++) {
            schedule[step] = step < 16 ? step : schedule[(step & -16) - 16 + PERMUTATION[step & 15]];
        }
        return schedule;
    }

    /** Writes the little-endian words of {@code length} bytes, a multiple of 32, to {@code words}. */
    public static void readWords(byte[] bytes, int offset, int length, int[] words) {
        for (int index = 0; index < length / Long.BYTES; index++) {
            long pair = (long) LONG.get(bytes, offset + index * Long.BYTES);
            words[2 * index] = (int) pair;
            words[2 * index + 1] = (int) (pair >>> Integer.SIZE);
        }
    }

    /** Writes the 8 words of four pairs to {@code words}, from {@code index} on. It is fast for a constant {@code stride}. */
    public static void writeWords(long first, long second, long third, long last, int[] words, int index, int stride) {
        words[index + 7 * stride] = (int) (last >>> Integer.SIZE);
        words[index] = (int) first;
        words[index + stride] = (int) (first >>> Integer.SIZE);
        words[index + 2 * stride] = (int) second;
        words[index + 3 * stride] = (int) (second >>> Integer.SIZE);
        words[index + 4 * stride] = (int) third;
        words[index + 5 * stride] = (int) (third >>> Integer.SIZE);
        words[index + 6 * stride] = (int) last;
    }

    /**
     * Prepares the compression of a tree node, without a branch. The message becomes the first 8 words of {@code hashes} and
     * the sibling, which is the XOR of 8 words of {@code siblings} and of {@code pads}. The hash comes second if the
     * position, at {@code positionIndex} of {@code state}, is odd. That position becomes the parent's.
     */
    public static void orderChildren(
            int[] hashes,
            int[] siblings,
            int siblingOffset,
            int[] pads,
            int padOffset,
            int[] state,
            int positionIndex,
            int[] message) {
        int hashIndex = (state[positionIndex] & 1) * 8;
        state[positionIndex] >>>= 1;
        for (int word = 0; word < 8; word++) {
            message[hashIndex + word] = hashes[word];
            message[8 - hashIndex + word] = siblings[siblingOffset + word] ^ pads[padOffset + word];
        }
    }

    /**
     * Writes all 16 words of the extended output to {@code output}, which must differ from the other arrays.
     *
     * @param state the chaining value, four words of the IV, the counter's two words, the block length and the flags
     */
    public static void compress(int[] state, int[] message, int[] output) {
        int a0 = state[0];
        int a1 = state[1];
        int a2 = state[2];
        int a3 = state[3];
        int b0 = state[4];
        int b1 = state[5];
        int b2 = state[6];
        int b3 = state[7];
        int c0 = state[8];
        int c1 = state[9];
        int c2 = state[10];
        int c3 = state[11];
        int d0 = state[12];
        int d1 = state[13];
        int d2 = state[14];
        int d3 = state[15];
        int m0 = message[0];
        int m1 = message[1];
        int m2 = message[2];
        int m3 = message[3];
        int m4 = message[4];
        int m5 = message[5];
        int m6 = message[6];
        int m7 = message[7];
        int m8 = message[8];
        int m9 = message[9];
        int m10 = message[10];
        int m11 = message[11];
        int m12 = message[12];
        int m13 = message[13];
        int m14 = message[14];
        int m15 = message[15];
        for (int round = 0; round < ROUND_COUNT; round++) {
            // Columns.
            a0 = a0 + m0 + b0;
            d0 = rotateRight(d0 ^ a0, 16);
            c0 += d0;
            b0 = rotateRight(b0 ^ c0, 12);
            a0 = a0 + m1 + b0;
            d0 = rotateRight(d0 ^ a0, 8);
            c0 += d0;
            b0 = rotateRight(b0 ^ c0, 7);

            a1 = a1 + m2 + b1;
            d1 = rotateRight(d1 ^ a1, 16);
            c1 += d1;
            b1 = rotateRight(b1 ^ c1, 12);
            a1 = a1 + m3 + b1;
            d1 = rotateRight(d1 ^ a1, 8);
            c1 += d1;
            b1 = rotateRight(b1 ^ c1, 7);

            a2 = a2 + m4 + b2;
            d2 = rotateRight(d2 ^ a2, 16);
            c2 += d2;
            b2 = rotateRight(b2 ^ c2, 12);
            a2 = a2 + m5 + b2;
            d2 = rotateRight(d2 ^ a2, 8);
            c2 += d2;
            b2 = rotateRight(b2 ^ c2, 7);

            a3 = a3 + m6 + b3;
            d3 = rotateRight(d3 ^ a3, 16);
            c3 += d3;
            b3 = rotateRight(b3 ^ c3, 12);
            a3 = a3 + m7 + b3;
            d3 = rotateRight(d3 ^ a3, 8);
            c3 += d3;
            b3 = rotateRight(b3 ^ c3, 7);

            // Diagonals.
            a0 = a0 + m8 + b1;
            d3 = rotateRight(d3 ^ a0, 16);
            c2 += d3;
            b1 = rotateRight(b1 ^ c2, 12);
            a0 = a0 + m9 + b1;
            d3 = rotateRight(d3 ^ a0, 8);
            c2 += d3;
            b1 = rotateRight(b1 ^ c2, 7);

            a1 = a1 + m10 + b2;
            d0 = rotateRight(d0 ^ a1, 16);
            c3 += d0;
            b2 = rotateRight(b2 ^ c3, 12);
            a1 = a1 + m11 + b2;
            d0 = rotateRight(d0 ^ a1, 8);
            c3 += d0;
            b2 = rotateRight(b2 ^ c3, 7);

            a2 = a2 + m12 + b3;
            d1 = rotateRight(d1 ^ a2, 16);
            c0 += d1;
            b3 = rotateRight(b3 ^ c0, 12);
            a2 = a2 + m13 + b3;
            d1 = rotateRight(d1 ^ a2, 8);
            c0 += d1;
            b3 = rotateRight(b3 ^ c0, 7);

            a3 = a3 + m14 + b0;
            d2 = rotateRight(d2 ^ a3, 16);
            c1 += d2;
            b0 = rotateRight(b0 ^ c1, 12);
            a3 = a3 + m15 + b0;
            d2 = rotateRight(d2 ^ a3, 8);
            c1 += d2;
            b0 = rotateRight(b0 ^ c1, 7);

            // The two cycles of PERMUTATION.
            int first = m0;
            m0 = m2;
            m2 = m3;
            m3 = m10;
            m10 = m12;
            m12 = m9;
            m9 = m11;
            m11 = m5;
            m5 = first;
            first = m1;
            m1 = m6;
            m6 = m4;
            m4 = m7;
            m7 = m13;
            m13 = m14;
            m14 = m15;
            m15 = m8;
            m8 = first;
        }
        output[0] = a0 ^ c0;
        output[1] = a1 ^ c1;
        output[2] = a2 ^ c2;
        output[3] = a3 ^ c3;
        output[4] = b0 ^ d0;
        output[5] = b1 ^ d1;
        output[6] = b2 ^ d2;
        output[7] = b3 ^ d3;
        output[8] = c0 ^ state[0];
        output[9] = c1 ^ state[1];
        output[10] = c2 ^ state[2];
        output[11] = c3 ^ state[3];
        output[12] = d0 ^ state[4];
        output[13] = d1 ^ state[5];
        output[14] = d2 ^ state[6];
        output[15] = d3 ^ state[7];
    }
}
