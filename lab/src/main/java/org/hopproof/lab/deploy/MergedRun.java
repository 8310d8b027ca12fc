package org.hopproof.lab.deploy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchReport;

/**
 * The reports of one run on every machine, merged.
 *
 * @param report the sum over the machines that are not excluded
 * @param excludedMachines machines that the user leaves out; they need no report
 * @param excludedWrongCount the wrong results in the reports that those did write
 * @param lostMachines machines whose report ends at a phase that names one of their processes as lost
 * @param missingMachines the other machines without a complete report; their load and verdicts are unaccounted for
 * @param breakdowns for each phase, its parts
 */
public record MergedRun(
        BenchReport report,
        List<String> excludedMachines,
        long excludedWrongCount,
        List<String> lostMachines,
        List<String> missingMachines,
        List<PhaseBreakdown> breakdowns) {

    public static MergedRun merge(Deployment deployment, List<WorkerReport> reports, Set<String> excludedMachines) {
        Map<String, WorkerReport> reportsByMachine = indexReports(deployment, reports);
        List<WorkerReport> included = reports.stream()
                .filter(report -> !excludedMachines.contains(report.machine()))
                .toList();
        BenchReport merged = included.stream()
                .map(WorkerReport::report)
                .reduce(BenchReport::merge)
                .orElseThrow(() -> new BadInputException("there is no report to merge"));
        List<String> lost = new ArrayList<>();
        List<String> missing = new ArrayList<>();
        deployment.processNames().forEach((machine, processNames) -> {
            WorkerReport report = reportsByMachine.get(machine);
            int phaseCount = report == null ? 0 : report.report().phases().size();
            boolean isComplete = report != null
                    && report.isComplete()
                    && phaseCount == merged.phases().size();
            if (!isComplete && !excludedMachines.contains(machine)) {
                boolean isLost = merged.phases().stream()
                        .limit(phaseCount + 1L)
                        .anyMatch(phase -> !Collections.disjoint(processNames, phase.lostProcesses()));
                (isLost ? lost : missing).add(machine);
            }
        });
        return new MergedRun(
                merged,
                List.copyOf(excludedMachines),
                reports.stream()
                                .mapToLong(report -> report.report().sumWrongCounts())
                                .sum()
                        - merged.sumWrongCounts(),
                lost,
                missing,
                IntStream.range(0, merged.phases().size())
                        .mapToObj(index -> PhaseBreakdown.collect(deployment, included, index))
                        .toList());
    }

    private static Map<String, WorkerReport> indexReports(Deployment deployment, List<WorkerReport> reports) {
        Map<String, WorkerReport> reportsByMachine = new HashMap<>();
        for (WorkerReport report : reports) {
            deployment.getProcessNames(report.machine());
            if (report.startWallMillis() != reports.get(0).startWallMillis()) {
                throw new BadInputException("the reports of " + reports.get(0).machine() + " and " + report.machine()
                        + " are of different runs: their start times differ");
            }
            if (reportsByMachine.put(report.machine(), report) != null) {
                throw new BadInputException("machine " + report.machine() + " has two reports");
            }
        }
        return reportsByMachine;
    }

    /** Returns whether every surviving machine reported, no phase has failed, and no machine had a wrong result. */
    public boolean hasPassed() {
        return missingMachines.isEmpty()
                && excludedWrongCount == 0
                && report.findFailures().isEmpty();
    }
}
