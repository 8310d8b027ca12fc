package org.hopproof.labcli.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.lab.bench.relays.RelayBench;
import org.hopproof.lab.bench.relays.RelayBenchReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench relays} command. */
@Command(name = "relays", description = "Measures one real host and the relays among many simulated hosts.")
final class RelaysCommand implements Callable<Integer> {
    private static final int DEFAULT_RATE = 35_000;

    @Option(names = "--hosts", paramLabel = "N", description = "Simulated hosts of one network each (default: 4000).")
    private int hostCount = 4_000;

    @Option(names = "--networks", paramLabel = "N", description = "Listed ASNs (default: one for each host).")
    private @Nullable Integer listedCount;

    @Option(names = "--relays", paramLabel = "R", description = "Relay processes, at least 2 (default: 8).")
    private int relayCount = 8;

    @Option(
            names = "--rate",
            paramLabel = "Q",
            split = ",",
            description = "Questions per second, one phase for each (default: 35000).")
    private List<Integer> rates = new ArrayList<>(List.of(DEFAULT_RATE));

    @Option(names = "--duration", paramLabel = "S", description = "Seconds of each phase (default: 10).")
    private int seconds = 10;

    @Option(names = "--seed", paramLabel = "S", description = "Seed of the traffic (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
    private List<String> jvmOptions = new ArrayList<>();

    @Mixin
    private ReportOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RelayBenchReport report = RelayBench.runInNewLab(new RelayBench.Parameters(
                hostCount,
                Objects.requireNonNullElse(listedCount, hostCount),
                relayCount,
                rates,
                seconds,
                seed,
                jvmOptions,
                output::printProgress));
        output.printReport(report, report.toText());
        return report.hasFailed() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
