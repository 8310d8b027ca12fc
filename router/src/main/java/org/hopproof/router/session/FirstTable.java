package org.hopproof.router.session;

import java.util.concurrent.TimeUnit;

/**
 * Detects the end of the table that a router sends at the start of a session. The table is complete once the verifier has
 * all of its routes and the router has marked its end, or once it has not grown for a timeout. Thread-safe.
 */
final class FirstTable {
    /** For a router that marks no end of its whole table, as with BMP. */
    static final long UNMARKED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For a router that has offered an end marker, and may omit it. */
    static final long MARKER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final boolean expectsMarker;
    private long progressNanos;
    private int maxRouteCount;
    private boolean isVerifying;
    private volatile boolean isComplete;

    FirstTable(boolean expectsMarker, long nowNanos) {
        this.expectsMarker = expectsMarker;
        progressNanos = nowNanos;
    }

    /**
     * Follows each burst of messages or of verdicts.
     *
     * @param hasPendingRoutes whether the verifier lacks a route or its first verdict. The node may not read meanwhile
     * @param awaitsMarker whether an expected End-of-RIB or end of a refresh is outstanding
     */
    void recordBurst(int routeCount, boolean hasPendingRoutes, boolean awaitsMarker, long nowNanos) {
        if (isComplete) {
            return;
        }
        synchronized (this) {
            isComplete = isComplete(nowNanos) || (expectsMarker && !awaitsMarker && !hasPendingRoutes);
            if (routeCount > maxRouteCount) {
                maxRouteCount = routeCount;
                progressNanos = nowNanos;
                isVerifying = hasPendingRoutes;
            } else if (isVerifying && !hasPendingRoutes) {
                progressNanos = nowNanos;
                isVerifying = false;
            }
        }
    }

    synchronized boolean isComplete(long nowNanos) {
        long timeoutNanos = expectsMarker ? MARKER_TIMEOUT_NANOS : UNMARKED_TIMEOUT_NANOS;
        return isComplete || (!isVerifying && nowNanos - progressNanos >= timeoutNanos);
    }
}
