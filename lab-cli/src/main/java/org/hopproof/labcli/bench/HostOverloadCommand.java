package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.HostOverloadBench;
import org.hopproof.lab.bench.HostOverloadReport;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench host-overload} command. It exits with status 1 if a verdict was wrong or a route never got one. */
@Command(name = "host-overload", description = "Floods one pinned host at several rates, with small routers beside.")
final class HostOverloadCommand implements Callable<Integer> {
    private static final int MAX_UPDATE_COUNT = 50_000_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchCommand.LabRunOptions run;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "R",
            description = "The updates/s of each flood (default: 100000,200000,600000,2000000).")
    private List<Integer> rates = List.of(100_000, 200_000, 600_000, 2_000_000);

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each flood (default: 3).")
    private double seconds = 3;

    @Option(names = "--flood", paramLabel = "KIND", description = "resets, or one router's table (default: resets).")
    private HostOverloadBench.Flood flood = HostOverloadBench.Flood.RESETS;

    @Option(names = "--node-cores", paramLabel = "N", description = "The cores of the flooded host (default: 2).")
    private int nodeCoreCount = 2;

    @Override
    public Integer call() throws IOException {
        int maxCoreCount = Runtime.getRuntime().availableProcessors() - 1;
        if (nodeCoreCount < 1 || nodeCoreCount > maxCoreCount) {
            throw new BadInputException("--node-cores " + nodeCoreCount + " is outside the range 1 to " + maxCoreCount);
        }
        for (int rate : rates) {
            if (!(seconds > 0 && rate * seconds >= 1 && rate * seconds <= MAX_UPDATE_COUNT)) {
                throw new BadInputException("--rate " + rate + " for --duration " + seconds
                        + " is outside the range of 1 to " + MAX_UPDATE_COUNT + " updates");
            }
        }
        LabOptions options = new LabOptions();
        options.dedicatedCoreCount = nodeCoreCount;
        options.hostCount = run.hostCount;
        options.replicaCount = run.replicaCount;
        options.jvmOptions = run.jvmOptions == null ? List.of() : run.jvmOptions;
        options.progress = spec.commandLine().getErr()::println;
        HostOverloadReport report = new HostOverloadBench(
                        TopologyGenerator.generate(run.networkCount, run.seed), run.seed, flood, seconds)
                .runInNewLab(rates, options);
        PrintWriter output = spec.commandLine().getOut();
        if (run.isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            printReport(report, output);
        }
        output.flush();
        return report.hasErrors() ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static void printReport(HostOverloadReport report, PrintWriter output) {
        output.printf(
                "host-overload, %s, %d networks, seed %d, a host of %d cores, cold caches, link tokens, %d wrong%n",
                report.flood(), report.networkCount(), report.seed(), report.hostCoreCount(), report.wrongCount());
        report.wrongExamples().forEach(output::println);
        output.println(" offered/s  in time/s  p50 ms  p99.9  host us  small %  p99.9  after %"
                + "  undecided  catch-up s   lost  lag ms");
        for (HostOverloadReport.Row row : report.rates()) {
            output.printf(
                    Locale.ROOT,
                    "%,10d %,10d %7.1f %6.0f %8.2f %8.2f %6.0f %8.2f %,10d %11.1f %,6d %7.0f%n",
                    row.offeredRate(),
                    row.inTimeRate(),
                    row.medianMillis(),
                    row.p999Millis(),
                    row.hostMicros(),
                    100 * row.smallShare(),
                    row.smallP999Millis(),
                    100 * row.recoveryShare(),
                    row.undecidedCount(),
                    row.catchUpSeconds(),
                    row.lostCount(),
                    row.sendLagMillis());
        }
    }
}
