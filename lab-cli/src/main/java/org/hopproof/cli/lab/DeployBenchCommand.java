package org.hopproof.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hopproof.cli.bench.BenchOptions;
import org.hopproof.cli.bench.ReportPrinter;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.Scenario;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.deploy.Worker;
import org.hopproof.lab.deploy.WorkerReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code deploy bench} command. */
@Command(
        name = "bench",
        description = "Runs this machine's share of a scenario. Give every machine the same options and start time.")
final class DeployBenchCommand implements Callable<Integer> {
    private static final long MAX_LEAD_SECONDS = 86_400;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "A load scenario of 'bench', except reset-failure.")
    private String scenario;

    @Mixin
    private DeployCommand.CommonOptions common;

    @Option(names = "--lab", required = true, paramLabel = "DIR", description = "As given to 'deploy start'.")
    private Path labDirectory;

    @Option(names = "--start-at", required = true, paramLabel = "SECONDS", description = "The start, in Unix time.")
    private long startSeconds;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The report, for 'deploy merge'.")
    private Path outputFile;

    @Option(names = "--seed", paramLabel = "S", description = "The seed of the traffic (default: the start time).")
    private long seed = -1;

    @Option(
            names = "--lost-hosts",
            split = ",",
            paramLabel = "NAME",
            description = "Processes that you will stop during the run, such as host-3,log-0. Paths that cross them"
                    + " are counted apart, and their machines need not report.")
    private List<String> lostHosts = new ArrayList<>();

    @Mixin
    private BenchOptions load;

    @Override
    public Integer call() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        if (startSeconds < nowSeconds || startSeconds > nowSeconds + MAX_LEAD_SECONDS) {
            throw new BadInputException(
                    "--start-at " + startSeconds + " is not within the next day; the time is " + nowSeconds);
        }
        if (Files.isDirectory(outputFile)
                || !Files.isWritable(outputFile.toAbsolutePath().resolveSibling("."))) {
            throw new BadInputException("--output " + outputFile + " is not a file in a writable directory");
        }
        BenchParameters parameters = load.createParameters(
                Labels.parse(Scenario.class, "scenario", scenario), seed == -1 ? startSeconds : seed);
        parameters.lostHosts = Set.copyOf(lostHosts);
        parameters.progress = spec.commandLine().getErr()::println;
        WorkerReport report =
                Worker.runBench(common.directory, Lab.open(labDirectory), parameters, 1000 * startSeconds);
        report.save(outputFile);
        return ReportPrinter.printReport(
                report.report(), common.isJson, spec.commandLine().getOut());
    }
}
