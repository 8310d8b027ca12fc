package org.hopproof.node.budget;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Lower bounds on the number of distinct queriers of each of several subjects. Thread-safe and lock-free.
 *
 * <p>A querier always sets the same bit, so the count never exceeds the truth and repeated questions add nothing. A
 * subject starts with 64 bits, and gets a bitmap of at least four bits per unit of the threshold once half of those
 * are set. A threshold of 1,000 takes 520 bytes and is reached after about 1,200 queriers.
 */
final class QuerierCounters {
    /** Below this threshold the queriers lost in the first 64 bits would matter, so that stage is skipped. */
    private static final int MIN_TWO_STAGE_THRESHOLD = 256;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final AtomicLongArray smallBitmaps;

    /** The last element of each bitmap is its number of set bits. */
    private final AtomicReferenceArray<AtomicLongArray> largeBitmaps;

    QuerierCounters(int subjectCount) {
        smallBitmaps = new AtomicLongArray(subjectCount);
        largeBitmaps = new AtomicReferenceArray<>(subjectCount);
    }

    /** Returns whether at least {@code threshold} distinct queriers have now asked about the subject. */
    boolean addQuerier(int index, int querier, int threshold) {
        long hash = querier * HASH_MULTIPLIER;
        AtomicLongArray bitmap = largeBitmaps.get(index);
        int wordCount = Integer.highestOneBit(Math.max(threshold, MIN_TWO_STAGE_THRESHOLD) - 1) / 8;
        if (bitmap == null || bitmap.length() <= wordCount) {
            if (threshold >= MIN_TWO_STAGE_THRESHOLD && Long.bitCount(smallBitmaps.get(index)) < Long.SIZE / 2) {
                setBit(smallBitmaps, index, (int) (hash >>> 58));
                return false;
            }
            bitmap = new AtomicLongArray(wordCount + 1);
            largeBitmaps.set(index, bitmap);
        }
        int countIndex = bitmap.length() - 1;
        int bitIndex = (int) (hash >>> 32) & (countIndex * Long.SIZE - 1);
        return setBit(bitmap, bitIndex / Long.SIZE, bitIndex % Long.SIZE)
                && bitmap.incrementAndGet(countIndex) >= threshold;
    }

    /** Returns whether this call set the bit. */
    private static boolean setBit(AtomicLongArray words, int wordIndex, int bitIndex) {
        long mask = 1L << bitIndex;
        for (long word; ((word = words.get(wordIndex)) & mask) == 0; ) {
            if (words.compareAndSet(wordIndex, word, word | mask)) {
                return true;
            }
        }
        return false;
    }

    void copyCounter(int index, QuerierCounters source, int sourceIndex) {
        smallBitmaps.set(index, source.smallBitmaps.get(sourceIndex));
        largeBitmaps.set(index, source.largeBitmaps.get(sourceIndex));
    }

    void clearCounter(int index) {
        smallBitmaps.set(index, 0);
        largeBitmaps.set(index, null);
    }
}
