package org.hopproof.labcli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.deploy.FederationWorker;
import org.hopproof.labcli.bench.FederationOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code deploy federation} command. */
@Command(
        name = "federation",
        description = "Runs this machine's part of 'bench federation', once. Give every machine the same options.")
final class DeployFederationCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--deployment", required = true, paramLabel = "DIR", description = "The deployment's files.")
    private Path directory;

    @Option(names = "--machine", required = true, paramLabel = "ADDRESS", description = "As in the machine list.")
    private String machineId;

    @Option(names = "--lab", required = true, paramLabel = "DIR", description = "As given to 'deploy start'.")
    private Path labDirectory;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The report, for 'deploy merge'.")
    private Path outputFile;

    @Mixin
    private DeployCommand.BarrierOptions barrier;

    @Mixin
    private FederationOptions options;

    @Override
    public Integer call() throws IOException {
        FederationWorker.runPhases(
                directory,
                machineId,
                Lab.open(labDirectory),
                barrier.getPort(),
                options.createParameters(spec.commandLine().getErr()::println),
                outputFile);
        return ExitCode.OK;
    }
}
