package org.hopproof.verifier.cache;

import java.util.concurrent.atomic.AtomicLong;

/** A share of the heap that the verifiers of one host draw on. Thread-safe. */
public final class MemoryLimit {
    private final long limitBytes;
    private final HeapBudget heap;
    private final AtomicLong usedBytes = new AtomicLong();

    /** Creates a limit that shares no budget. */
    public MemoryLimit(long limitBytes) {
        this(limitBytes, new HeapBudget(Long.MAX_VALUE));
    }

    public MemoryLimit(long limitBytes, HeapBudget heap) {
        this.limitBytes = limitBytes;
        this.heap = heap;
        heap.addUsage(usedBytes::get);
    }

    public boolean isExhausted() {
        return getFreeBytes() <= 0;
    }

    /** Negative past the limit. */
    public long getFreeBytes() {
        return Math.min(limitBytes - usedBytes.get(), heap.getFreeBytes());
    }

    public boolean isReserveExhausted() {
        return heap.isReserveExhausted();
    }

    public double getFreeShare() {
        return (double) getFreeBytes() / limitBytes;
    }

    public void addUsage(long changeBytes) {
        usedBytes.addAndGet(changeBytes);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }
}
