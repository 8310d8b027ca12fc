package org.hopproof.relay.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The counters of {@link BundleStatistics}. Thread-safe. */
final class BundleCounters {
    /** The first contention of a {@link LongAdder} loads a class, which would deoptimize the lookups at the start of a reset. */
    final AtomicLong hits = new AtomicLong();

    final LongAdder misses = new LongAdder();
    final LongAdder awaitedLookups = new LongAdder();
    final LongAdder hostBytes = new LongAdder();
    final LongAdder relayBytes = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder refusedBundles = new LongAdder();
    final LongAdder sourceFaults = new LongAdder();
}
