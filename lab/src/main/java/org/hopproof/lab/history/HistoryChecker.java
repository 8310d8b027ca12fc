package org.hopproof.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.ProcessKind;
import org.jspecify.annotations.Nullable;

/** Checks a saved history against every {@link Promise}. It reads nothing but the history's files. */
public final class HistoryChecker {
    private final Violations violations = new Violations();
    private final SafetyChecker safety;
    private final ProgressChecker progress;
    private final WatchChecker watches;
    private final long[][] resultCounts = new long[Verdict.values().length][Reason.values().length];
    private long pushedCount;

    private HistoryChecker(History history, boolean checksDeadlines) {
        history.getEvents(Event.Failure.class)
                .forEach(failure -> violations.addViolation(failure.promise(), failure.timeMillis(), failure::message));
        Commitments commitments = new Commitments(history, violations);
        LogChecker.checkReads(history, commitments, violations);
        Placement placement = new Placement(history);
        BudgetChecker.checkQuestions(history, commitments, placement, violations);
        FaultTimeline timeline = new FaultTimeline(history, placement);
        safety = new SafetyChecker(history, commitments, violations);
        progress = new ProgressChecker(history, timeline, commitments);
        watches = new WatchChecker(commitments, timeline, checksDeadlines, violations);
    }

    /** Without {@code checksDeadlines}, progress is required only eventually, as suits an overloaded machine. */
    public static HistoryReport checkHistory(Path directory, boolean checksDeadlines) throws IOException {
        History history = History.load(directory);
        HistoryChecker checker = new HistoryChecker(history, checksDeadlines);
        ResultReader.readResults(
                directory.resolve(History.RESULT_FILE_NAME), history.getEnd().resultCount(), checker::checkResult);
        checker.watches.finishCheck(history.getEnd().timeMillis());
        return checker.createReport(history, checksDeadlines);
    }

    private void checkResult(
            ResultKind kind, Route route, int sentMillis, int receivedMillis, @Nullable Result result) {
        safety.checkResult(kind, route, sentMillis, receivedMillis, result);
        if (kind == ResultKind.VERIFY) {
            progress.countResult(route, sentMillis, receivedMillis);
        } else {
            watches.replaceVerdict(route, progress.isSettled(route), receivedMillis);
        }
        resultCounts[route.verdict.ordinal()][route.reason.ordinal()]++;
        pushedCount += kind == ResultKind.PUSH && route.verdict != Verdict.REFUSED ? 1 : 0;
    }

    private HistoryReport createReport(History history, boolean checksDeadlines) {
        List<ProgressChecker.SpanReport> spans = progress.finishCheck(checksDeadlines, violations);
        List<Event.Commit> commits = history.getEvents(Event.Commit.class);
        long indeterminateCount =
                commits.stream().filter(commit -> commit.epoch() == 0).count();
        List<Event.Questions> batches = history.getEvents(Event.Questions.class);
        return new HistoryReport(
                history.getStart().seed(),
                history.getStart().replicaCount(),
                history.getEnd().timeMillis(),
                history.getEvents(Event.Fault.class).stream()
                        .collect(Collectors.groupingBy(
                                HistoryChecker::describeFault, TreeMap::new, Collectors.counting())),
                countResults(),
                pushedCount,
                commits.size() - indeterminateCount,
                indeterminateCount,
                history.getEvents(Event.LogRead.class).size(),
                batches.stream().mapToLong(batch -> batch.answered().length).sum(),
                batches.stream().mapToLong(batch -> batch.refused().length).sum(),
                checksDeadlines,
                spans,
                violations.getCounts(),
                violations.getExamples());
    }

    private static String describeFault(Event.Fault fault) {
        boolean isHost = fault.process().startsWith(Labels.format(ProcessKind.HOST));
        return fault.kind().isRelayFault()
                ? fault.kind().toString()
                : Labels.format(isHost ? ProcessKind.HOST : ProcessKind.LOG) + " " + fault.kind();
    }

    private Map<String, Long> countResults() {
        Map<String, Long> counts = new TreeMap<>();
        for (Verdict verdict : Verdict.values()) {
            for (Reason reason : Reason.values()) {
                long count = resultCounts[verdict.ordinal()][reason.ordinal()];
                if (count > 0) {
                    String suffix = verdict.isDecided() ? "" : " " + Labels.format(reason);
                    counts.merge(Labels.format(verdict) + suffix, count, Long::sum);
                }
            }
        }
        return counts;
    }
}
