package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Stall;
import org.hopproof.promises.history.Event.Verdict;

/** In each fault, and between the faults, 99.9% of the updates to the other machines are decided within 200 ms. The routers of a failed host miss updates for 1 s at most. */
final class AvailabilityCheck {
    /** A fault's period includes this time after its end, in which restarted processes catch up. */
    static final long RECOVERY_MS = 15_000;

    private static final long DEADLINE_MS = 200;
    private static final long FAILOVER_MS = 1000;

    private final History history;
    private final Report report;
    private final List<Result> results;
    private final List<Change> changes;
    private final List<Stall> stalls;
    private final List<Rotation> rotations;

    AvailabilityCheck(History history, List<Rotation> rotations, Report report) {
        this.rotations = rotations;
        this.history = history;
        this.report = report;
        results = history.selectEvents(Result.class).stream()
                .filter(result -> result.request() == Request.VERIFY)
                .toList();
        changes = history.selectEvents(Change.class);
        stalls = history.selectEvents(Stall.class);
    }

    void checkPeriods(List<Fault> faults) {
        report.addFigure("%,d changes, %,d acknowledged"
                .formatted(
                        changes.size(),
                        changes.stream().filter(Change::wasAcknowledged).count()));
        report.addFigure("start_s  updates  in_time  changes  period, and the causes of its misses");
        long timeMs = history.load.startMs();
        for (int i = 0; i < faults.size(); i++) {
            Fault fault = faults.get(i);
            checkPeriod(new Fault(timeMs, fault.startMs() - DEADLINE_MS, false, Set.of(), "no fault"));
            long nextMs = i + 1 < faults.size() ? faults.get(i + 1).startMs() - DEADLINE_MS : history.load.endMs();
            timeMs = Math.min(fault.endMs() + RECOVERY_MS, nextMs);
            checkPeriod(
                    new Fault(fault.startMs() - DEADLINE_MS, timeMs, fault.isOutage(), fault.machines(), fault.name()));
        }
        if (timeMs >= history.load.endMs()) {
            report.addViolation(
                    Promise.PROGRESS, "the load ended before the recovery from the last fault", history.load.endMs());
        }
        checkPeriod(new Fault(timeMs, history.load.endMs(), false, Set.of(), "no fault"));
    }

    private void checkPeriod(Fault period) {
        if (period.endMs() <= period.startMs()) {
            return;
        }
        long updateCount = 0;
        long missCount = 0;
        Map<String, Integer> causes = new TreeMap<>();
        Map<Host, List<Result>> failedHostResults = new HashMap<>();
        for (Result result : results) {
            if (!isInPeriod(result.sentMs(), period)) {
                continue;
            }
            if (period.machines().contains(result.host().machine())) {
                failedHostResults
                        .computeIfAbsent(result.host(), key -> new ArrayList<>())
                        .add(result);
            } else {
                updateCount++;
                if (isMiss(result)) {
                    missCount++;
                    causes.merge(isDecided(result) ? "late" : result.reason(), 1, Integer::sum);
                } else if (!isDecided(result)) {
                    causes.merge("exempt_in_key_rotation", 1, Integer::sum);
                }
            }
        }
        if (!period.isOutage()) {
            failedHostResults.values().forEach(hostResults -> checkFailover(hostResults, causes));
        }
        if (missCount > 0) {
            stalls.stream()
                    .filter(stall -> isInPeriod(stall.endMs(), period))
                    .forEach(stall -> causes.merge("longest_recorder_stall_ms", (int) stall.durationMs(), Math::max));
        }
        List<Change> sentChanges = changes.stream()
                .filter(change -> isInPeriod(change.sentMs(), period))
                .toList();
        String line = "%7d %8d %7.3f%% %4d/%-4d %s %s"
                .formatted(
                        (period.startMs() - history.load.startMs()) / 1000,
                        updateCount,
                        100.0 * (updateCount - missCount) / Math.max(1, updateCount),
                        sentChanges.stream().filter(Change::wasAcknowledged).count(),
                        sentChanges.size(),
                        period.name(),
                        causes.isEmpty() ? "" : causes);
        report.addFigure(line.stripTrailing());
        if (!period.isOutage() && (updateCount == 0 || missCount * 1000 > updateCount)) {
            report.addViolation(Promise.AVAILABILITY, "under 99.9% were decided in time", line.strip());
        }
    }

    /**
     * The failover lasts from the host's first miss to its last one before the router stops using it for 1 s. Later
     * misses are those of the returned host, which are only counted.
     */
    private void checkFailover(List<Result> hostResults, Map<String, Integer> causes) {
        hostResults.sort(Comparator.comparingLong(Result::sentMs));
        Result firstMiss = null;
        long previousSentMs = 0;
        long failoverMs = 0;
        boolean hasReturned = false;
        for (Result result : hostResults) {
            hasReturned |= previousSentMs != 0 && result.sentMs() - previousSentMs > FAILOVER_MS;
            previousSentMs = result.sentMs();
            if (hasReturned && isMiss(result)) {
                causes.merge("exempt_on_returned_host", 1, Integer::sum);
            } else if (isMiss(result)) {
                firstMiss = firstMiss == null ? result : firstMiss;
                failoverMs = result.sentMs() - firstMiss.sentMs();
            }
        }
        causes.merge("failover_ms", (int) failoverMs, Math::max);
        if (firstMiss != null && failoverMs > FAILOVER_MS) {
            report.addViolation(Promise.FAILOVER, "updates were missed for " + failoverMs + " ms from", firstMiss);
        }
    }

    private boolean isMiss(Result result) {
        return result.receivedMs() - result.sentMs() > DEADLINE_MS
                || !(isDecided(result) || rotations.stream().anyMatch(rotation -> rotation.allowsUnknown(result)));
    }

    private static boolean isInPeriod(long timeMs, Fault period) {
        return timeMs >= period.startMs() && timeMs < period.endMs();
    }

    /** Unknown counts only where it is the right verdict: a dropped link leaves a fully cited path neither valid nor a leak. */
    private static boolean isDecided(Result result) {
        if (result.verdict() == Verdict.VALID || result.verdict() == Verdict.INVALID) {
            return true;
        }
        Oracle oracle = ResultCheck.createOracle(result);
        return (result.reason().equals("peering_unconfirmed") || result.reason().equals("neighbor_unlisted"))
                && oracle.hasDroppedLink()
                && oracle.isEveryHopProven()
                && !oracle.isValleyFree()
                && !oracle.isLeakProven();
    }
}
