package org.hopproof.lab.deploy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.hopproof.lab.bench.PhaseReport;
import org.hopproof.lab.bench.ReportFormat;
import org.hopproof.lab.cluster.Counter;

/** One phase of a run by site, by machine and by relay, from which its misses can be explained. Immutable. */
public final class PhaseBreakdown {
    /**
     * The highest values of a phase, by machine with its processes, in descending order. Values of 0 are left out.
     *
     * @param missesByRelay the misses of the hosts that prefer each relay
     */
    public record Outliers(
            String phase,
            Map<String, Long> misses,
            Map<String, Long> missesByRelay,
            Map<String, Long> busyPercent,
            Map<String, Long> gcMs,
            Map<String, Long> startDelayMs) {}

    private final Map<String, PhaseReport> reportsByMachine = new LinkedHashMap<>();
    private final Map<String, PhaseReport> reportsBySite = new TreeMap<>();
    private final Map<String, Long> missesByRelay = new HashMap<>();

    private PhaseBreakdown() {}

    /** At least one of {@code reports} must have the phase {@code phaseIndex}. */
    static PhaseBreakdown collect(Deployment deployment, List<WorkerReport> reports, int phaseIndex) {
        PhaseBreakdown breakdown = new PhaseBreakdown();
        for (WorkerReport report : reports) {
            if (phaseIndex < report.report().phases().size()) {
                PhaseReport phase = report.report().phases().get(phaseIndex);
                List<String> names = deployment.getProcessNames(report.machine());
                breakdown.reportsByMachine.put(report.machine() + " " + names, phase);
                breakdown.reportsBySite.merge(deployment.sites().get(report.machine()), phase, PhaseReport::merge);
                names.stream()
                        .flatMap(name -> deployment.relayNames().getOrDefault(name, List.of()).stream()
                                .limit(1))
                        .forEach(relay -> breakdown.missesByRelay.merge(relay, phase.countMisses(), Long::sum));
            }
        }
        return breakdown;
    }

    public Map<String, PhaseReport> getReportsBySite() {
        return reportsBySite;
    }

    /** Returns up to {@code count} machines or relays for each figure. */
    public Outliers findOutliers(int count) {
        return new Outliers(
                reportsBySite.values().iterator().next().name(),
                findHighest(reportsByMachine, PhaseReport::countMisses, count),
                findHighest(missesByRelay, missCount -> missCount, count),
                findHighest(
                        reportsByMachine,
                        phase -> Math.round(100
                                * phase.usage().computeCpuShare(phase.usage().machineCpuMillis())),
                        count),
                findHighest(
                        reportsByMachine,
                        phase -> phase.usage().getIncrease(Counter.HOST_GC_MILLIS)
                                + phase.usage().getIncrease(Counter.RELAY_GC_MILLIS),
                        count),
                findHighest(
                        reportsByMachine, phase -> phase.maxima().getOrDefault(PhaseReport.START_DELAY, 0L), count));
    }

    private static <T> Map<String, Long> findHighest(Map<String, T> values, ToLongFunction<T> figure, int count) {
        Map<String, Long> highest = new LinkedHashMap<>();
        values.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey(), figure.applyAsLong(entry.getValue())))
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .forEachOrdered(entry -> highest.put(entry.getKey(), entry.getValue()));
        return highest;
    }

    /** Returns the text for people, with up to {@code outlierCount} machines for each figure. */
    public List<String> toLines(int outlierCount) {
        Outliers outliers = findOutliers(outlierCount);
        List<String> lines = new ArrayList<>(List.of(outliers.phase()));
        if (reportsBySite.size() > 1) {
            reportsBySite.forEach(
                    (site, phase) -> lines.add("  site " + site + ": " + ReportFormat.summarizeTraffic(phase)));
        }
        lines.add("  machines with misses: "
                + reportsByMachine.values().stream()
                        .filter(phase -> phase.countMisses() > 0)
                        .count() + " of " + reportsByMachine.size());
        outliers.misses().forEach((machine, missCount) -> {
            PhaseReport phase = requireNonNull(reportsByMachine.get(machine));
            lines.add("    " + machine + ": " + missCount + "; " + ReportFormat.describeStalls(phase.usage()));
            phase.traffic().stream()
                    .filter(traffic -> traffic.passingShare() > 0
                            && !traffic.missesByTime().isEmpty())
                    .forEach(traffic -> lines.add("      " + ReportFormat.describeWorstIntervals(traffic)));
        });
        lines.add("  misses by preferred relay " + outliers.missesByRelay());
        lines.add("  busiest, in percent " + outliers.busyPercent());
        lines.add("  most garbage collection, in ms " + outliers.gcMs());
        lines.add("  latest start, in ms " + outliers.startDelayMs());
        return lines;
    }
}
