package org.hopproof.lab.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.net.Json;

/** Derives rates and percentiles from a {@link BenchReport}, as JSON or as text. */
public final class ReportFormat {
    private static final List<String> PERCENTILES = List.of("50", "90", "99", "99.9", "99.99");
    private static final double GIB = 1 << 30;
    private static final double MB = 1e6;
    private static final int WORST_INTERVAL_COUNT = 6;

    private ReportFormat() {}

    public static ObjectNode toJson(BenchReport report) {
        return toJson(report, 0);
    }

    /** @param relayMegabits see {@link TimeTable#of} */
    public static ObjectNode toJson(BenchReport report, double relayMegabits) {
        ObjectNode json = Json.MAPPER.valueToTree(report);
        json.put("wrong_count", report.sumWrongCounts());
        report.findFailures().forEach(json.putArray("failures")::add);
        json.put("summary", summarizeRun(report));
        ArrayNode phases = json.putArray("phases");
        report.phases()
                .forEach(phase -> phases.add(toJson(phase).putPOJO("time_table", TimeTable.of(phase, relayMegabits))));
        return json;
    }

    public static ObjectNode toJson(PhaseReport phase) {
        ResourceUsage usage = phase.usage();
        ObjectNode json = Json.MAPPER.createObjectNode().put("name", phase.name());
        json.put("passed", phase.hasPassed()).put("wrong_count", phase.wrongCount());
        phase.wrongExamples().forEach(json.putArray("wrong_examples")::add);
        ArrayNode traffic = json.putArray("traffic");
        phase.traffic().forEach(part -> traffic.add(toJson(part)));
        json.setAll(Json.MAPPER.<ObjectNode>valueToTree(usage));
        json.remove(List.of("cpu_millis", "resident_bytes"));
        json.put("question_count", usage.questionCount());
        json.put("answer_count", usage.getIncrease(Counter.VERIFIED_ANSWERS));
        json.put("first_traffic", isFirstTraffic(usage));
        phase.shares()
                .forEach((name, share) -> json.putObject(name)
                        .put("count", share.count())
                        .put("total", share.total())
                        .put("share", share.computeRatio()));
        putPercentiles(TrafficReport.decodeHistogram(phase.decisionMicros()), json.putObject("decision_ms"));
        usage.cpuMillis().forEach((kind, millis) -> json.put(kind + "_cpu_millis", millis));
        usage.residentBytes().forEach((kind, bytes) -> json.put(kind + "_bytes", bytes));
        json.put("load_cpu_share", usage.computeCpuShare(usage.loadCpuMillis()));
        json.put("machine_cpu_share", usage.computeCpuShare(usage.machineCpuMillis()));
        json.put("questions_per_update", divide(usage.questionCount(), phase.sumOfferedCounts()));
        json.put("cpu_us_per_question", usage.computeCpuMicrosPer(usage.questionCount()));
        json.put("cpu_us_per_update", usage.computeCpuMicrosPer(phase.sumOfferedCounts()));
        phase.collectFigures().forEach(json::put);
        return json;
    }

    private static ObjectNode toJson(TrafficReport traffic) {
        ObjectNode json = Json.MAPPER.valueToTree(traffic);
        json.remove("latency_micros");
        json.put("distinct_links", traffic.distinctLinks().count());
        ObjectNode missesBySecond = json.putObject("misses_by_second");
        countMissesBySecond(traffic).forEach(missesBySecond::put);
        json.put("offered_rate", traffic.computeOfferedRate());
        json.put("decided_in_time_rate", traffic.decidedInTimeCount() / traffic.durationSeconds());
        json.put("decided_in_time_share", traffic.computeDecidedShare());
        json.put("answered_in_time_share", computeAnsweredShare(traffic));
        json.put("new_hops_per_update", divide(traffic.newHopCount(), traffic.offeredCount()));
        putPercentiles(traffic.decodeLatencyMicros(), json.putObject("latency_ms"));
        return json;
    }

