package org.hopproof.labcli.lab;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.bench.LoadCondition;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.deploy.Deployment;
import org.hopproof.lab.deploy.Machine;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code deploy} commands that write a deployment and start one machine of it. */
@Command(
        name = "deploy",
        description = "Runs a generated federation and its benchmarks on several machines.",
        subcommands = {DeployBenchCommand.class, DeployFederationCommand.class, DeployMergeCommand.class})
public final class DeployCommand {
    @Spec
    private CommandSpec spec;

    /** The options of every {@code deploy} command. */
    static final class CommonOptions {
        @Option(names = "--deployment", required = true, paramLabel = "DIR", description = "The deployment's files.")
        Path directory;

        @Option(names = "--json", description = "Prints JSON.")
        boolean isJson;
    }

    /** The option of the commands in which the machines meet. */
    static final class BarrierOptions {
        @Option(
                names = "--barrier-port",
                paramLabel = "PORT",
                description = "Where the machine of log-0 tells the others the start time (default: 8470).")
        private int port = 8470;

        int getPort() {
            if (port < 1 || port > 0xFFFF) {
                throw new BadInputException("--barrier-port " + port + " is outside the range 1 to 65535");
            }
            return port;
        }
    }

    static final class CreateOptions {
        @Option(
                names = "--machines",
                required = true,
                paramLabel = "FILE",
                description = "One machine a line: ADDRESS[:PORT] [host] [log] [relay] [light] [site=NAME].")
        Path machineFile;

        @Option(names = "--networks", paramLabel = "N", description = "The size of the generated topology.")
        @Nullable
        Integer networkCount;

        @Option(names = "--topology", paramLabel = "FILE", description = "A CAIDA as-rel file, in place of --networks.")
        @Nullable
        Path topologyFile;

        @Option(names = "--seed", paramLabel = "S", description = "The seed of the topology (default: 1).")
        long seed = 1;

        @Option(names = "--condition", paramLabel = "NAME", description = "default, live-only or stripped.")
        String condition = LoadCondition.DEFAULT.toString();

        @Option(
                names = "--log-replicas",
                paramLabel = "R",
                description = "If no line has the role log, the first R machines also run a replica (default: 3).")
        int replicaCount = 3;

        @Option(
                names = "--standbys",
                paramLabel = "S",
                description = "Further hosts of each network: 0 to 2 (default: 0).")
        int standbyCount;

        @Option(
                names = "--relays",
                paramLabel = "N",
                description =
                        "If no line has the role relay, the last N machines of each site also run one (default: an eighth, at least 2).")
        @Nullable
        Integer relayCount;

        @Option(
                names = "--listen",
                paramLabel = "IP",
                description = "The address to bind, such as 0.0.0.0 (default: each machine's listed address).")
        @Nullable
        String listenHost;
    }

    static final class StartOptions {
        @Option(names = "--machine", required = true, paramLabel = "ADDRESS", description = "As in the machine list.")
        String machineId;

        @Option(
                names = "--lab",
                required = true,
                paramLabel = "DIR",
                description = "This machine's data. The 'lab' and client commands work on it.")
        Path labDirectory;

        @Option(
                names = "--wait",
                description = "Returns when every network is committed, all hosts are connected and the relay is full.")
        boolean isWaiting;

        @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for each process.")
        List<String> jvmOptions = new ArrayList<>();
    }

    @Command(name = "create", description = "Writes the configuration and keys of every machine to a new directory.")
    void createDeployment(@Mixin CommonOptions common, @Mixin CreateOptions options, @Mixin HostOptions hostOptions)
            throws IOException {
        Deployment.Settings settings = new Deployment.Settings();
        if ((options.networkCount == null) == (options.topologyFile == null)) {
            throw new BadInputException("give either --networks or --topology");
        }
        settings.networkCount = Objects.requireNonNullElse(options.networkCount, 0);
        settings.topologyFile = options.topologyFile;
        settings.seed = options.seed;
        settings.condition = Labels.parse(LoadCondition.class, "--condition", options.condition);
        settings.standbyCount = options.standbyCount;
        settings.replicaCount = options.replicaCount;
        settings.relayCount = options.relayCount;
        settings.listenHost = options.listenHost;
        settings.hostConfigurer = hostOptions.createConfigurer();
        List<Machine> machines = Machine.readList(options.machineFile);
        spec.commandLine().getErr().println("Creating the networks' keys");
        Deployment deployment = Deployment.create(common.directory, machines, settings);
        PrintWriter output = spec.commandLine().getOut();
        if (common.isJson) {
            output.println(Json.MAPPER.writeValueAsString(deployment));
        } else {
            output.println("Wrote %d hosts, %d relays and %d log replicas for %d machines to %s"
                    .formatted(
                            deployment.layout().hosts().size(),
                            deployment.layout().relays().size(),
                            deployment.layout().replicas().size(),
                            machines.size(),
                            common.directory));
        }
    }

    @Command(name = "start", description = "Starts the stopped processes of this machine. It may be repeated.")
    void startMachine(@Mixin CommonOptions common, @Mixin StartOptions options) throws IOException {
        LabOptions labOptions = new LabOptions();
        labOptions.jvmOptions = options.jvmOptions;
        labOptions.isDetached = true;
        Deployment deployment = Deployment.load(common.directory);
        Lab lab = deployment.startMachine(common.directory, options.machineId, options.labDirectory, labOptions);
        if (options.isWaiting) {
            lab.awaitAllReady(spec.commandLine().getErr()::println);
            lab.awaitBundles(
                    deployment.sealingNetworkCount(), spec.commandLine().getErr()::println);
        }
        ProcessTable.print(lab.getProcesses(), common.isJson, spec.commandLine().getOut());
    }
}
