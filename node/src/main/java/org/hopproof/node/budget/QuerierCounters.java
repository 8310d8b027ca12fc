package org.hopproof.node.budget;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Lower bounds on the number of distinct queriers of each of several subjects. Thread-safe and lock-free; a race can
 * only lose a querier.
 *
 * <p>A querier always sets the same bit, so the count never exceeds the truth and repeated questions add nothing. A
 * subject starts with 64 bits, and gets a bitmap of at least four bits per unit of the threshold once half of those
 * are set. A threshold of 1,000 takes 536 bytes and is reached after about 1,200 queriers.
 */
final class QuerierCounters {
    /** Below this threshold the queriers lost in the first 64 bits would matter, so that stage is skipped. */
    private static final int MIN_TWO_STAGE_THRESHOLD = 256;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] smallBitmaps;

    /** The first element of each bitmap is its number of set bits. Null until the second stage. */
    private final long[][] largeBitmaps;

    QuerierCounters(int subjectCount) {
        smallBitmaps = new long[subjectCount];
        largeBitmaps = new long[subjectCount][];
    }

    /** Returns whether at least {@code threshold} distinct queriers have now asked about the subject. */
    boolean addQuerier(int index, int querier, int threshold) {
        long hash = querier * HASH_MULTIPLIER;
        if (threshold >= MIN_TWO_STAGE_THRESHOLD && Long.bitCount(smallBitmaps[index]) < Long.SIZE / 2) {
            setBit(smallBitmaps, index, (int) (hash >>> 58));
            return false;
        }
        long[] bitmap = largeBitmaps[index];
        int wordCount = Integer.highestOneBit(Math.max(threshold, MIN_TWO_STAGE_THRESHOLD) - 1) / 8;
        if (bitmap == null || bitmap.length != 1 + wordCount) {
            bitmap = new long[1 + wordCount];
            largeBitmaps[index] = bitmap;
        }
        int bitIndex = (int) (hash >>> 32) & (wordCount * Long.SIZE - 1);
        return setBit(bitmap, 1 + bitIndex / Long.SIZE, bitIndex % Long.SIZE)
                && (long) WORDS.getAndAdd(bitmap, 0, 1L) + 1 >= threshold;
    }

    /** Returns whether this call set the bit. A bit that is set costs no write, so a hot subject stays in each cache. */
    private static boolean setBit(long[] words, int wordIndex, int bitIndex) {
        long mask = 1L << bitIndex;
        return (words[wordIndex] & mask) == 0 && ((long) WORDS.getAndBitwiseOr(words, wordIndex, mask) & mask) == 0;
    }

    void copyCounter(int index, QuerierCounters source, int sourceIndex) {
        smallBitmaps[index] = source.smallBitmaps[sourceIndex];
        largeBitmaps[index] = source.largeBitmaps[sourceIndex];
    }

    @SuppressWarnings("NullAway") // The elements of largeBitmaps are nullable.
    void clearCounter(int index) {
        smallBitmaps[index] = 0;
        largeBitmaps[index] = null;
    }
}
