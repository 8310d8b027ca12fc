package org.hopproof.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TopologyGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code lab up} command. */
@Command(
        name = "up",
        description = "Starts a lab on free loopback ports, and returns when every network is committed and every"
                + " host is ready. A stopped lab in the directory is replaced.")
final class LabUpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LabCommand.CommonOptions common;

    @ArgGroup(multiplicity = "1")
    private Source source;

    @Option(names = "--seed", paramLabel = "S", description = "The seed of the generated topology (default: 1).")
    private long seed = 1;

    @Option(names = "--hosts", paramLabel = "H", description = "Host processes (default: 2 to 4, by size).")
    private @Nullable Integer hostCount;

    @Option(names = "--log-replicas", paramLabel = "R", description = "Log replicas: 3 or 5 (default: 3).")
    private int replicaCount = 3;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option for every process.")
    private List<String> jvmOptions = new ArrayList<>();

    static final class Source {
        @Option(names = "--networks", paramLabel = "N", description = "Generates a topology of N networks.")
        int networkCount;

        @Option(names = "--topology", paramLabel = "FILE", description = "Reads a CAIDA as-rel file.")
        @Nullable
        Path topologyFile;

        @Option(names = "--policies", paramLabel = "FILE", description = "Reads policies in JSON Lines.")
        @Nullable
        Path policiesFile;
    }

    @Override
    public Integer call() throws IOException {
        LabOptions options = new LabOptions();
        options.hostCount = hostCount == null ? 0 : hostCount;
        options.replicaCount = replicaCount;
        options.jvmOptions = jvmOptions;
        options.isDetached = true;
        options.progress = spec.commandLine().getErr()::println;
        Lab lab = Lab.create(common.directory, loadTopology(), options);
        ProcessTable.print(lab.getProcesses(), common.isJson, spec.commandLine().getOut());
        return ExitCode.OK;
    }

    private Topology loadTopology() throws IOException {
        if (source.topologyFile != null) {
            return TopologyFiles.readAsRel(source.topologyFile);
        }
        if (source.policiesFile != null) {
            return TopologyFiles.readPolicies(source.policiesFile);
        }
        return TopologyGenerator.generate(source.networkCount, seed);
    }
}
