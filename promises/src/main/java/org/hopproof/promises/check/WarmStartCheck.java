package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;

/** A host that starts while all relays and other hosts are paused decides paths from its saved answers. */
final class WarmStartCheck {
    /** The name of such a fault. Only that host runs between its start and its end. */
    static final String FAULT_NAME = "isolated start";

    private WarmStartCheck() {}

    static void checkStarts(History history, List<Fault> faults, Report report) {
        for (Fault fault : faults) {
            if (fault.name().equals(FAULT_NAME)) {
                long decidedCount = history.selectEvents(Result.class).stream()
                        .filter(result -> result.sentMs() > fault.startMs() && result.receivedMs() < fault.endMs())
                        .filter(result -> result.verdict() == Verdict.VALID || result.verdict() == Verdict.INVALID)
                        .filter(result -> result.citations().stream()
                                .anyMatch(citation ->
                                        citation.asn() != result.host().asn()))
                        .count();
                report.addFigure("%,d results were decided from saved answers".formatted(decidedCount));
                if (decidedCount == 0) {
                    report.addViolation(Promise.WARM_START, "no result cites a saved answer", fault);
                }
            }
        }
    }
}
