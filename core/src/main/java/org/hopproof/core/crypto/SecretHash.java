package org.hopproof.core.crypto;

import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.LongHash;

/**
 * The hash of everything that a route carries. Outside networks choose that data, so the hash has a key that is drawn
 * when the process starts, and inputs cannot be chosen to collide. It is no MAC: a value must never leave the process.
 *
 * <p>A chain starts at 0, takes each word with {@link #addWord} and ends with {@link #finishHash}. A step multiplies the
 * masked word by the masked state and folds the 128-bit product, so both factors are secret. Thread-safe.
 */
public final class SecretHash {
    public static final IntHash.Strategy INT_STRATEGY = new IntHash.Strategy() {
        @Override
        public int hashCode(int key) {
            return (int) hashLong(key);
        }

        @Override
        public boolean equals(int first, int second) {
            return first == second;
        }
    };

    public static final LongHash.Strategy LONG_STRATEGY = new LongHash.Strategy() {
        @Override
        public int hashCode(long key) {
            return (int) hashLong(key);
        }

        @Override
        public boolean equals(long first, long second) {
            return first == second;
        }
    };

    private static final long WORD_KEY = generateKey();
    private static final long STATE_KEY = generateKey();
    private static final long FINAL_KEY = generateKey();

    private SecretHash() {}

    public static long addWord(long hash, long word) {
        return foldProduct(word ^ WORD_KEY, hash ^ STATE_KEY);
    }

    /** Adds the length and the contents of {@code values} from {@code start} to {@code end}, exclusive. */
    public static long addInts(long hash, int[] values, int start, int end) {
        int length = end - start;
        long state = addWord(hash, (long) length << 32 | (length % 2 == 0 ? 0 : Integer.toUnsignedLong(values[start])));
        for (int index = start + length % 2; index < end; index += 2) {
            state = addWord(state, (long) values[index] << 32 | Integer.toUnsignedLong(values[index + 1]));
        }
        return state;
    }

    /** Returns a hash of which any bits may serve as a table index. */
    public static long finishHash(long hash) {
        return foldProduct(hash ^ FINAL_KEY, 0x9E3779B97F4A7C15L);
    }

    public static long hashLong(long word) {
        return finishHash(addWord(0, word));
    }

    public static long hashInts(int[] values, int start, int end) {
        return finishHash(addInts(0, values, start, end));
    }

    public static long hashBytes(byte[] bytes) {
        return finishHash(addBytes(0, bytes, 0, bytes.length));
    }

    /** Adds the length and the contents of {@code bytes} from {@code start} to {@code end}, exclusive. */
    public static long addBytes(long hash, byte[] bytes, int start, int end) {
        long state = addWord(hash, end - start);
        int offset = start;
        for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
            state = addWord(state, (long) Sha256.LONG.get(bytes, offset));
        }
        long lastWord = 0;
        for (; offset < end; offset++) {
            lastWord = lastWord << Byte.SIZE | Byte.toUnsignedLong(bytes[offset]);
        }
        return addWord(state, lastWord);
    }

    private static long foldProduct(long first, long second) {
        return (first * second) ^ Math.multiplyHigh(first, second);
    }

    private static long generateKey() {
        return (long) Sha256.LONG.get(Secrets.generateBytes(Long.BYTES), 0);
    }
}
