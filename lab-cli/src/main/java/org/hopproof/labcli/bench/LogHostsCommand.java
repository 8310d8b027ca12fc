package org.hopproof.labcli.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.lab.bench.federation.LogHostsBench;
import org.hopproof.lab.bench.federation.LogHostsReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench log-hosts} command. */
@Command(
        name = "log-hosts",
        description = "Measures what the log clients of many separate hosts cost the replicas and the relays.")
final class LogHostsCommand implements Callable<Integer> {
    @Option(names = "--hosts", paramLabel = "N", description = "Simulated hosts of one network each (default: 10000).")
    private int hostCount = 10_000;

    @Option(
            names = "--cold-hosts",
            paramLabel = "N",
            description = "Hosts that start without a saved directory (default: all).")
    private @Nullable Integer coldHostCount;

    @Option(names = "--relays", paramLabel = "R", description = "Relay processes, at least 2 (default: 10).")
    private int relayCount = 10;

    @Option(names = "--rate", paramLabel = "C", description = "Commits per second (default: 100).")
    private int rate = 100;

    @Option(names = "--duration", paramLabel = "S", description = "Seconds of each phase (default: 30).")
    private int seconds = 30;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
    private List<String> jvmOptions = new ArrayList<>();

    @Mixin
    private ReportOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LogHostsReport report = LogHostsBench.runInNewLab(new LogHostsBench.Parameters(
                hostCount,
                Objects.requireNonNullElse(coldHostCount, hostCount),
                relayCount,
                rate,
                seconds,
                jvmOptions,
                output::printProgress));
        output.printReport(report, report.toText());
        return report.hasFailed() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
