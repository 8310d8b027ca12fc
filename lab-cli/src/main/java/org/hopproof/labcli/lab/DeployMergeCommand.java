package org.hopproof.labcli.lab;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.lab.bench.ReportFormat;
import org.hopproof.lab.deploy.Deployment;
import org.hopproof.lab.deploy.MergedRun;
import org.hopproof.lab.deploy.WorkerReport;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code deploy merge} command. */
@Command(
        name = "merge",
        description = "Merges the machines' reports of one run. Fails if a verdict was wrong, a load generator started"
                + " late, a verifier was not cold, or a machine that was not named as lost has no complete report.")
final class DeployMergeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DeployCommand.CommonOptions common;

    @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The files that 'deploy bench' wrote.")
    private List<Path> reportFiles;

    @Override
    public Integer call() throws IOException {
        List<WorkerReport> reports = new ArrayList<>();
        for (Path file : reportFiles) {
            reports.add(WorkerReport.load(file));
        }
        MergedRun run = MergedRun.merge(Deployment.load(common.directory), reports);
        PrintWriter output = spec.commandLine().getOut();
        if (common.isJson) {
            ObjectNode object = ReportFormat.toJson(run.report())
                    .putPOJO("lost_machines", run.lostMachines())
                    .putPOJO("missing_machines", run.missingMachines())
                    .putPOJO("outliers", run.outliers());
            output.println(Json.MAPPER.writeValueAsString(object));
        } else {
            for (MergedRun.Outliers phase : run.outliers()) {
                output.println(phase.phase() + ": most misses " + phase.misses());
                output.println("  busiest, in percent " + phase.busyPercent());
                output.println("  latest start, in ms " + phase.startDelayMs());
            }
            ReportFormat.toLines(run.report()).forEach(output::println);
            output.println(
                    "%d machines reported, %d lost as planned, %d missing; the next run needs --skip-verifiers %d"
                            .formatted(
                                    reports.size(),
                                    run.lostMachines().size(),
                                    run.missingMachines().size(),
                                    run.report().usedVerifierCount()));
        }
        if (!run.missingMachines().isEmpty()) {
            spec.commandLine()
                    .getErr()
                    .println("error: no complete report from " + String.join(", ", run.missingMachines()));
        }
        return run.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
