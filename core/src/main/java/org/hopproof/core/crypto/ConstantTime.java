package org.hopproof.core.crypto;

/**
 * Lookups and copies whose branches depend on lengths only, so that their duration does not show whether a value is in
 * a secret list. A mask is -1 for true and 0 for false.
 */
public final class ConstantTime {
    private ConstantTime() {}

    /** Returns the number of elements of {@code sorted} that are less than {@code value}. */
    public static int findLowerBound(int[] sorted, int value) {
        if (sorted.length == 0) {
            return 0;
        }
        int start = 0;
        for (int length = sorted.length; length > 1; length -= length / 2) {
            start += (length / 2) & getLessThanMask(sorted[start + length / 2 - 1], value);
        }
        return start - getLessThanMask(sorted[start], value);
    }

    /** Returns the mask of {@code sorted[index] == value}, where {@code index} is the lower bound of {@code value}. */
    public static int getMatchMask(int[] sorted, int index, int value) {
        if (sorted.length == 0) {
            return 0;
        }
        int element = sorted[index + ~getLessThanMask(index, sorted.length)];
        return (int) ((Integer.toUnsignedLong(element ^ value) - 1) >> 63);
    }

    /** Returns the mask of whether {@code sorted} contains {@code value}. */
    public static int getContainsMask(int[] sorted, int value) {
        return getMatchMask(sorted, findLowerBound(sorted, value), value);
    }

    /** Copies {@code length} bytes, a multiple of 8, if {@code mask} is -1. Both ranges are accessed either way. */
    public static void copyMasked(
            int mask, byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        for (int i = 0; i < length; i += Long.BYTES) {
            long current = (long) Sha256.LONG.get(target, targetOffset + i);
            long difference = current ^ (long) Sha256.LONG.get(source, sourceOffset + i);
            Sha256.LONG.set(target, targetOffset + i, current ^ (difference & mask));
        }
    }

    private static int getLessThanMask(int first, int second) {
        return (int) (((long) first - second) >> 63);
    }
}
