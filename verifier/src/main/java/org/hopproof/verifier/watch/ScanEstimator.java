package org.hopproof.verifier.watch;

/** Estimates how long one table needs to end its expiring verdicts. Work is in the units of {@link RouteRefresher}. */
final class ScanEstimator {
    /** 100 paths with one route each. */
    private static final int ASSUMED_UNITS_PER_MILLI = 2_500;

    /** A longer interval between two ticks is a pause of the process, which does not predict the next scan. */
    private static final int MAX_TICK_INTERVAL_MILLIS = 250;

    /** Past this time, the measurements so far lose half of their weight. */
    private static final int MAX_MEASURED_MILLIS = 20_000;

    private static final int MAX_ESTIMATE_MILLIS = 21_000;

    private long measuredMillis;
    private long measuredUnits;
    private int lastTickMillis;

    void recordWork(int workUnits) {
        measuredUnits += workUnits;
    }

    /** {@code isScanning} holds if a scan has run since the last tick. */
    void recordTick(int nowMillis, boolean isScanning) {
        measuredMillis += isScanning ? Math.min(nowMillis - lastTickMillis, MAX_TICK_INTERVAL_MILLIS) : 0;
        lastTickMillis = nowMillis;
        if (measuredMillis > MAX_MEASURED_MILLIS) {
            measuredMillis /= 2;
            measuredUnits /= 2;
        }
    }

    /**
     * Returns the longer of the time for {@code tableUnits} at the measured rate, and for {@code eventLoopUnits} at the
     * assumed rate. A measurement is never extrapolated to more work than it covers, since a short one is imprecise.
     */
    int estimateMillis(long tableUnits, long eventLoopUnits) {
        // Twice the measured time, since a scan that pushes results is slower than one that keeps them.
        long tableMillis = 2 * measuredMillis * tableUnits / Math.max(1, Math.max(measuredUnits, tableUnits));
        return (int) Math.min(Math.max(tableMillis, eventLoopUnits / ASSUMED_UNITS_PER_MILLI), MAX_ESTIMATE_MILLIS);
    }
}
