package org.hopproof.net;

import java.util.function.LongSupplier;

/** A clock whose wall time the test sets, with the system's monotonic time. */
public record WallClock(LongSupplier wallMillis) implements Clock {
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return wallMillis.getAsLong();
    }
}
