package org.hopproof.labcli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.LogBench;
import org.hopproof.net.FileTrees;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench log} command. */
@Command(name = "log", description = "Times the log alone: bulk appends, syncs, failover and restart, in one process.")
final class LogBenchCommand implements Callable<Integer> {
    @Option(names = "--networks", paramLabel = "N", description = "Members, up to 200000 (default: 40000).")
    private int networkCount = 40_000;

    @Option(names = "--hosts", paramLabel = "H", description = "Clients, up to 200 (default: 8).")
    private int hostCount = 8;

    @Option(names = "--log-replicas", paramLabel = "R", description = "Replicas: 3 or 5 (default: 3).")
    private int replicaCount = 3;

    @Mixin
    private ReportOptions output;

    @Override
    public Integer call() throws IOException {
        if (hostCount < 1 || hostCount > Math.min(200, networkCount) || networkCount > 200_000) {
            throw new BadInputException("--hosts " + hostCount + " and --networks " + networkCount
                    + " need 1 <= hosts <= 200 and hosts <= networks <= 200000");
        }
        if (replicaCount != 3 && replicaCount != 5) {
            throw new BadInputException("--log-replicas " + replicaCount + " is neither 3 nor 5");
        }
        Path directory = Files.createTempDirectory("hopproof-log-bench");
        try (LogBench bench = new LogBench(networkCount, hostCount)) {
            LogBench.Report report = bench.runPhases(directory, replicaCount);
            output.printReport(
                    report,
                    String.format(
                            Locale.ROOT,
                            """
            %d networks, %d hosts, %d replicas
            admit all            %10.0f ms
            bind all             %10.0f ms
            commit all           %10.0f ms
            initial sync of all  %10.0f ms
            unchanged syncs      %10.0f /s
            one commit           %10.1f ms
            leader failover      %10.0f ms
            replica restart      %10.0f ms""",
                            networkCount,
                            hostCount,
                            replicaCount,
                            report.admitMillis(),
                            report.bindMillis(),
                            report.commitMillis(),
                            report.initialSyncMillis(),
                            report.syncsPerSecond(),
                            report.singleCommitMillis(),
                            report.failoverMillis(),
                            report.restartMillis()));
        } finally {
            FileTrees.delete(directory);
        }
        return ExitCode.OK;
    }
}
