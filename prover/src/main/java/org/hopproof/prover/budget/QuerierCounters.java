package org.hopproof.prover.budget;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lower bounds on the number of distinct queriers of each (network, provider) on one host, in bounded memory. The key of
 * a pair is a secret hash. Thread-safe; a race can only lose a
 * querier.
 *
 * <p>A querier always sets the same bit, so a count never exceeds the truth and repeated questions add nothing. A key
 * first fills half of a 64-bit filter word, which it may share with other keys. It then gets a bitmap of its own with
 * at least four bits per unit of the threshold. A threshold of 1,000 is reached after about 1,200 queriers.
 */
final class QuerierCounters {
    /** Below this threshold the queriers lost in the filter would matter, so it is skipped. */
    private static final int MIN_FILTERED_THRESHOLD = 256;

    /** 32 MiB, or 63,000 bitmaps under the default threshold. */
    private static final long MAX_BITMAP_WORD_COUNT = 1 << 22;

    private static final int MIN_FILTER_LENGTH = 1 << 15;
    private static final int MAX_FILTER_LENGTH = 1 << 20;
    private static final int FILTER_WORDS_PER_NETWORK = 128;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] filter;

    /** The first element of each bitmap is its number of set bits. */
    private final ConcurrentHashMap<Long, long[]> bitmaps = new ConcurrentHashMap<>();

    private final AtomicLong bitmapWordCount = new AtomicLong();

    QuerierCounters(int networkCount) {
        int length = Math.min(MAX_FILTER_LENGTH, networkCount * FILTER_WORDS_PER_NETWORK);
        filter = new long[Integer.highestOneBit(Math.max(MIN_FILTER_LENGTH, length))];
    }

    /** Returns whether at least {@code threshold} distinct queriers have now asked; the count then starts again. */
    boolean addQuerier(long key, int querier, int threshold) {
        long hash = querier * HASH_MULTIPLIER;
        int filterIndex = Long.hashCode(key) & (filter.length - 1);
        if (threshold >= MIN_FILTERED_THRESHOLD && Long.bitCount(filter[filterIndex]) < Long.SIZE / 2) {
            setBit(filter, filterIndex, (int) (hash >>> 58));
            return false;
        }
        int wordCount = Integer.highestOneBit(Math.max(threshold, MIN_FILTERED_THRESHOLD) - 1) / 8;
        long sizedKey = key + wordCount * HASH_MULTIPLIER;
        long[] bitmap = bitmaps.get(sizedKey);
        if (bitmap == null) {
            if (isFull()) {
                return false;
            }
            bitmap = bitmaps.computeIfAbsent(sizedKey, unused -> {
                bitmapWordCount.addAndGet(1 + wordCount);
                return new long[1 + wordCount];
            });
        }
        int bitIndex = (int) (hash >>> 32) & (wordCount * Long.SIZE - 1);
        return setBit(bitmap, 1 + bitIndex / Long.SIZE, bitIndex % Long.SIZE)
                && (long) WORDS.getAndAdd(bitmap, 0, 1L) + 1 >= threshold
                && removeBitmap(sizedKey);
    }

    /** Returns whether this call set the bit. A bit that is set costs no write, so a hot subject stays in each cache. */
    private static boolean setBit(long[] words, int wordIndex, int bitIndex) {
        long mask = 1L << bitIndex;
        return (words[wordIndex] & mask) == 0 && ((long) WORDS.getAndBitwiseOr(words, wordIndex, mask) & mask) == 0;
    }

    private boolean isFull() {
        return bitmapWordCount.get() >= MAX_BITMAP_WORD_COUNT;
    }

    private boolean removeBitmap(long sizedKey) {
        long[] bitmap = bitmaps.remove(sizedKey);
        if (bitmap != null) {
            bitmapWordCount.addAndGet(-bitmap.length);
        }
        return bitmap != null;
    }

    /** At the memory limit, evicts the bitmaps whose count is at most the mean. */
    void evictIfFull() {
        if (isFull()) {
            double meanCount = bitmaps.values().stream()
                    .mapToLong(bitmap -> bitmap[0])
                    .average()
                    .orElse(0);
            bitmaps.forEach((key, bitmap) -> {
                if (bitmap[0] <= meanCount) {
                    removeBitmap(key);
                }
            });
        }
    }

    void clear() {
        Arrays.fill(filter, 0);
        bitmaps.keySet().forEach(this::removeBitmap);
    }
}
