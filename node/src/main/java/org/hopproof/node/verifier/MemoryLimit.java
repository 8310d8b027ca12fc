package org.hopproof.node.verifier;

import java.util.concurrent.atomic.AtomicLong;

/** A share of the heap that the verifiers of one host draw on. Thread-safe. */
final class MemoryLimit {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryLimit(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean isExhausted() {
        return usedBytes.get() >= limitBytes;
    }

    void addUsage(long changeBytes) {
        usedBytes.addAndGet(changeBytes);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }
}
