package org.hopproof.verifier.cache;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Bounds the sum of a host's large tables, whose own shares of the heap add up to more than all of it: watched routes,
 * answer caches, routers' tables and the index of leaks. Each treats the end of this budget as its own limit. Thread-safe.
 */
public final class HeapBudget {
    /** Leaves room for the waiting updates, the reserve and the rest of the process. */
    private static final double TABLE_SHARE = 0.75;

    /** Only for the routers' tables, whose limit closes a session. */
    private static final double RESERVE_SHARE = 0.1;

    private final long heapBytes;
    private volatile LongSupplier[] usages = {};

    public HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** {@code usedBytes} is called often, on any thread. */
    public synchronized void addUsage(LongSupplier usedBytes) {
        LongSupplier[] grown = Arrays.copyOf(usages, usages.length + 1);
        grown[usages.length] = usedBytes;
        usages = grown;
    }

    /** Negative past the limit. */
    public long getFreeBytes() {
        long freeBytes = (long) (TABLE_SHARE * heapBytes);
        for (LongSupplier usage : usages) {
            freeBytes -= usage.getAsLong();
        }
        return freeBytes;
    }

    public boolean isReserveExhausted() {
        return getFreeBytes() < -RESERVE_SHARE * heapBytes;
    }
}
