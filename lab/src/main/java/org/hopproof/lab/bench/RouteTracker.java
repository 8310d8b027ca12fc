package org.hopproof.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * Follows the updates of one traffic beyond their first result: it checks the verdicts that are pushed later, times the
 * first decided one, and counts the leaks that get proven.
 *
 * <p>Inspectors run on the load driver's threads, and all results of one route arrive on the same thread. The figures
 * may be read once the run has ended.
 */
final class RouteTracker {
    /** A route is decided in time within two round trips to the farthest network on its path, and this long. */
    private static final int MARGIN_MILLIS = 100;

    /** The unit in which a round trip fits in a byte. */
    private static final int ROUND_TRIP_UNIT_MILLIS = 5;

    private static final int AWAITS_DECISION = 1;
    private static final int AWAITS_LEAK = 2;

    /** What one thread has seen. */
    private static final class Counts {
        final Histogram decisionMicros = LoadReport.createHistogram();
        long timelyCount;
        long provenLeakCount;
    }

    final Traffic traffic;
    private final Supplier<ResultInspector> checkers;
    private final byte[] expectedLeaks;
    private final byte[] roundTrips;

    /** Written only for a route whose first result lacks something, so threads rarely share a cache line. */
    private final byte[] awaitedFlags;

    private final List<Counts> firstCounts = new ArrayList<>();

    /** Each is locked, because pushes go on after the run. */
    private final List<Counts> pushedCounts = new ArrayList<>();

    private final LongAdder awaitingRouteCount = new LongAdder();
    private volatile long startNanos;

    /** @param roundTripMillis the round trip between the hosts of two networks, by ASN */
    RouteTracker(Traffic traffic, VerdictChecker checker, IntBinaryOperator roundTripMillis) {
        this.traffic = traffic;
        checkers = checker.createInspectors(traffic);
        expectedLeaks = traffic.plan()
                .classifyUpdates((verifier, update) -> checker.getOracle().isLeakExpected(verifier, update) ? 1 : 0);
        roundTrips = traffic.plan().classifyUpdates((verifier, update) -> {
            int maxMillis = 0;
            for (int position = 0; position < update.pathLength; position++) {
                maxMillis = Math.max(maxMillis, roundTripMillis.applyAsInt(verifier, update.path[position]));
            }
            return maxMillis / ROUND_TRIP_UNIT_MILLIS;
        });
        awaitedFlags = new byte[traffic.getSize()];
    }

    /** Returns whether the routes are watched and must get a decided verdict. */
    boolean expectsDecisions() {
        return traffic.operation() == Operation.ANNOUNCE && traffic.passingShare() > 0;
    }

    void setStartNanos(long runStartNanos) {
        startNanos = runStartNanos;
    }

    /** Returns an inspector of first results for one thread. */
    ResultInspector createInspector() {
        ResultInspector checker = checkers.get();
        Counts counts = new Counts();
        firstCounts.add(counts);
        int decisionFlag = expectsDecisions() ? AWAITS_DECISION : 0;
        return (index, result, latencyNanos) -> {
            checker.onResult(index, result, latencyNanos);
            int flags = recordResult(
                    counts, index, decisionFlag | AWAITS_LEAK * expectedLeaks[index], result, latencyNanos);
            if (flags != 0 && traffic.operation() == Operation.ANNOUNCE) {
                awaitedFlags[index] = (byte) flags;
                awaitingRouteCount.increment();
            }
        };
    }

    /** Returns an inspector of pushed verdicts for one thread. It ignores the routes of any other traffic. */
    ChangeInspector createChangeInspector() {
        ResultInspector checker = checkers.get();
        Counts counts = new Counts();
        pushedCounts.add(counts);
        return (verifierAsn, routeId, result) -> {
            long offset = routeId - traffic.firstRouteId();
            if (offset >= 0 && offset < awaitedFlags.length) {
                checker.onResult((int) offset, result, 0);
                recordPush(counts, (int) offset, result);
            }
        };
    }

    private void recordPush(Counts counts, int index, Result result) {
        if (awaitedFlags[index] != 0) {
            long latencyNanos = System.nanoTime() - startNanos - traffic.getTimeNanos(index);
            synchronized (counts) {
                awaitedFlags[index] = (byte) recordResult(counts, index, awaitedFlags[index], result, latencyNanos);
            }
            awaitingRouteCount.add(awaitedFlags[index] == 0 ? -1 : 0);
        }
    }

    /** Counts what {@code result} brings of {@code flags}, and returns the flags that remain. */
    private int recordResult(Counts counts, int index, int flags, Result result, long latencyNanos) {
        int arrived =
                flags & ((result.verdict.isDecided() ? AWAITS_DECISION : 0) | (result.leakProven ? AWAITS_LEAK : 0));
        if ((arrived & AWAITS_DECISION) != 0) {
            counts.decisionMicros.recordValue(Math.max(0, latencyNanos / 1000));
            long limitMillis = 2L * ROUND_TRIP_UNIT_MILLIS * roundTrips[index] + MARGIN_MILLIS;
            counts.timelyCount += latencyNanos <= limitMillis * 1_000_000 ? 1 : 0;
        }
        counts.provenLeakCount += arrived / AWAITS_LEAK;
        return flags & ~arrived;
    }

    /** Returns whether every watched route has had its decided verdict and its proven leak. */
    boolean isSettled() {
        return awaitingRouteCount.sum() == 0;
    }

    private Counts sumCounts() {
        Counts sum = new Counts();
        Stream.concat(firstCounts.stream(), pushedCounts.stream()).forEach(counts -> {
            synchronized (counts) {
                sum.decisionMicros.add(counts.decisionMicros);
                sum.timelyCount += counts.timelyCount;
                sum.provenLeakCount += counts.provenLeakCount;
            }
        });
        return sum;
    }

    /** Returns the times from the schedule to the first decided verdict. */
    Histogram getDecisionMicros() {
        return sumCounts().decisionMicros;
    }

    Share countTimelyDecisions(double minPassing) {
        return new Share(sumCounts().timelyCount, expectsDecisions() ? traffic.getSize() : 0, minPassing, 1);
    }

    Share countProvenLeaks(double minPassing) {
        long expectedCount = IntStream.range(0, expectedLeaks.length)
                .parallel()
                .map(index -> expectedLeaks[index])
                .sum();
        return new Share(sumCounts().provenLeakCount, expectedCount, minPassing, 1);
    }
}
