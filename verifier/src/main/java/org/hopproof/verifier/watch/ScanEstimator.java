package org.hopproof.verifier.watch;

import java.util.concurrent.TimeUnit;

/** Estimates how long one event loop needs to end its expiring verdicts. Work is in the units of {@link RouteRefresher}. */
final class ScanEstimator {
    /** 2.5 µs for a path with one route. */
    private static final long ASSUMED_NANOS_PER_UNIT = 100;

    /** The assumed rate has the weight of this much measured work, since a short measurement is imprecise. */
    private static final long ASSUMED_UNITS = 1_000_000;

    /** A longer step includes a pause of the process, which does not predict the next scan. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Past this time, the measurements so far lose half of their weight. */
    private static final long MAX_MEASURED_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final double SAFETY_FACTOR = 1.5;

    private long measuredNanos;
    private long measuredUnits;

    void recordStep(int workUnits, long nanos) {
        measuredUnits += workUnits;
        measuredNanos += Math.min(nanos, MAX_STEP_NANOS);
        if (measuredNanos > MAX_MEASURED_NANOS) {
            measuredNanos /= 2;
            measuredUnits /= 2;
        }
    }

    /** Returns the time for {@code workUnits} in scans that have most of the event loop. */
    long estimateMillis(long workUnits) {
        double nanosPerUnit =
                (double) (measuredNanos + ASSUMED_UNITS * ASSUMED_NANOS_PER_UNIT) / (measuredUnits + ASSUMED_UNITS);
        return TimeUnit.NANOSECONDS.toMillis((long) (SAFETY_FACTOR * nanosPerUnit * workUnits));
    }
}
