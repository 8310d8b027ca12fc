package org.hopproof.router.session;

import java.util.concurrent.atomic.AtomicLong;

/** The bound on the memory that all BGP and BMP connections of a host hold together. Thread-safe. */
public final class RouterMemory {
    private static final double HEAP_SHARE = 0.25;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public RouterMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public static RouterMemory createForHeap() {
        return new RouterMemory((long) (HEAP_SHARE * Runtime.getRuntime().maxMemory()));
    }

    /** Returns false if {@code byteCount} is positive and the total now exceeds the limit. */
    boolean addUsage(long byteCount) {
        return usedBytes.addAndGet(byteCount) <= limitBytes || byteCount <= 0;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    long getLimitBytes() {
        return limitBytes;
    }
}
