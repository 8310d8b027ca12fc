package org.hopproof.lab.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;

/**
 * Checks progress. In each span of the {@link FaultTimeline}, 99.9% of the updates that no fault exempts must be
 * decided within the deadline. Whatever the latency, some second after the last fault must have no undecided update. A
 * path that the policies themselves leave Unknown counts as decided when the result gives that reason, and has {@code leak_proven} if they prove a leak. Not thread-safe.
 */
public final class ProgressChecker {
    static final int DEADLINE_MILLIS = 200;

    private static final double MAX_MISS_SHARE = 0.001;

    /**
     * The updates of one span that no fault exempts.
     *
     * @param misses counts by reason, or under {@code late} if the verdict was decided
     * @param missesBySecond counts by the second in which the update was sent
     */
    public record SpanReport(
            String name,
            int startMillis,
            long requiredCount,
            Map<String, Long> misses,
            Map<Integer, Long> missesBySecond) {
        long getMissCount() {
            return misses.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    /** The updates that were sent in one second. */
    private static final class Second {
        long decidedCount;
        long undecidedCount;
    }

    private final FaultTimeline timeline;
    private final Commitments commitments;
    private final int[] spanStarts;
    private final long[] requiredCounts;
    private final List<Map<String, Long>> misses = new ArrayList<>();
    private final List<Map<Integer, Long>> missesBySecond = new ArrayList<>();
    private final int lastReadyMillis;
    private final Map<Integer, Second> finalSeconds = new TreeMap<>();

    ProgressChecker(History history, FaultTimeline timeline, Commitments commitments) {
        this.timeline = timeline;
        this.commitments = commitments;
        spanStarts = timeline.getSpans().stream()
                .mapToInt(FaultTimeline.Span::startMillis)
                .toArray();
        requiredCounts = new long[spanStarts.length];
        timeline.getSpans().forEach(span -> {
            misses.add(new TreeMap<>());
            missesBySecond.add(new TreeMap<>());
        });
        lastReadyMillis = history.getEvents(Event.Fault.class).stream()
                .mapToInt(Event.Fault::readyMillis)
                .max()
                .orElse(0);
    }

    /** Returns whether {@code reason} follows from the policies and not from a fault. */
    public static boolean isPolicyReason(Reason reason) {
        return reason == Reason.PEERING_UNCONFIRMED
                || reason == Reason.ROLE_CONFLICT
                || reason == Reason.NO_COMMITMENT
                || reason == Reason.NEIGHBOR_UNLISTED;
    }

    /** Returns whether the latest result of {@code route} is all that a healthy federation can give. */
    boolean isSettled(Route route) {
        if (route.verdict.isDecided() || !isPolicyReason(route.reason)) {
            return route.verdict.isDecided();
        }
        if (route.isDecidable == null) {
            route.isDecidable =
                    !commitments.findVerdicts(route, 0, Integer.MAX_VALUE).contains(Verdict.UNKNOWN);
        }
        if (route.isAlwaysLeak == null) {
            route.isAlwaysLeak = !commitments.allowsLeakProven(route, false, 0, Integer.MAX_VALUE);
        }
        return !route.isDecidable && (route.isLeakProven || !route.isAlwaysLeak);
    }

    void countResult(Route route, int sentMillis, int receivedMillis) {
        boolean isSettled = isSettled(route);
        if (sentMillis >= lastReadyMillis) {
            Second second = finalSeconds.computeIfAbsent(sentMillis / 1000, key -> new Second());
            second.decidedCount += route.verdict.isDecided() ? 1 : 0;
            second.undecidedCount += isSettled ? 0 : 1;
        }
        if (timeline.isExempt(route, sentMillis, sentMillis + DEADLINE_MILLIS)) {
            return;
        }
        int position = Arrays.binarySearch(spanStarts, sentMillis);
        int span = position >= 0 ? position : -position - 2;
        requiredCounts[span]++;
        if (!isSettled || receivedMillis - sentMillis > DEADLINE_MILLIS) {
            misses.get(span).merge(isSettled ? "late" : Labels.format(route.reason), 1L, Long::sum);
            missesBySecond.get(span).merge(sentMillis / 1000, 1L, Long::sum);
        }
    }

    List<SpanReport> finishCheck(boolean checksDeadlines, Violations violations) {
        if (finalSeconds.values().stream().noneMatch(second -> second.decidedCount > 0 && second.undecidedCount == 0)) {
            violations.addViolation(
                    Promise.PROGRESS, lastReadyMillis, () -> "no second after the last fault has every update decided");
        }
        List<SpanReport> reports = new ArrayList<>();
        for (int span = 0; span < spanStarts.length; span++) {
            SpanReport report = new SpanReport(
                    timeline.getSpans().get(span).name(),
                    spanStarts[span],
                    requiredCounts[span],
                    misses.get(span),
                    missesBySecond.get(span));
            reports.add(report);
            if (checksDeadlines && report.getMissCount() > MAX_MISS_SHARE * report.requiredCount()) {
                violations.addViolation(
                        Promise.PROGRESS,
                        report.startMillis(),
                        () -> String.format(
                                Locale.ROOT,
                                "%s, %,d of %,d updates that need no failed process missed: %s; by second: %s",
                                report.name(),
                                report.getMissCount(),
                                report.requiredCount(),
                                report.misses(),
                                report.missesBySecond()));
            }
        }
        return reports;
    }
}
