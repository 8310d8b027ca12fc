package org.hopproof.labcli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.LogLoadBench;
import org.hopproof.net.FileTrees;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench log-load} command. */
@Command(
        name = "log-load",
        description =
                "Offers the log single commits and register writes, with one host for each network, in one process.")
final class LogLoadBenchCommand implements Callable<Integer> {
    @Option(names = "--networks", paramLabel = "N", description = "Members and hosts, 100 to 200000 (default: 100000).")
    private int networkCount = 100_000;

    @Option(names = "--rate", paramLabel = "R", description = "Changes per second (default: 5000).")
    private int rate = 5000;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Of each phase, which changes a network at most once (default: 15).")
    private int seconds = 15;

    @Mixin
    private ReportOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (networkCount < 100
                || networkCount > 200_000
                || rate < 1
                || seconds < 1
                || (long) rate * seconds > networkCount) {
            throw new BadInputException("--networks " + networkCount + ", --rate " + rate + " and --duration " + seconds
                    + " need 100 <= networks <= 200000, positive values, and rate * duration <= networks");
        }
        Path directory = Files.createTempDirectory("hopproof-log-bench");
        try (LogLoadBench bench = new LogLoadBench(directory, networkCount)) {
            LogLoadBench.Report report = bench.runPhases(rate, seconds);
            output.printReport(
                    report,
                    String.format(
                            Locale.ROOT,
                            """
            %d networks and hosts, 3 replicas, %d changes/s offered
            commits                %s
            transactions           %s
            create all registers   %.1f s
            empty replica ready    %.1f s
            replica restart        %.1f s
            ciphertext store       %d MB
            wrong registers        %d""",
                            networkCount,
                            rate,
                            formatLoad(report.commits()),
                            formatLoad(report.transactions()),
                            report.creationSeconds(),
                            report.catchUpSeconds(),
                            report.restartSeconds(),
                            report.storeBytes() / 1_000_000,
                            report.wrongCount()));
            return report.wrongCount()
                                    + report.commits().failedCount()
                                    + report.transactions().failedCount()
                            == 0
                    ? ExitCode.OK
                    : ExitCode.SOFTWARE;
        } finally {
            FileTrees.delete(directory);
        }
    }

    private static String formatLoad(LogLoadBench.Load load) {
        return String.format(
                Locale.ROOT,
                "%.0f/s in %d blocks; p50 %.0f ms, p99 %.0f ms, max %.0f ms; %d failed",
                load.acknowledgedPerSecond(),
                load.blockCount(),
                load.p50Millis(),
                load.p99Millis(),
                load.maxMillis(),
                load.failedCount());
    }
}