    private static void putPercentiles(Histogram micros, ObjectNode json) {
        PERCENTILES.forEach(percentile -> json.put("p" + percentile, getMillis(micros, percentile)));
        json.put("max", getMillis(micros, "100"));
    }

    private static String formatPercentiles(Histogram micros) {
        return PERCENTILES.stream()
                        .map(percentile -> format("p%s %.2f, ", percentile, getMillis(micros, percentile)))
                        .collect(Collectors.joining())
                + format("max %.2f", getMillis(micros, "100"));
    }

    private static Map<String, Long> countMissesBySecond(TrafficReport traffic) {
        Map<String, Long> counts = new LinkedHashMap<>();
        traffic.missesByTime()
                .forEach((millis, causes) -> causes.values()
                        .forEach(count -> counts.merge(String.valueOf(millis / 1000), count, Long::sum)));
        return counts;
    }

    private static boolean isFirstTraffic(ResourceUsage usage) {
        return usage.getEndValue(Counter.SENT_QUESTIONS) == usage.questionCount();
    }

    /** Returns the text for people; its last line summarizes the run. */
    public static List<String> toLines(BenchReport report) {
        return toLines(report, 0);
    }

    /** @param relayMegabits see {@link TimeTable#of} */
    public static List<String> toLines(BenchReport report, double relayMegabits) {
        List<String> lines = new ArrayList<>();
        lines.add(report.describeRun() + ", " + report.coreCount() + " cores");
        for (PhaseReport phase : report.phases()) {
            lines.add("");
            lines.add(phase.name());
            phase.traffic().forEach(traffic -> addTraffic(traffic, lines));
            addAnswers(phase, lines);
            addUsage(phase, lines);
            lines.addAll(TimeTable.of(phase, relayMegabits).toLines());
            phase.collectFigures()
                    .forEach((name, value) -> lines.add(format("  %s: %,d", name.replace('_', ' '), value)));
            phase.wrongExamples().forEach(example -> lines.add("  WRONG: " + example));
        }
        lines.add("");
        report.findFailures().forEach(failure -> lines.add("FAILED: " + failure));
        lines.add(summarizeRun(report));
        return lines;
    }

    private static void addTraffic(TrafficReport traffic, List<String> lines) {
        lines.add(format(
                "  %s: %,d updates in %.1f s, %.2f new hops per update, over %,d distinct links",
                traffic.name(),
                traffic.offeredCount(),
                traffic.durationSeconds(),
                divide(traffic.newHopCount(), traffic.offeredCount()),
                traffic.distinctLinks().count()));
        lines.add(format(
                "    offered %,.0f/s, decided in time %,.0f/s (%s), answered in time %s",
                traffic.computeOfferedRate(),
                traffic.decidedInTimeCount() / traffic.durationSeconds(),
                formatShare(traffic.computeDecidedShare()),
                formatShare(computeAnsweredShare(traffic))));
        lines.add("    latency ms: " + formatPercentiles(traffic.decodeLatencyMicros()));
        lines.add("    misses: " + (traffic.misses().isEmpty() ? "none" : formatCounts(traffic.misses())));
        if (traffic.stalledMissCount() > 0) {
            lines.add(format("    of these while their load generator stalled: %,d", traffic.stalledMissCount()));
        }
        if (!traffic.missesByTime().isEmpty()) {
            lines.add("    misses by second: " + formatCounts(countMissesBySecond(traffic)));
            lines.add("    most misses: " + describeWorstIntervals(traffic));
        }
    }

