package org.hopproof.lab.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.hopproof.net.Json;

/** Derives rates and percentiles from a {@link BenchReport}, as JSON or as text. */
public final class ReportFormat {
    private static final List<String> PERCENTILES = List.of("50", "90", "99", "99.9", "99.99");
    private static final double GIB = 1 << 30;

    private ReportFormat() {}

    public static ObjectNode toJson(BenchReport report) {
        ObjectNode json = Json.MAPPER.valueToTree(report);
        json.put("wrong_count", report.sumWrongCounts());
        report.findFailures().forEach(json.putArray("failures")::add);
        json.put("summary", summarizeRun(report));
        ArrayNode phases = json.putArray("phases");
        report.phases().forEach(phase -> phases.add(toJson(phase)));
        return json;
    }

    private static ObjectNode toJson(PhaseReport phase) {
        ResourceUsage usage = phase.usage();
        ObjectNode json = Json.MAPPER.createObjectNode().put("name", phase.name());
        json.put("passed", phase.hasPassed()).put("wrong_count", phase.wrongCount());
        phase.wrongExamples().forEach(json.putArray("wrong_examples")::add);
        ArrayNode traffic = json.putArray("traffic");
        phase.traffic().forEach(part -> traffic.add(toJson(part)));
        json.setAll(Json.MAPPER.<ObjectNode>valueToTree(usage));
        json.remove(List.of("cpu_millis", "resident_bytes"));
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
        Histogram latencies = traffic.decodeLatencyMicros();
        json.put("offered_rate", traffic.computeOfferedRate());
        json.put("decided_in_time_rate", traffic.decidedInTimeCount() / traffic.durationSeconds());
        json.put("decided_in_time_share", traffic.computeDecidedShare());
        json.put("answered_in_time_share", computeAnsweredShare(traffic));
        json.put("new_hops_per_update", divide(traffic.newHopCount(), traffic.offeredCount()));
        ObjectNode latencyMillis = json.putObject("latency_ms");
        PERCENTILES.forEach(percentile -> latencyMillis.put("p" + percentile, getMillis(latencies, percentile)));
        latencyMillis.put("max", getMillis(latencies, "100"));
        return json;
    }

    /** Returns the text for people; its last line summarizes the run. */
    public static List<String> toLines(BenchReport report) {
        List<String> lines = new ArrayList<>();
        lines.add(report.describeRun() + ", " + report.coreCount() + " cores");
        for (PhaseReport phase : report.phases()) {
            lines.add("");
            lines.add(phase.name());
            phase.traffic().forEach(traffic -> addTraffic(traffic, lines));
            addUsage(phase, lines);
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
                "  %s: %,d updates in %.1f s, %.2f new hops per update",
                traffic.name(),
                traffic.offeredCount(),
                traffic.durationSeconds(),
                divide(traffic.newHopCount(), traffic.offeredCount())));
        lines.add(format(
                "    offered %,.0f/s, decided in time %,.0f/s (%s), answered in time %s",
                traffic.computeOfferedRate(),
                traffic.decidedInTimeCount() / traffic.durationSeconds(),
                formatShare(traffic.computeDecidedShare()),
                formatShare(computeAnsweredShare(traffic))));
        Histogram latencies = traffic.decodeLatencyMicros();
        lines.add("    latency ms: "
                + PERCENTILES.stream()
                        .map(percentile -> format("p%s %.2f, ", percentile, getMillis(latencies, percentile)))
                        .collect(Collectors.joining())
                + format("max %.2f", getMillis(latencies, "100")));
        lines.add("    misses: " + (traffic.misses().isEmpty() ? "none" : formatCounts(traffic.misses())));
        if (!traffic.missesBySecond().isEmpty()) {
            lines.add("    misses by second: "
                    + traffic.missesBySecond().entrySet().stream()
                            .sorted(Comparator.comparing(entry -> Integer.valueOf(entry.getKey())))
                            .map(entry -> format("%s: %,d", entry.getKey(), entry.getValue()))
                            .collect(Collectors.joining(", ")));
        }
    }

    private static void addUsage(PhaseReport phase, List<String> lines) {
        ResourceUsage usage = phase.usage();
        lines.add(format(
                "  questions: %,d sent (%.2f per update), %,d answers verified, in %.2f s",
                usage.questionCount(),
                divide(usage.questionCount(), phase.sumOfferedCounts()),
                usage.answerCount(),
                usage.elapsedMillis() / 1e3));
        lines.add(format(
                "  CPU s: %s; %.2f us per question, %.2f us per update; machines %.0f%% busy",
                formatByKind(usage.cpuMillis(), 1e3),
                usage.computeCpuMicrosPer(usage.questionCount()),
                usage.computeCpuMicrosPer(phase.sumOfferedCounts()),
                100 * usage.computeCpuShare(usage.machineCpuMillis())));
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

    static String summarizePhase(PhaseReport phase) {
        List<String> parts = new ArrayList<>();
        for (TrafficReport traffic : phase.traffic()) {
            parts.add(format(
                    "%s %,.0f/s decided in time (%s), p99.9 %.1f ms",
                    traffic.name(),
                    traffic.decidedInTimeCount() / traffic.durationSeconds(),
                    formatShare(traffic.computeDecidedShare()),
                    getMillis(traffic.decodeLatencyMicros(), "99.9")));
        }
        ResourceUsage usage = phase.usage();
        parts.add(format(
                "%,d questions at %.2f us", usage.questionCount(), usage.computeCpuMicrosPer(usage.questionCount())));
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
