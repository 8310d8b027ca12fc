package org.hopproof.verifier.cache;

import java.util.concurrent.atomic.AtomicLong;

/** A share of the heap that the verifiers of one host draw on. Thread-safe. */
public final class MemoryLimit {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryLimit(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean isExhausted() {
        return usedBytes.get() >= limitBytes;
    }

    /** Negative past the limit. */
    public long getFreeBytes() {
        return limitBytes - usedBytes.get();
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
