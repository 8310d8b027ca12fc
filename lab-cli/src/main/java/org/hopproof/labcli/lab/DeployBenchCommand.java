package org.hopproof.labcli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.formats.input.TextLines;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.PlannedFault;
import org.hopproof.lab.bench.Scenario;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.deploy.Deployment;
import org.hopproof.lab.deploy.Worker;
import org.hopproof.lab.deploy.WorkerReport;
import org.hopproof.labcli.bench.BenchOptions;
import org.hopproof.labcli.bench.ReportPrinter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code deploy bench} command. */
@Command(
        name = "bench",
        description = "Runs this machine's share of one or more scenarios. Give every machine the same options.")
final class DeployBenchCommand implements Callable<Integer> {
    private static final long MAX_LEAD_SECONDS = 86_400;

    /** A machine wakes its load generator and its host less often, and the wait still counts as latency. */
    private static final double DEFAULT_SEND_INTERVAL_MILLIS = 4;

    /** One scenario with its load: from the command line, or one line of {@code --phases}. */
    static final class ScenarioOptions {
        @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = "A load scenario of 'bench'.")
        private @Nullable String scenario;

        @Option(
                names = "--lost-hosts",
                split = ",",
                paramLabel = "NAME",
                description = "Processes whose machines you will stop during the phase, such as host-3,site=asia.")
        private List<String> lostNames = new ArrayList<>();

        @Option(names = "--gap", paramLabel = "SECONDS", description = "The idle time before each phase (default: 8).")
        private @Nullable Double gapSeconds;

        @Mixin
        private BenchOptions load;

        BenchParameters createParameters(Deployment deployment) {
            if (scenario == null) {
                throw new BadInputException("the scenario is missing");
            }
            BenchParameters parameters = new BenchParameters(Labels.parse(Scenario.class, "scenario", scenario));

            parameters.condition = deployment.condition();
            parameters.sendIntervalMillis = DEFAULT_SEND_INTERVAL_MILLIS;
            parameters.gapSeconds = gapSeconds == null ? parameters.gapSeconds : gapSeconds;
            parameters.addFaults(PlannedFault.Type.EXTERNAL, lostNames);
            load.applyTo(parameters);
            return parameters;
        }
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private DeployCommand.CommonOptions common;

    @Option(names = "--lab", required = true, paramLabel = "DIR", description = "As given to 'deploy start'.")
    private Path labDirectory;

    @Option(
            names = "--start-at",
            paramLabel = "SECONDS",
            description = "The start, in Unix time (default: when all machines are ready).")
    private @Nullable Long startSeconds;

    @Mixin
    private DeployCommand.BarrierOptions barrier;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The report, for 'deploy merge'. Compressed if FILE ends in .gz.")
    private Path outputFile;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "The seed of the traffic (default: a new one for each run).")
    private @Nullable Long seed;

    @Option(
            names = "--skip-verifiers",
            paramLabel = "N",
            description =
                    "The verifiers that earlier runs on these hosts have used (default: as the last run saved it).")
    private @Nullable Integer skippedVerifierCount;

    @Option(
            names = "--phases",
            paramLabel = "FILE",
            description = "In place of SCENARIO: one scenario a line, with its load options.")
    private @Nullable Path phasesFile;

    @Mixin
    private ScenarioOptions single;

    @Override
    public Integer call() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        if (startSeconds != null && (startSeconds < nowSeconds || startSeconds > nowSeconds + MAX_LEAD_SECONDS)) {
            throw new BadInputException(
                    "--start-at " + startSeconds + " is not within the next day; the time is " + nowSeconds);
        }
        if (Files.isDirectory(outputFile)
                || !Files.isWritable(outputFile.toAbsolutePath().resolveSibling("."))) {
            throw new BadInputException("--output " + outputFile + " is not a file in a writable directory");
        }
        int barrierPort = barrier.getPort();
        if (skippedVerifierCount != null && skippedVerifierCount < 0) {
            throw new BadInputException("--skip-verifiers " + skippedVerifierCount + " is negative");
        }
        List<BenchParameters> scenarios = readScenarios();
        WorkerReport report = Worker.runBench(
                common.directory,
                Lab.open(labDirectory),
                scenarios,
                new Worker.Options(
                        startSeconds == null ? 0 : 1000 * startSeconds,
                        barrierPort,
                        seed,
                        skippedVerifierCount,
                        outputFile,
                        spec.commandLine().getErr()::println));
        return ReportPrinter.printReport(
                report.report(), common.isJson, spec.commandLine().getOut());
    }

    private List<BenchParameters> readScenarios() throws IOException {
        Deployment deployment = Deployment.load(common.directory);
        if (phasesFile == null) {
            return List.of(single.createParameters(deployment));
        }
        CommandSpec scenarioSpec = CommandSpec.forAnnotatedObject(new ScenarioOptions());
        CommandLine.ParseResult parsed = spec.commandLine().getParseResult();
        if (single.scenario != null
                || scenarioSpec.options().stream().anyMatch(option -> parsed.hasMatchedOption(option.longestName()))) {
            throw new BadInputException("with --phases, the scenarios and their load options belong in " + phasesFile);
        }
        List<BenchParameters> scenarios = new ArrayList<>();
        TextLines.parseFile(phasesFile, line -> {
            try {
                String[] words = line.replaceFirst("\\h*#.*", "").split("\\h+", 0);
                scenarios.add(CommandLine.populateCommand(new ScenarioOptions(), words)
                        .createParameters(deployment));
            } catch (CommandLine.ParameterException e) {
                throw new BadInputException(String.valueOf(e.getMessage()), e);
            }
        });
        if (scenarios.isEmpty()) {
            throw new BadInputException(phasesFile + " lists no scenario");
        }
        return scenarios;
    }
}
