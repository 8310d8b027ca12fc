package org.hopproof.router.session;

import java.util.function.LongConsumer;

/** A {@link PagedLongArray} of ints, with the same threading contract. */
public final class PagedIntArray {
    private final PagedLongArray pairs;

    /** {@code memoryCounter} gets the number of bytes by which the array grows. */
    public PagedIntArray(LongConsumer memoryCounter) {
        pairs = new PagedLongArray(memoryCounter);
    }

    public int get(int index) {
        return (int) (pairs.get(index >>> 1) >>> getShift(index));
    }

    public int getShared(int index) {
        return (int) (pairs.getShared(index >>> 1) >>> getShift(index));
    }

    public void set(int index, int value) {
        long otherHalf = pairs.get(index >>> 1) & ~(0xFFFF_FFFFL << getShift(index));
        pairs.set(index >>> 1, otherHalf | Integer.toUnsignedLong(value) << getShift(index));
    }

    private static int getShift(int index) {
        return (index & 1) * Integer.SIZE;
    }
}
