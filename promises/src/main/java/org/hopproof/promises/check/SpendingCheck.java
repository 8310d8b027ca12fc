package org.hopproof.promises.check;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Topology;

/** G5: a route asks a network about two subjects at most, and no retry spends again. */
final class SpendingCheck {
    static final int GUESSES_PER_CHARGE = 4;

    private static final int MAX_SUBJECT_COUNT = 2;

    private final History history;
    private final Report report;
    private final List<BudgetRead> reads;

    SpendingCheck(History history, Report report) {
        this.history = history;
        this.report = report;
        reads = history.selectEvents(BudgetRead.class);
    }

    void checkSpending() {
        Map<List<Integer>, List<Result>> resultsByPath =
                history.selectGuesses(Topology.FIRST_LOOP_SUBJECT, Topology.FIRST_GUESS - 1).stream()
                        .collect(Collectors.groupingBy(Result::path));
        resultsByPath.forEach(this::checkPath);
        long retryCount = resultsByPath.values().stream()
                .mapToLong(results -> results.stream()
                        .filter(result -> !result.citations().isEmpty())
                        .skip(1)
                        .count())
                .sum();
        if (retryCount == 0) {
            report.addViolation(Promise.COVERAGE, "no path with a loop was answered twice", resultsByPath.size());
        }
        int chargeCount = reads.stream().collect(Collectors.groupingBy(BudgetRead::host)).values().stream()
                .mapToInt(this::checkLedger)
                .sum();
        report.addFigure("%d paths with loops, %,d answered retries, %d charges of all hosts"
                .formatted(resultsByPath.size(), retryCount, chargeCount));
    }

    private void checkPath(List<Integer> path, List<Result> results) {
        int asn = path.get(0);
        Set<Integer> subjects = new TreeSet<>();
        results.forEach(result -> result.citations().forEach(citation -> subjects.add(citation.subject())));
        reads.stream()
                .filter(read -> read.host().asn() == asn)
                .forEach(read -> subjects.addAll(read.chargedSubjects()));
        subjects.retainAll(path);
        if (subjects.size() > MAX_SUBJECT_COUNT) {
            report.addViolation(
                    Promise.G5_SPENDING, "AS" + asn + " answered or charged over 2 subjects of one path", subjects);
        }
    }

    /** A host's spending never falls, and rises only with subjects that are new to it. Returns its charges. */
    private int checkLedger(List<BudgetRead> hostReads) {
        Set<Integer> subjects = new HashSet<>();
        int spentGuessCount = 0;
        for (BudgetRead read : hostReads) {
            int previousSubjectCount = subjects.size();
            subjects.addAll(read.chargedSubjects());
            if (read.spentGuessCount() - spentGuessCount
                    > GUESSES_PER_CHARGE * (subjects.size() - previousSubjectCount)) {
                report.addViolation(Promise.G5_SPENDING, "the host charged a subject that was paid for", read);
            }
            if (read.spentGuessCount() < spentGuessCount) {
                report.addViolation(Promise.P5_BUDGET, "the host had spent " + spentGuessCount + " guesses", read);
            }
            spentGuessCount = read.spentGuessCount();
        }
        return spentGuessCount / GUESSES_PER_CHARGE;
    }
}
