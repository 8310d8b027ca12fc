package org.hopproof.labcli.bench;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.lab.bench.federation.FederationPlan;
import org.hopproof.lab.bench.federation.FederationReport;
import org.hopproof.lab.bench.federation.FederationRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench federation} command. */
@Command(
        name = "federation",
        description = "Runs one host for each network through a general start, changes, full tables and failures.")
final class FederationBenchCommand implements Callable<Integer> {
    @Option(names = "--hosts", paramLabel = "N", description = "Hosts of one network each (default: 2000).")
    private int hostCount = 2000;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Those that are complete nodes with routers (default: 3).")
    private int nodeCount = 3;

    @Option(names = "--relays", paramLabel = "R", description = "Relay processes, at least 2 (default: 4).")
    private int relayCount = 4;

    @Option(names = "--seed", paramLabel = "S", description = "Seed of topology and traffic (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

    @Mixin
    private FederationOptions options;

    @Mixin
    private ReportOptions output;

    @Override
    public Integer call() throws IOException {
        FederationReport report = FederationRun.runInNewLab(
                new FederationPlan.Size(hostCount, nodeCount, seed),
                relayCount,
                options.createParameters(output::printProgress));
        output.printReport(report, report.toText());
        return report.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
