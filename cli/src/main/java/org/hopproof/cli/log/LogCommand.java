package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.cli.DaemonUser;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.ForcedRecovery;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The log daemon, and the commands that work on a stopped replica's files. */
@Command(
        name = "log",
        description = "Runs a log replica until SIGTERM or SIGINT, or manages the replicas.",
        subcommands = {LogStatusCommand.class, LogResumeCommand.class, LogReplaceCommand.class, LogExportCommand.class})
public final class LogCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCommand.class);
    private static final String CONFIG_HELP = "The replica's TOML configuration.";
    private static final String CONFIG_NAME = "log.toml";
    private static final String IDENTITY_NAME = "replica.pem";
    private static final String RECORD_NAME = "replica.json";
    private static final String DATA_NAME = "data";

    private record Created(String config, String replica) {}

    private record Bootstrapped(String dataDirectory) {}

    private record Recovered(String head) {}

    @Option(names = "--config", paramLabel = "FILE", description = CONFIG_HELP)
    private @Nullable Path configFile;

    @Override
    public Integer call() throws IOException {
        if (configFile == null) {
            throw new BadInputException("give --config FILE to run a replica, or a subcommand; see 'log --help'");
        }
        ReplicaConfig config = ReplicaConfig.load(configFile);
        TaskGuard.enableHalt();
        try (LogReplica replica = LogReplica.start(config, Environment.SYSTEM)) {
            // Every acknowledged entry is on disk, so a stop needs no cleanup; it only sets the exit status.
            Runtime.getRuntime().addShutdownHook(new Thread(() -> haltUnlessStopped(replica), "shutdown"));
            LOGGER.info("listening on {}", config.listen());
            replica.whenStopped().join();
            LOGGER.info("this replica was removed from the group");
        }
        return ExitCode.OK;
    }

    private static void haltUnlessStopped(LogReplica replica) {
        if (!replica.whenStopped().isDone()) {
            LOGGER.info("stopped");
            Runtime.getRuntime().halt(ExitCode.OK);
        }
    }

    @Command(name = "init", description = "Creates a replica's TLS key, configuration and public record.")
    void createReplica(
            @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Where to create them.")
                    Path directory,
            @Mixin ListenOptions addresses,
            @Mixin ReportOptions report)
            throws IOException {
        Address address = addresses.getAddress();
        Address listen = addresses.getListenAddress();
        Address metricsListen = addresses.findMetricsAddress();
        SetupFiles.prepareDirectory(directory, CONFIG_NAME, IDENTITY_NAME, RECORD_NAME, DATA_NAME);
        Identity identity = Identity.generate();
        identity.save(directory.resolve(IDENTITY_NAME));
        new ReplicaConfig(
                        listen,
                        Path.of(OperatorOptions.FEDERATION_NAME),
                        Path.of(IDENTITY_NAME),
                        Path.of(DATA_NAME),
                        metricsListen)
                .save(directory.resolve(CONFIG_NAME));
        Path recordFile = directory.resolve(RECORD_NAME);
        SetupFiles.saveReplica(recordFile, new HostRecord(address, identity.getFingerprint()));
        report.printReport(
                new Created(directory.resolve(CONFIG_NAME).toString(), recordFile.toString()),
                "Created a replica in " + directory + ". Send " + recordFile
                        + " (public) to the federation operator, and put the\n" + OperatorOptions.FEDERATION_NAME
                        + " that you get back into " + directory + ".");
    }

    @Command(
            name = "bootstrap",
            description = "Creates the empty log of a new federation. Never use it after a disk was lost.")
    void bootstrapReplica(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG_HELP) Path file,
            @Mixin ReportOptions report)
            throws IOException {
        ReplicaConfig config = ReplicaConfig.load(file);
        LogReplica.bootstrap(config);
        report.printReport(
                new Bootstrapped(config.dataDirectory().toString()),
                "Created " + config.dataDirectory() + ". The log starts once every replica runs.");
    }

    @Command(
            name = "force-recovery",
            description =
                    "Restarts the log from this stopped replica's data, with the replicas in its federation file.")
    void forceRecovery(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG_HELP) Path file,
            @Option(
                            names = "--key",
                            required = true,
                            paramLabel = "FILE",
                            description = "The federation's private key.")
                    Path keyFile,
            @Option(
                            names = "--accept-data-loss",
                            required = true,
                            description = "Confirms that acknowledged entries which this replica lacks are lost.")
                    boolean isConfirmed,
            @Mixin ReportOptions report)
            throws IOException {
        if (!isConfirmed) {
            throw new BadInputException("a forced recovery needs --accept-data-loss");
        }
        ReplicaConfig config = ReplicaConfig.load(file);
        DaemonUser.checkCurrentUser(config.identityFile());
        Directory directory = ForcedRecovery.forceRecovery(config, SigningKey.load(keyFile));
        report.printReport(
                new Recovered(directory.getHead().toString()),
                "The log continues from " + directory.getHead()
                        + ".\nStart this replica and the other listed ones, then restart each relay that reports a fork."
                        + "\nTell every member to start all its hosts before it makes a change. Until a host with the"
                        + " later record syncs, revoked tokens and credentials work again, and spent budget returns.");
    }
}
