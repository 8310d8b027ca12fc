package org.hopproof.lab.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.ResultInspector;

/**
 * Follows the announced routes whose first result is no verdict until a pushed change decides them, and checks both
 * results. Add all traffic before any starts. Each route must stay on one driver thread.
 */
final class LateVerdicts {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private record Part(Traffic traffic, Supplier<ResultInspector> checkers, boolean[] undecidedFlags) {}

    private final VerdictChecker checker;
    private final List<Part> parts = new ArrayList<>();
    private final LongAdder undecidedCount = new LongAdder();
    private final LongAdder lateCount = new LongAdder();

    LateVerdicts(VerdictChecker checker) {
        this.checker = checker;
    }

    /** Returns the inspectors for the first results of {@code traffic}, whose route ids no other traffic may use. */
    Supplier<ResultInspector> addTraffic(Traffic traffic) {
        Part part = new Part(traffic, checker.createInspectors(traffic), new boolean[traffic.getSize()]);
        parts.add(part);
        return () -> {
            ResultInspector inspector = part.checkers.get();
            return (index, result, latencyNanos) -> {
                inspector.onResult(index, result, latencyNanos);
                if (!result.verdict.isDecided()) {
                    part.undecidedFlags[index] = true;
                    undecidedCount.increment();
                }
            };
        };
    }

    ChangeInspector createChangeInspector() {
        List<ResultInspector> inspectors =
                parts.stream().map(part -> part.checkers.get()).toList();
        return (verifierAsn, routeId, result) -> {
            for (int partIndex = 0; partIndex < inspectors.size(); partIndex++) {
                Part part = parts.get(partIndex);
                int index = (int) (routeId - part.traffic.firstRouteId());
                if (index >= 0 && index < part.undecidedFlags.length) {
                    inspectors.get(partIndex).onResult(index, result, 0);
                    if (part.undecidedFlags[index] && result.verdict.isDecided()) {
                        part.undecidedFlags[index] = false;
                        lateCount.increment();
                    }
                }
            }
        };
    }

    long getUndecidedCount() {
        return undecidedCount.sum();
    }

    long countMissing() {
        return undecidedCount.sum() - lateCount.sum();
    }

    /** Waits until no verdict is missing, or none has arrived for {@code timeout}. Returns the time of the last one. */
    long awaitVerdicts(Duration timeout) {
        long progressNanos = System.nanoTime();
        for (long count = countMissing(); count > 0 && System.nanoTime() - progressNanos < timeout.toNanos(); ) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            long previousCount = count;
            count = countMissing();
            progressNanos = count < previousCount ? System.nanoTime() : progressNanos;
        }
        return progressNanos;
    }
}
