package org.hopproof.labcli.lab;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.ReportFormat;
import org.hopproof.lab.bench.federation.FederationReport;
import org.hopproof.lab.deploy.Deployment;
import org.hopproof.lab.deploy.FederationWorker;
import org.hopproof.lab.deploy.MergedRun;
import org.hopproof.lab.deploy.WorkerReport;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

    @Parameters(
            arity = "1..*",
            paramLabel = "REPORT",
            description = "The files that 'deploy bench' or 'deploy federation' wrote.")
    private List<Path> reportFiles;

    @Option(
            names = "--exclude",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Leaves out machines: by address, by process or as site=NAME. Their wrong verdicts still count.")
    private List<String> excludedNames = new ArrayList<>();

    @Option(
            names = "--outliers",
            paramLabel = "N",
            description = "The worst machines to list for each phase (default: 5).")
    private int outlierCount = 5;

    @Option(
            names = "--relay-mbit",
            paramLabel = "RATE",
            description = "What a relay's machine can send, in Mbit/s. Adds that limit to each phase.")
    private double relayMegabits;

    @Override
    public Integer call() throws IOException {
        if (outlierCount < 0) {
            throw new BadInputException("--outliers " + outlierCount + " is negative");
        }
        if (!(relayMegabits >= 0)) {
            throw new BadInputException("--relay-mbit " + relayMegabits + " is not positive");
        }
        Deployment deployment = Deployment.load(common.directory);
        return deployment.lightMachines().isEmpty() ? mergeScenarios(deployment) : mergeFederation(deployment);
    }

    private int mergeFederation(Deployment deployment) throws IOException {
        FederationReport report = FederationWorker.mergeReports(reportFiles);
        spec.commandLine().getOut().println(common.isJson ? Json.MAPPER.writeValueAsString(report) : report.toText());
        int machineCount = deployment.processNames().size();
        if (report.machineCount() != machineCount) {
            spec.commandLine()
                    .getErr()
                    .println("error: " + report.machineCount() + " reports were given for " + machineCount
                            + " machines");
            return ExitCode.SOFTWARE;
        }
        return report.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private int mergeScenarios(Deployment deployment) throws IOException {
        List<WorkerReport> reports = new ArrayList<>();
        for (Path file : reportFiles) {
            reports.add(WorkerReport.load(file));
        }
        MergedRun run = MergedRun.merge(deployment, reports, deployment.selectMachines(excludedNames));
        PrintWriter output = spec.commandLine().getOut();
        if (common.isJson) {
            ObjectNode object = ReportFormat.toJson(run.report(), relayMegabits)
                    .putPOJO("lost_machines", run.lostMachines())
                    .putPOJO("missing_machines", run.missingMachines())
                    .putPOJO("excluded_machines", run.excludedMachines())
                    .putPOJO(
                            "outliers",
                            run.breakdowns().stream()
                                    .map(phase -> phase.findOutliers(outlierCount))
                                    .toList());
            ObjectNode sites = object.putObject("sites");
            run.breakdowns()
                    .forEach(phase -> phase.getReportsBySite()
                            .forEach((site, report) ->
                                    sites.withArrayProperty(site).add(ReportFormat.toJson(report))));
            output.println(Json.MAPPER.writeValueAsString(object));
        } else {
            run.breakdowns().forEach(phase -> phase.toLines(outlierCount).forEach(output::println));
            ReportFormat.toLines(run.report(), relayMegabits).forEach(output::println);
            output.println("%d machines reported, %d excluded, %d lost as planned, %d missing; %d verifiers are used"
                    .formatted(
                            reports.size(),
                            run.excludedMachines().size(),
                            run.lostMachines().size(),
                            run.missingMachines().size(),
                            run.report().usedVerifierCount()));
        }
        if (!run.missingMachines().isEmpty()) {
            spec.commandLine()
                    .getErr()
                    .println("error: no complete report from " + String.join(", ", run.missingMachines()));
        }
        if (run.excludedWrongCount() > 0) {
            spec.commandLine()
                    .getErr()
                    .println("error: the excluded machines had " + run.excludedWrongCount() + " wrong results");
        }
        return run.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
