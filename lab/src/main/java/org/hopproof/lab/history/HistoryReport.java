package org.hopproof.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.hopproof.lab.history.ProgressChecker.SpanReport;

/**
 * The outcome of checking one history.
 *
 * @param faults counts by process kind and fault kind
 * @param results counts by verdict and reason
 * @param examples the first violations of each promise
 */
public record HistoryReport(
        long seed,
        int replicaCount,
        int durationMillis,
        Map<String, Long> faults,
        Map<String, Long> results,
        long pushedCount,
        long acknowledgedCommitCount,
        long indeterminateCommitCount,
        long logReadCount,
        long answeredQuestionCount,
        long refusedQuestionCount,
        boolean deadlinesChecked,
        List<SpanReport> spans,
        Map<Promise, Long> violations,
        List<String> examples) {

    /** Returns the report for people. The last line is a summary. */
    public List<String> toLines() {
        List<String> lines = new ArrayList<>();
        for (SpanReport span : spans) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%6.1f s  %-38s %,11d required  %,9d missed %s",
                    span.startMillis() / 1e3,
                    span.name(),
                    span.requiredCount(),
                    span.getMissCount(),
                    span.misses().isEmpty() ? "" : span.misses()));
        }
        lines.add("faults: " + faults);
        lines.add("results: " + results + ", of which " + pushedCount + " pushed");
        lines.add(String.format(
                Locale.ROOT,
                "commits: %,d acknowledged, %,d indeterminate; log reads: %,d; questions without a token: %,d answered, %,d refused",
                acknowledgedCommitCount,
                indeterminateCommitCount,
                logReadCount,
                answeredQuestionCount,
                refusedQuestionCount));
        lines.addAll(examples);
        lines.add(String.format(
                Locale.ROOT,
                "%s: seed %d, %d replicas, %d s, %d faults, %,d results checked, %,d decided, %s%s",
                violations.isEmpty() ? "PASS" : "FAIL",
                seed,
                replicaCount,
                durationMillis / 1000,
                sumCounts(faults),
                sumCounts(results),
                results.getOrDefault("valid", 0L) + results.getOrDefault("invalid", 0L),
                violations.isEmpty() ? "no violation" : "violations " + violations,
                deadlinesChecked ? "" : " (deadlines not checked)"));
        return lines;
    }

    private static long sumCounts(Map<String, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
