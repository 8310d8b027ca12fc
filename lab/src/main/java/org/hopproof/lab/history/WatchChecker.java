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

    private record LatestVerdict(
            Verdict verdict, boolean isLeakProven, boolean isSettled, String description, int sinceMillis) {}

    private final Commitments commitments;
    private final FaultTimeline timeline;
    private final boolean checksDeadlines;
    private final Violations violations;
    private final Map<Route, LatestVerdict> latestVerdicts = new HashMap<>();

    WatchChecker(Commitments commitments, FaultTimeline timeline, boolean checksDeadlines, Violations violations) {
        this.commitments = commitments;
        this.timeline = timeline;
        this.checksDeadlines = checksDeadlines;
        this.violations = violations;
    }

    /** Replaces the recorded verdict of {@code route} with its latest result. */
    void replaceVerdict(Route route, boolean isSettled, int receivedMillis) {
        LatestVerdict previous = latestVerdicts.put(
                route,
                new LatestVerdict(
                        route.verdict, route.isLeakProven, isSettled, route.describeResult(), receivedMillis));
        if (previous != null) {
            checkInterval(route, previous, receivedMillis);
        }
    }

    void finishCheck(int endMillis) {
        latestVerdicts.forEach((route, latest) -> checkInterval(route, latest, endMillis));
    }

    private void checkInterval(Route route, LatestVerdict latest, int endMillis) {
        if (latest.verdict == Verdict.REFUSED) {
            return;
        }
        // All routes are sampled at the same times, so that they share the lookup of the policies.
        for (long time = (latest.sinceMillis / SAMPLE_INTERVAL_MILLIS + 1L) * SAMPLE_INTERVAL_MILLIS;
                time < endMillis;
                time += SAMPLE_INTERVAL_MILLIS) {
            int nowMillis = (int) time;
            if (!timeline.isPaused(route.verifier, nowMillis) && isStale(route, latest, nowMillis)) {
                violations.addViolation(
                        Promise.P4,
                        nowMillis,
                        () -> latest.description
                                + ": the watched route keeps a result that no policy of the last 30 s gives");
                return;
            }
            if (checksDeadlines
                    && !latest.isSettled
                    && nowMillis - latest.sinceMillis >= RETRY_MILLIS
                    && !timeline.isWatchExempt(route, nowMillis, nowMillis)) {
                violations.addViolation(
                        Promise.PROGRESS,
                        nowMillis,
                        () -> latest.description + ": the watched route is undecided for "
                                + (nowMillis - latest.sinceMillis) + " ms and needs no failed process");
                return;
            }
        }
    }

    /** A fault may withhold a decision or a proof, but never keeps one alive. */
    private boolean isStale(Route route, LatestVerdict latest, int nowMillis) {
        int fromMillis = nowMillis - SafetyChecker.MAX_STALE_MILLIS;
        boolean isComplete = latest.isSettled
                && (latest.verdict.isDecided() || !timeline.isWatchExempt(route, nowMillis - RETRY_MILLIS, nowMillis));
        if (isComplete
                && !commitments.findVerdicts(route, fromMillis, nowMillis).contains(latest.verdict)) {
            return true;
        }
        return latest.verdict == Verdict.UNKNOWN
                && (isComplete || latest.isLeakProven)
                && !commitments.allowsLeakProven(route, latest.isLeakProven, fromMillis, nowMillis);
    }
}
