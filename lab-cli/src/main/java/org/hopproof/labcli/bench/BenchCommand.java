package org.hopproof.labcli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.Bench;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. Each load scenario is a method; other scenarios are classes in {@code subcommands}. */
@Command(
        name = "bench",
        description = "Starts a lab, loads it, checks every verdict and stops it.",
        synopsisSubcommandLabel = "SCENARIO",
        subcommands = {
            AdoptionCommand.class,
            InterfacesCommand.class,
            ChangesCommand.class,
            LargeRouterCommand.class,
            CollusionCommand.class,
            FaultsCommand.class,
            FederationBenchCommand.class,
            HostOverloadCommand.class,
            LogBenchCommand.class,
            LogHostsCommand.class,
            LogLoadBenchCommand.class,
            RelaysCommand.class
        })
public final class BenchCommand {
    @Spec
    private CommandSpec spec;

    /** The options of every scenario that starts a lab. */
    static class LabRunOptions {
        @Option(names = "--networks", paramLabel = "N", description = "Topology size, 5 to 100000 (default: 40000).")
        int networkCount = Scenario.FULL_NETWORK_COUNT;

        @Option(names = "--seed", paramLabel = "S", description = "Seed of topology and traffic (default: random).")
        long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

        @Option(names = "--hosts", paramLabel = "H", description = "Host processes (default: by topology size).")
        int hostCount;

        @Option(names = "--log-replicas", paramLabel = "R", description = "Log replicas: 3 or 5 (default: 3).")
        int replicaCount = 3;

        @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
        List<String> jvmOptions;

        @Option(names = "--json", description = "Prints the report as one JSON object.")
        boolean isJson;
    }

    /** The options of every load scenario. */
    static final class RunOptions extends LabRunOptions {
        @Option(names = "--topology", paramLabel = "FILE", description = "A CAIDA as-rel file, in place of --networks.")
        @Nullable
        Path topologyFile;

        @Option(names = "--relays", paramLabel = "N", description = "Relay processes (default: as for 'lab up').")
        @Nullable
        Integer relayCount;

        @Option(
                names = "--standbys",
                paramLabel = "S",
                description = "Further hosts of each network (default: 1 for failover and rolling-restart, else 0).")
        @Nullable
        Integer standbyCount;

        @Mixin
        BenchOptions load;
    }

    @Command(name = "steady", description = "Skewed everyday traffic over all verifiers.")
    int runSteady(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.STEADY, options);
    }

    @Command(name = "mass-reset", description = "Hundreds of routers with cold caches reset at once.")
    int runMassReset(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.MASS_RESET, options);
    }

    @Command(name = "single-reset", description = "One verifier gets a full table. Variants: shuffled, grouped.")
    int runSingleReset(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.SINGLE_RESET, options);
    }

    @Command(
            name = "question-flood",
            description = "Distinct hop questions; --rate counts questions. Variants: all-links, hot-network.")
    int runQuestionFlood(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.QUESTION_FLOOD, options);
    }

    @Command(
            name = "overload",
            description = "Three times the capacity given as --rate, then normal load. Variants: verify, announce.")
    int runOverload(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.OVERLOAD, options);
    }

    @Command(
            name = "relay-overload",
            description = "A mass reset through relays of limited bandwidth, beside quiet hosts. Run it under"
                    + " 'unshare --map-root-user --net'. Variants: announce, verify.")
    int runRelayOverload(
            @Mixin RunOptions options,
            @Option(
                            names = "--relay-mbits",
                            paramLabel = "N",
                            defaultValue = "200",
                            description = "What each relay can send, in Mbit/s (default: ${DEFAULT-VALUE}).")
                    int relayMegabitsPerSecond)
            throws IOException {
        BenchParameters parameters = new BenchParameters(Scenario.RELAY_OVERLOAD);
        parameters.relayMegabitsPerSecond = relayMegabitsPerSecond;
        return runScenario(parameters, options);
    }

    @Command(name = "reset-failure", description = "A mass reset in which one host is killed and another paused.")
    int runResetFailure(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.RESET_FAILURE, options);
    }

    @Command(
            name = "hub-change",
            description = "A hub drops a provider under millions of watched routes."
                    + " Variants: most-customers, most-peers, every-second.")
    int runHubChange(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.HUB_CHANGE, options);
    }

    @Command(
            name = "transit-failure",
            description = "Routers hold their tables, the largest network fails, and all move to their backup paths.")
    int runTransitFailure(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.TRANSIT_FAILURE, options);
    }

    @Command(
            name = "failover",
            description = "A mass reset, with standbys, in which one process fails. Variants: kill-host, pause-host,"
                    + " isolate-host, throttle-host, kill-relay, pause-relay, isolate-relay.")
    int runFailover(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.FAILOVER, options);
    }

    @Command(name = "rolling-restart", description = "Everyday traffic, with standbys, while each process restarts.")
    int runRollingRestart(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.ROLLING_RESTART, options);
    }

    @Command(name = "restart", description = "A mass reset, and the same routes after every host has restarted.")
    int runRestart(@Mixin RunOptions options) throws IOException {
        return runScenario(Scenario.RESTART, options);
    }

    private int runScenario(Scenario scenario, RunOptions options) throws IOException {
        return runScenario(new BenchParameters(scenario), options);
    }

    private int runScenario(BenchParameters parameters, RunOptions options) throws IOException {
        options.load.applyTo(parameters);
        parameters.seed = options.seed;
        parameters.networkCount = options.networkCount;
        parameters.topologyFile = options.topologyFile;
        if (options.topologyFile != null
                && spec.commandLine().getParseResult().subcommand().hasMatchedOption("--networks")) {
            throw new BadInputException("--topology and --networks exclude each other");
        }
        parameters.hostCount = options.hostCount;
        parameters.relayCount = options.relayCount;
        parameters.standbyCount = options.standbyCount;
        parameters.replicaCount = options.replicaCount;
        parameters.jvmOptions = options.jvmOptions == null ? List.of() : options.jvmOptions;
        parameters.progress = spec.commandLine().getErr()::println;
        return ReportPrinter.printReport(
                Bench.runInNewLab(parameters),
                options.isJson,
                spec.commandLine().getOut());
    }
}
