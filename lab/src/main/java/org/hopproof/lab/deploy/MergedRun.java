package org.hopproof.lab.deploy;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchReport;

/**
 * The reports of one run on every machine, merged.
 *
 * @param lostMachines machines without a report that run a process which the run named as lost
 * @param missingMachines the other machines without a report; their load and verdicts are unaccounted for
 */
public record MergedRun(BenchReport report, List<String> lostMachines, List<String> missingMachines) {
    public static MergedRun merge(Deployment deployment, List<WorkerReport> reports) {
        if (reports.isEmpty()) {
            throw new BadInputException("there is no report to merge");
        }
        WorkerReport first = reports.get(0);
        Set<String> reported = new HashSet<>();
        for (WorkerReport report : reports) {
            deployment.getProcessNames(report.machine());
            if (report.startWallMillis() != first.startWallMillis()
                    || !report.lostHosts().equals(first.lostHosts())) {
                throw new BadInputException("the reports of " + first.machine() + " and " + report.machine()
                        + " are of different runs: their start times or lost hosts differ");
            }
            if (!reported.add(report.machine())) {
                throw new BadInputException("machine " + report.machine() + " has two reports");
            }
        }
        List<String> unreported = deployment.processNames().keySet().stream()
                .filter(machine -> !reported.contains(machine))
                .toList();
        List<String> lost = unreported.stream()
                .filter(machine -> !Collections.disjoint(deployment.getProcessNames(machine), first.lostHosts()))
                .toList();
        return new MergedRun(
                reports.stream()
                        .map(WorkerReport::report)
                        .reduce(BenchReport::merge)
                        .orElseThrow(),
                lost,
                unreported.stream().filter(machine -> !lost.contains(machine)).toList());
    }

    /** Returns whether every surviving machine reported and no verdict was wrong. */
    public boolean hasPassed() {
        return missingMachines.isEmpty() && !report.hasWrongVerdict();
    }
}
