package org.hopproof.labcli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code lab up} command. */
@Command(
        name = "up",
        description = "Starts a lab on free loopback ports, and returns when every network is committed, every"
                + " host is ready and the relays hold every bundle. A stopped lab in the directory is replaced.")
final class LabUpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LabCommand.CommonOptions common;

    @Mixin
    private TopologyOptions topologyOptions;

    @Option(names = "--hosts", paramLabel = "H", description = "Host processes (default: 4, or 2 below 8 cores).")
    private int hostCount;

    @Option(names = "--log-replicas", paramLabel = "R", description = "Log replicas: 3 or 5 (default: 3).")
    private int replicaCount = 3;

    @Option(names = "--standbys", paramLabel = "S", description = "Further hosts of each network: 0 to 2 (default: 0).")
    private int standbyCount;

    @Option(
            names = "--relays",
            paramLabel = "N",
            description = "Relay processes; with 0 each host runs its own (default: 2).")
    private int relayCount = 2;

    @Option(names = "--no-sealing", description = "No network seals its answers, so every question is live.")
    private boolean isLiveOnly;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
    private List<String> jvmOptions = new ArrayList<>();

    @Mixin
    private HostOptions hostOptions;

    @Mixin
    private RouterOptions routerOptions;

    @Override
    public Integer call() throws IOException {
        LabOptions options = new LabOptions();
        options.hostCount = hostCount;
        options.replicaCount = replicaCount;
        options.standbyCount = standbyCount;
        options.relayCount = relayCount;
        options.jvmOptions = jvmOptions;
        options.isDetached = true;
        options.isSealing = !isLiveOnly;
        options.progress = spec.commandLine().getErr()::println;
        Topology topology = topologyOptions.loadTopology();
        options.hostConfigurer =
                hostOptions.createConfigurer().andThen(routerOptions.createConfigurer(topology, options.progress));
        Lab lab = Lab.create(common.directory, topology, options);
        ProcessTable.print(lab.getProcesses(), common.isJson, spec.commandLine().getOut());
        return ExitCode.OK;
    }
}
