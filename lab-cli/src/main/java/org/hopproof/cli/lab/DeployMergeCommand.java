package org.hopproof.cli.lab;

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
        description = "Merges the machines' reports of one run. Fails if a verdict was wrong, or if a machine that"
                + " was not named as lost has no report.")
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
                    .putPOJO("missing_machines", run.missingMachines());
            output.println(Json.MAPPER.writeValueAsString(object));
        } else {
            ReportFormat.toLines(run.report()).forEach(output::println);
            output.println("%d machines reported, %d lost as planned, %d missing"
                    .formatted(
                            reports.size(),
                            run.lostMachines().size(),
                            run.missingMachines().size()));
        }
        if (!run.missingMachines().isEmpty()) {
            spec.commandLine().getErr().println("error: no report from " + String.join(", ", run.missingMachines()));
        }
        return run.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