    /** Returns the intervals of 100 ms with the most misses, in order of time and with their causes. */
    public static String describeWorstIntervals(TrafficReport traffic) {
        return traffic.missesByTime().entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().values().stream()
                        .mapToLong(count -> count)
                        .sum()))
                .limit(WORST_INTERVAL_COUNT)
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> format("at %.1f s %s", entry.getKey() / 1e3, formatCounts(entry.getValue())))
                .collect(Collectors.joining("; "));
    }

    /** Adds what was cold, where the answers came from, and what became of the watched routes. */
    private static void addAnswers(PhaseReport phase, List<String> lines) {
        ResourceUsage usage = phase.usage();
        lines.add("  cold: "
                + (Long.valueOf(0).equals(phase.sums().get(PhaseReport.WARM_VERIFIERS))
                        ? "every verifier"
                        : "not every verifier")
                + (isFirstTraffic(usage) ? "; the first traffic of the hosts" : "; the hosts had traffic before"));
        lines.add(format(
                "  questions: %,d sent (%.2f per update), %,d answers verified, in %.2f s",
                usage.questionCount(),
                divide(usage.questionCount(), phase.sumOfferedCounts()),
                usage.getIncrease(Counter.VERIFIED_ANSWERS),
                usage.elapsedMillis() / 1e3));
        long relayCount = usage.getEndValue(Counter.RELAYS);
        if (relayCount > 0) {
            lines.add(format(
                    "  relays: %d, each with %,.0f bundles in %,.1f MB; lookups: %,d hits, %,d misses, %,d awaited",
                    relayCount,
                    divide(usage.getEndValue(Counter.STORED_BUNDLES), relayCount),
                    divide(usage.getEndValue(Counter.STORED_BUNDLE_BYTES), relayCount) / MB,
                    usage.getIncrease(Counter.LOOKUP_HITS),
                    usage.getIncrease(Counter.LOOKUP_MISSES),
                    usage.getIncrease(Counter.AWAITED_LOOKUPS)));
            lines.add(format(
                    "  bundle traffic of all relays, MB: %,.1f received, %,.1f sent; since their start %,.1f and %,.1f",
                    usage.getIncrease(Counter.RECEIVED_BUNDLE_BYTES) / MB,
                    usage.getIncrease(Counter.SENT_BUNDLE_BYTES) / MB,
                    usage.getEndValue(Counter.RECEIVED_BUNDLE_BYTES) / MB,
                    usage.getEndValue(Counter.SENT_BUNDLE_BYTES) / MB));
        }
        phase.shares().forEach((name, share) -> {
            if (share.total() > 0) {
                lines.add(format(
                        "  %s: %s (%,d of %,d)%s",
                        name.replace('_', ' '),
                        formatShare(share.computeRatio()),
                        share.count(),
                        share.total(),
                        share.hasPassed() ? "" : ", missed"));
            }
        });
        Histogram decisions = TrafficReport.decodeHistogram(phase.decisionMicros());
        if (decisions.getTotalCount() > 0) {
            lines.add(format(
                    "  %,d watched routes decided after ms: %s",
                    decisions.getTotalCount(), formatPercentiles(decisions)));
        }
    }

    /** Returns the machines' CPU use, and what else holds up their hosts and relays. */
    public static String describeStalls(ResourceUsage usage) {
        return format(
                "%.0f%% busy, %.0f%% stolen; garbage collection and compilation ms: hosts %,d and %,d, relays %,d and %,d",
                100 * usage.computeCpuShare(usage.machineCpuMillis()),
                100 * usage.computeCpuShare(usage.stolenCpuMillis()),
                usage.getIncrease(Counter.HOST_GC_MILLIS),
                usage.getIncrease(Counter.HOST_COMPILATION_MILLIS),
                usage.getIncrease(Counter.RELAY_GC_MILLIS),
                usage.getIncrease(Counter.RELAY_COMPILATION_MILLIS));
    }

    private static void addUsage(PhaseReport phase, List<String> lines) {
        ResourceUsage usage = phase.usage();
        lines.add(format(
                "  CPU s: %s; %.2f us per question, %.2f us per update",
                formatByKind(usage.cpuMillis(), 1e3),
                usage.computeCpuMicrosPer(usage.questionCount()),
                usage.computeCpuMicrosPer(phase.sumOfferedCounts())));
        lines.add(
                "  CPU us per question: " + formatByKind(usage.cpuMillis(), Math.max(1, usage.questionCount()) / 1e3));
        lines.add("  machines: " + describeStalls(usage));
        lines.add(format(
                "  load generator: %.1f CPU s, %.1f%% of the cores; garbage collection %d ms, compilation %d ms",
                usage.loadCpuMillis() / 1e3,
                100 * usage.computeCpuShare(usage.loadCpuMillis()),
                usage.loadGcMillis(),
                usage.loadCompilationMillis()));
        lines.add(format(
                "  memory GiB: %s; hosts at the start %.2f, load generator heap %.2f",
                formatByKind(usage.residentBytes(), GIB), usage.hostStartBytes() / GIB, usage.loadHeapBytes() / GIB));
    }

    private static String formatByKind(Map<String, Long> values, double unit) {
        return values.entrySet().stream()
                .map(entry -> format("%ss %.2f", entry.getKey(), entry.getValue() / unit))
                .collect(Collectors.joining(", "));
    }

    private static String summarizeRun(BenchReport report) {
        return format("%s: %,d wrong | ", report.scenario(), report.sumWrongCounts())
                + report.phases().stream().map(ReportFormat::summarizePhase).collect(Collectors.joining(" | "));
    }

    /** Returns the rate, the share and the tail latency of each traffic. */
    public static String summarizeTraffic(PhaseReport phase) {
        List<String> parts = new ArrayList<>();
        for (TrafficReport traffic :
                phase.traffic().stream().filter(part -> part.offeredCount() > 0).toList()) {
            parts.add(format(
                    "%s %,.0f/s decided in time (%s), p99.9 %.1f ms",
                    traffic.name(),
                    traffic.decidedInTimeCount() / traffic.durationSeconds(),
                    formatShare(traffic.computeDecidedShare()),
                    getMillis(traffic.decodeLatencyMicros(), "99.9")));
        }
        return parts.isEmpty() ? "no traffic" : String.join("; ", parts);
    }

    static String summarizePhase(PhaseReport phase) {
        List<String> parts = new ArrayList<>(List.of(summarizeTraffic(phase)));
        ResourceUsage usage = phase.usage();
        parts.add(format(
                "%,d questions at %.2f us", usage.questionCount(), usage.computeCpuMicrosPer(usage.questionCount())));
        phase.shares().forEach((name, share) -> {
            if (!share.hasPassed()) {
                parts.add(name + " " + formatShare(share.computeRatio()));
            }
        });
        parts.add(format("load generator %.1f%%", 100 * usage.computeCpuShare(usage.loadCpuMillis())));
        if (!phase.maxima().isEmpty()) {
            parts.add(formatCounts(phase.maxima()));
        }
        String outcome = phase.hasPassed() ? " passed: " : phase.findFailures().isEmpty() ? " missed: " : " FAILED: ";
        return phase.name() + outcome + String.join("; ", parts);
    }

    /** Returns the share of updates that got any result, Unknown and refused included, by the deadline. */
    private static double computeAnsweredShare(TrafficReport traffic) {
        return divide(traffic.answeredInTimeCount(), traffic.offeredCount());
    }

    private static double getMillis(Histogram latencies, String percentile) {
        return latencies.getValueAtPercentile(Double.parseDouble(percentile)) / 1e3;
    }

    private static double divide(long numerator, long denominator) {
        return denominator == 0 ? 0 : (double) numerator / denominator;
    }

    /** Rounds down, so that a run with a miss never shows 100%. */
    private static String formatShare(double share) {
        return format("%.3f%%", Math.floor(share * 1e5) / 1e3);
    }

    private static String formatCounts(Map<String, Long> counts) {
        return counts.entrySet().stream()
                .map(entry -> format("%s %,d", entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
