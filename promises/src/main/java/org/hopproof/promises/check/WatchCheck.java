package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.Disconnect;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;
import org.hopproof.promises.history.Topology;

/** P4 for the result that a router keeps for a watched route, and that no route stays undecided at the end. */
final class WatchCheck {
    private static final long SAMPLE_INTERVAL_MS = 1000;

    private record Sample(int asn, long timeMs) {}

    private final History history;
    private final Report report;
    private final Map<Host, Map<List<Integer>, Result>> currentResults = new HashMap<>();
    private final Map<Sample, Set<Set<Integer>>> freshProviders = new HashMap<>();
    private int finalRouteCount;

    WatchCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    void checkWatchedRoutes() {
        long pushCount = 0;
        for (Event event : history.events) {
            if (event instanceof Result result
                    && !result.path().isEmpty()
                    && (result.request() == Request.ANNOUNCE || result.request() == Request.PUSH)) {
                pushCount += result.request() == Request.PUSH ? 1 : 0;
                Result previous = getRoutes(result.host()).put(result.path(), result);
                if (previous != null) {
                    checkInterval(previous, result.receivedMs());
                }
            } else if (event instanceof Disconnect disconnect) {
                getRoutes(disconnect.host()).values().forEach(result -> checkInterval(result, disconnect.timeMs()));
                getRoutes(disconnect.host()).clear();
            }
        }
        int expectedCount = history.load.hosts().stream()
                .mapToInt(host -> Topology.listRoutes(host.asn()).size())
                .sum();
        if (finalRouteCount != expectedCount) {
            report.addViolation(
                    Promise.PROGRESS,
                    "of " + expectedCount + " routes, too few were watched at the end",
                    finalRouteCount);
        }
        report.addFigure("%,d watched routes, %,d pushed results".formatted(expectedCount, pushCount));
    }

    private Map<List<Integer>, Result> getRoutes(Host host) {
        return currentResults.computeIfAbsent(host, key -> new HashMap<>());
    }

    private void checkInterval(Result result, long endMs) {
        long loadEndMs = history.load.endMs();
        if (result.receivedMs() <= loadEndMs && loadEndMs < endMs) {
            finalRouteCount++;
            List<Oracle> oracles = createFreshOracles(result.path(), loadEndMs);
            if ((result.verdict() != Verdict.VALID && oracles.stream().allMatch(Oracle::isValleyFree))
                    || (!result.leakProven() && oracles.stream().allMatch(Oracle::isLeakProven))) {
                report.addViolation(Promise.PROGRESS, "a watched route is undecided at the end", result);
            }
        }
        long firstSampleMs = (result.receivedMs() / SAMPLE_INTERVAL_MS + 1) * SAMPLE_INTERVAL_MS;
        for (long timeMs = firstSampleMs; timeMs < endMs; timeMs += SAMPLE_INTERVAL_MS) {
            List<Oracle> oracles = createFreshOracles(result.path(), timeMs);
            if ((result.verdict() == Verdict.VALID && oracles.stream().noneMatch(Oracle::isValleyFree))
                    || (result.leakProven() && oracles.stream().noneMatch(Oracle::isLeakProven))) {
                report.addViolation(Promise.P4_FRESHNESS, "a watched route's result is outdated at " + timeMs, result);
                return;
            }
        }
    }

    /** Returns an oracle for each combination of the policies that P4 allows at {@code timeMs}. */
    private List<Oracle> createFreshOracles(List<Integer> path, long timeMs) {
        List<List<Set<Integer>>> combinations = List.of(List.of());
        for (int asn : path) {
            List<List<Set<Integer>>> extended = new ArrayList<>();
            for (Set<Integer> providers : freshProviders.computeIfAbsent(
                    new Sample(asn, timeMs), key -> history.getPolicy(asn).getFreshProviders(timeMs))) {
                for (List<Set<Integer>> combination : combinations) {
                    List<Set<Integer>> copy = new ArrayList<>(combination);
                    copy.add(providers);
                    extended.add(copy);
                }
            }
            combinations = extended;
        }
        return combinations.stream()
                .map(combination -> new Oracle(
                        path, (asn, subject) -> Oracle.getTrueAnswer(asn, subject, combination.get(path.indexOf(asn)))))
                .toList();
    }
}
