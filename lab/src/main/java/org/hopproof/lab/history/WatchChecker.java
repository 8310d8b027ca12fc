package org.hopproof.lab.history;

import java.util.HashMap;
import java.util.Map;
import org.hopproof.core.verdict.Verdict;

/**
 * Checks the verdict that a router holds for a watched route, once a second for as long as no other replaces it. A
 * decided one, and {@code leak_proven} with any verdict, must be right under policies of the last 30 s (P4), and one that a fault caused must end with the fault.
 * A route has no verdict while its session is down, and a paused host cannot push. Not thread-safe.
 */
final class WatchChecker {
    private static final int SAMPLE_INTERVAL_MILLIS = 1_000;

    /** A node evaluates an undecided route every second. */
    private static final int RETRY_MILLIS = 2_000;

    private record HeldVerdict(
            Verdict verdict, boolean isLeakProven, boolean isSettled, String description, int sinceMillis) {}

    private final Commitments commitments;
    private final FaultTimeline timeline;
    private final boolean checksDeadlines;
    private final Violations violations;
    private final Map<Route, HeldVerdict> heldVerdicts = new HashMap<>();

    WatchChecker(Commitments commitments, FaultTimeline timeline, boolean checksDeadlines, Violations violations) {
        this.commitments = commitments;
        this.timeline = timeline;
        this.checksDeadlines = checksDeadlines;
        this.violations = violations;
    }

    /** Replaces the held verdict of {@code route} with its latest result. */
    void replaceVerdict(Route route, boolean isSettled, int receivedMillis) {
        HeldVerdict previous = heldVerdicts.put(
                route,
                new HeldVerdict(route.verdict, route.isLeakProven, isSettled, route.describeResult(), receivedMillis));
        if (previous != null) {
            checkInterval(route, previous, receivedMillis);
        }
    }

    void finishCheck(int endMillis) {
        heldVerdicts.forEach((route, held) -> checkInterval(route, held, endMillis));
    }

    private void checkInterval(Route route, HeldVerdict held, int endMillis) {
        if (held.verdict == Verdict.REFUSED) {
            return;
        }
        // All routes are sampled at the same times, so that they share the lookup of the policies.
        for (long time = (held.sinceMillis / SAMPLE_INTERVAL_MILLIS + 1L) * SAMPLE_INTERVAL_MILLIS;
                time < endMillis;
                time += SAMPLE_INTERVAL_MILLIS) {
            int nowMillis = (int) time;
            if (!timeline.isPaused(route.verifier, nowMillis) && isStale(route, held, nowMillis)) {
                violations.addViolation(
                        Promise.P4,
                        nowMillis,
                        () -> held.description
                                + ": the watched route keeps a result that no policy of the last 30 s gives");
                return;
            }
            if (checksDeadlines
                    && !held.isSettled
                    && nowMillis - held.sinceMillis >= RETRY_MILLIS
                    && !timeline.isWatchExcused(route, nowMillis, nowMillis)) {
                violations.addViolation(
                        Promise.PROGRESS,
                        nowMillis,
                        () -> held.description + ": the watched route is undecided for "
                                + (nowMillis - held.sinceMillis) + " ms and needs no failed process");
                return;
            }
        }
    }

    /** A fault may withhold a decision or a proof, but never keeps one alive. */
    private boolean isStale(Route route, HeldVerdict held, int nowMillis) {
        int fromMillis = nowMillis - SafetyChecker.MAX_STALE_MILLIS;
        boolean isComplete = held.isSettled
                && (held.verdict.isDecided() || !timeline.isWatchExcused(route, nowMillis - RETRY_MILLIS, nowMillis));
        if (isComplete
                && !commitments.findVerdicts(route, fromMillis, nowMillis).contains(held.verdict)) {
            return true;
        }
        return held.verdict == Verdict.UNKNOWN
                && (isComplete || held.isLeakProven)
                && !commitments.allowsLeakProven(route, held.isLeakProven, fromMillis, nowMillis);
    }
}
