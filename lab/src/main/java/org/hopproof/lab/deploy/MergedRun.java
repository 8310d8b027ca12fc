package org.hopproof.lab.deploy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.lab.bench.PhaseReport;

/**
 * The reports of one run on every machine, merged.
 *
 * @param lostMachines machines whose report ends at a phase that names one of their processes as lost
 * @param missingMachines the other machines without a complete report; their load and verdicts are unaccounted for
 * @param outliers for each phase, the machines that did worst
 */
public record MergedRun(
        BenchReport report, List<String> lostMachines, List<String> missingMachines, List<Outliers> outliers) {
    private static final int OUTLIER_COUNT = 5;

    /** The highest values of a phase, by machine with its processes, in descending order. Values of 0 are left out. */
    public record Outliers(
            String phase, Map<String, Long> misses, Map<String, Long> busyPercent, Map<String, Long> startDelayMs) {}

    public static MergedRun merge(Deployment deployment, List<WorkerReport> reports) {
        if (reports.isEmpty()) {
            throw new BadInputException("there is no report to merge");
        }
        WorkerReport first = reports.get(0);
        Map<String, WorkerReport> reportsByMachine = new HashMap<>();
        for (WorkerReport report : reports) {
            deployment.getProcessNames(report.machine());
            if (report.startWallMillis() != first.startWallMillis()) {
                throw new BadInputException("the reports of " + first.machine() + " and " + report.machine()
                        + " are of different runs: their start times differ");
            }
            if (reportsByMachine.put(report.machine(), report) != null) {
                throw new BadInputException("machine " + report.machine() + " has two reports");
            }
        }
        BenchReport merged = reports.stream()
                .map(WorkerReport::report)
                .reduce(BenchReport::merge)
                .orElseThrow();
        List<String> lost = new ArrayList<>();
        List<String> missing = new ArrayList<>();
        deployment.processNames().forEach((machine, processNames) -> {
            WorkerReport report = reportsByMachine.get(machine);
            int phaseCount = report == null ? 0 : report.report().phases().size();
            if (report == null
                    || !report.isComplete()
                    || phaseCount < merged.phases().size()) {
                boolean isLost = merged.phases().stream()
                        .limit(phaseCount + 1L)
                        .anyMatch(phase -> !Collections.disjoint(processNames, phase.lostProcesses()));
                (isLost ? lost : missing).add(machine);
            }
        });
        List<Outliers> outliers = IntStream.range(0, merged.phases().size())
                .mapToObj(index -> findOutliers(
                        deployment, reports, merged.phases().get(index).name(), index))
                .toList();
        return new MergedRun(merged, lost, missing, outliers);
    }

    private static Outliers findOutliers(Deployment deployment, List<WorkerReport> reports, String name, int index) {
        Map<String, PhaseReport> phases = new HashMap<>();
        for (WorkerReport report : reports) {
            if (index < report.report().phases().size()) {
                phases.put(
                        report.machine() + " " + deployment.getProcessNames(report.machine()),
                        report.report().phases().get(index));
            }
        }
        return new Outliers(
                name,
                findHighest(phases, PhaseReport::countMisses),
                findHighest(
                        phases,
                        phase -> Math.round(100
                                * phase.usage().computeCpuShare(phase.usage().machineCpuMillis()))),
                findHighest(phases, phase -> phase.maxima().getOrDefault(PhaseReport.START_DELAY, 0L)));
    }

    private static Map<String, Long> findHighest(Map<String, PhaseReport> phases, Function<PhaseReport, Long> figure) {
        Map<String, Long> highest = new LinkedHashMap<>();
        phases.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey(), figure.apply(entry.getValue())))
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(OUTLIER_COUNT)
                .forEachOrdered(entry -> highest.put(entry.getKey(), entry.getValue()));
        return highest;
    }

    /** Returns whether every surviving machine reported, and no phase has failed. */
    public boolean hasPassed() {
        return missingMachines.isEmpty() && report.findFailures().isEmpty();
    }
}
