package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.ChangeBench;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench changes} command. It exits with status 1 if an acknowledged change was lost. */
@Command(name = "changes", description = "Times policy changes, and live questions about their epochs.")
final class ChangesCommand implements Callable<Integer> {
    private static final int MAX_RATE = 1000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchCommand.LabRunOptions run;

    @Option(names = "--rate", paramLabel = "R", description = "The changes/s of the loaded phases (default: 100).")
    private int rate = 100;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each of those (default: 5).")
    private int seconds = 5;

    @Option(names = "--standbys", paramLabel = "S", description = "Further hosts of each network (default: 1).")
    private int standbyCount = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rate < 1 || rate > MAX_RATE || seconds < 1) {
            throw new BadInputException("--rate must be 1 to " + MAX_RATE + ", and --duration at least 1");
        }
        LabOptions options = new LabOptions();
        options.hostCount = run.hostCount;
        options.standbyCount = standbyCount;
        options.replicaCount = run.replicaCount;
        options.jvmOptions = run.jvmOptions == null ? List.of() : run.jvmOptions;
        options.progress = spec.commandLine().getErr()::println;
        ChangeBench.Report report = new ChangeBench(TopologyGenerator.generate(run.networkCount, run.seed), run.seed)
                .runInNewLab(options, rate, seconds);
        PrintWriter output = spec.commandLine().getOut();
        if (run.isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            printReport(report, output);
        }
        output.flush();
        return report.lostCount() > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static void printReport(ChangeBench.Report report, PrintWriter output) {
        output.printf(
                Locale.ROOT,
                "changes, %d networks, seed %d, a hub of %d neighbors, %d standbys, started in %.1f s, %d lost%n",
                report.networkCount(),
                report.seed(),
                report.hubNeighborCount(),
                report.standbyCount(),
                report.startSeconds(),
                report.lostCount());
        output.println("                               count  median ms   p99 ms   max ms  failed");
        for (ChangeBench.Row row : report.rows()) {
            output.printf(
                    Locale.ROOT,
                    "%-29s %6d %10.1f %8.1f %8.1f %7d%n",
                    row.name(),
                    row.latency().sampleCount(),
                    row.latency().medianMs(),
                    row.latency().p99Ms(),
                    row.latency().maxMs(),
                    row.failedCount());
        }
    }
}
