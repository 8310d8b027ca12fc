package org.hopproof.labcli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.Labels;
import org.hopproof.lab.history.FaultKind;
import org.hopproof.lab.history.run.FaultBench;
import org.hopproof.lab.history.run.FaultParameters;
import org.hopproof.net.FileTrees;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench faults} command. It fails on any violation. */
@Command(
        name = "faults",
        description = "Load and policy changes under seeded faults. Records all client traffic and checks the record.")
final class FaultsCommand implements Callable<Integer> {
    private final FaultParameters parameters = new FaultParameters();

    @Spec
    private CommandSpec spec;

    @Mixin
    private CheckHistoryCommand.CheckOptions check;

    @Option(names = "--seed", paramLabel = "S", description = "Seed of topology, traffic and faults (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

    @Option(names = "--networks", paramLabel = "N", description = "Topology size, at least 100 (default: 2000).")
    private int networkCount = parameters.networkCount;

    @Option(names = "--rate", paramLabel = "R", description = "Updates per second (default: 60000).")
    private int rate = parameters.rate;

    @Option(names = "--hosts", paramLabel = "H", description = "Host processes (default: 4).")
    private int hostCount = 4;

    @Option(names = "--standbys", paramLabel = "S", description = "Further hosts of each network (default: 0).")
    private int standbyCount;

    @Option(names = "--relays", paramLabel = "N", description = "Relay processes (default: 2).")
    private int relayCount = parameters.lab.relayCount;

    @Option(names = "--log-replicas", paramLabel = "R", description = "Log replicas: 3 or 5 (default: 3).")
    private int replicaCount = parameters.lab.replicaCount;

    @Option(names = "--rounds", paramLabel = "N", description = "Rounds of one step for each fault kind (default: 1).")
    private int roundCount = parameters.roundCount;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "The kinds of the steps, such as kill,old-disk (default: all).")
    private @Nullable List<String> kinds;

    @Option(names = "--no-replica-faults", description = "Keeps the log replicas healthy during host faults.")
    private boolean skipsReplicaFaults;

    @Option(names = "--no-warm-up", description = "Hosts report ready with a cold JVM, so that restarts are short.")
    private boolean skipsWarmUp;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
    private @Nullable List<String> jvmOptions;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Keeps the record in DIR (default: a temporary directory, kept only after a violation).")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        parameters.seed = seed;
        parameters.networkCount = networkCount;
        parameters.rate = rate;
        parameters.roundCount = roundCount;
        if (kinds != null) {
            parameters.kinds = kinds.stream()
                    .map(kind -> Labels.parse(FaultKind.class, "--faults", kind))
                    .toList();
        }
        parameters.hasReplicaFaults = !skipsReplicaFaults;
        parameters.checksDeadlines = !check.skipsDeadlines;
        parameters.lab.hostCount = hostCount;
        parameters.lab.standbyCount = standbyCount;
        parameters.lab.relayCount = relayCount;
        parameters.lab.replicaCount = replicaCount;
        parameters.lab.hasWarmUp = !skipsWarmUp;
        parameters.lab.jvmOptions = jvmOptions == null ? List.of() : jvmOptions;
        parameters.lab.progress = spec.commandLine().getErr()::println;

        Path directory = outputDirectory != null ? outputDirectory : Files.createTempDirectory("hopproof-history-");
        boolean isKept = outputDirectory != null;
        try {
            FaultBench.recordHistory(parameters, directory);
            parameters.lab.progress.accept("Checking the record in " + directory);
            int exitCode = check.checkHistory(directory, spec.commandLine().getOut());
            isKept |= exitCode != ExitCode.OK;
            return exitCode;
        } finally {
            if (!isKept) {
                FileTrees.delete(directory);
            }
        }
    }
}
