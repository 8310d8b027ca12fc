package org.hopproof.relay.link;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The memory that all queues and write buffers of a host or a relay may hold together. Thread-safe. */
public final class QueueBudget {
    private static final int HEAP_DIVISOR = 8;

    final long limitBytes;
    final AtomicLong usedBytes = new AtomicLong();
    final LongAdder droppedCount = new LongAdder();

    public QueueBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns a budget of an eighth of the heap. */
    public static QueueBudget createDefault() {
        return new QueueBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the number of frames that a queue refused or discarded. */
    public long getDroppedCount() {
        return droppedCount.sum();
    }
}
