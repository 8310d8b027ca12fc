package org.hopproof.promises.check;

import java.util.HashMap;
import java.util.HashSet;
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

/** A stale log holds exactly the watched routes that were rejected before, also if their announcement is repeated. */
final class HoldCheck {
    private final History history;
    private final Report report;
    private final Map<Host, Set<List<Integer>>> rejectedPaths = new HashMap<>();
    private long heldCount;
    private long heldRepetitionCount;

    HoldCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    void checkHolds() {
        for (Event event : history.events) {
            if (event instanceof Result result) {
                checkResult(result);
            } else if (event instanceof Disconnect disconnect) {
                rejectedPaths.remove(disconnect.host());
            }
        }
        report.addFigure(
                "%,d held results, %,d of them for repeated announcements".formatted(heldCount, heldRepetitionCount));
    }

    private void checkResult(Result result) {
        boolean isStale = result.reason().equals("stale_log");
        boolean isWatched = result.request() == Request.ANNOUNCE || result.request() == Request.PUSH;
        Set<List<Integer>> rejected = rejectedPaths.computeIfAbsent(result.host(), key -> new HashSet<>());
        boolean isHoldExpected = isStale && isWatched && rejected.contains(result.path());
        if (result.leakHeld() != isHoldExpected) {
            report.addViolation(
                    Promise.HOLD,
                    isHoldExpected ? "a stale log released a rejection" : "a route is held without cause",
                    result);
        }
        if (isStale && result.leakProven()) {
            report.addViolation(Promise.HOLD, "a stale log proved a leak", result);
        }
        if (result.leakHeld()) {
            heldCount++;
            heldRepetitionCount += result.request() == Request.ANNOUNCE ? 1 : 0;
        }
        if (isWatched && (result.leakProven() || result.leakHeld())) {
            rejected.add(result.path());
        } else if (isWatched && result.verdict() != Verdict.REFUSED) {
            rejected.remove(result.path());
        }
    }
}
