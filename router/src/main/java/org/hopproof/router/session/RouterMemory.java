package org.hopproof.router.session;

import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.verifier.cache.HeapBudget;

/** The bound on the memory that all BGP and BMP connections of a host hold together. Thread-safe. */
public final class RouterMemory {
    private static final double HEAP_SHARE = 0.5;

    /** The bound on the attributes, which are outside the heap, as a multiple of {@link #limitBytes}. */
    private static final double ATTRIBUTE_SHARE = 1.0;

    /** The bound on all {@link RefusedRoutes}, as a share of {@link #limitBytes} and in addition to it. */
    private static final double REFUSED_ROUTE_SHARE = 0.0625;

    private final long limitBytes;
    private final HeapBudget heap;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong attributeBytes = new AtomicLong();
    private final AtomicLong refusedRouteBytes = new AtomicLong();

    public RouterMemory(long limitBytes) {
        this(limitBytes, new HeapBudget(Long.MAX_VALUE));
    }

    private RouterMemory(long limitBytes, HeapBudget heap) {
        this.limitBytes = limitBytes;
        this.heap = heap;
        heap.addUsage(usedBytes::get);
    }

    public static RouterMemory createForHeap() {
        return createForHeap(new HeapBudget(Long.MAX_VALUE));
    }

    /** {@code heap} is the budget that the routers share with the host's other tables. */
    public static RouterMemory createForHeap(HeapBudget heap) {
        return new RouterMemory((long) (HEAP_SHARE * Runtime.getRuntime().maxMemory()), heap);
    }

    /** Returns false if {@code byteCount} is positive and the total now exceeds the limit. */
    boolean addUsage(long byteCount) {
        return (usedBytes.addAndGet(byteCount) <= limitBytes && !heap.isReserveExhausted()) || byteCount <= 0;
    }

    /** As {@link #addUsage}, for memory outside the heap. */
    boolean addAttributeUsage(long byteCount) {
        return attributeBytes.addAndGet(byteCount) <= ATTRIBUTE_SHARE * limitBytes || byteCount <= 0;
    }

    /** Returns false, and reserves nothing, if {@code byteCount} does not fit. This bound closes no session. */
    boolean tryReserveRefusedRouteBytes(long byteCount) {
        if (refusedRouteBytes.addAndGet(byteCount) <= REFUSED_ROUTE_SHARE * limitBytes) {
            return true;
        }
        releaseRefusedRouteBytes(byteCount);
        return false;
    }

    void releaseRefusedRouteBytes(long byteCount) {
        refusedRouteBytes.addAndGet(-byteCount);
    }

    /** Returns the sum inside and outside the heap. */
    public long getUsedBytes() {
        return usedBytes.get() + attributeBytes.get();
    }
}
