package org.hopproof.cli.relay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.hopproof.cli.log.ListenOptions;
import org.hopproof.cli.log.SetupFiles;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.hopproof.relay.RelayConfig;
import org.hopproof.relay.RelayDaemon;
import org.hopproof.relay.RelaySupervisor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The relay daemon and its set-up. */
@Command(name = "relay", description = "Runs a relay until SIGTERM or SIGINT, or creates one.")
public final class RelayCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RelayCommand.class);
    private static final String CONFIG_NAME = "relay.toml";
    private static final String RECORD_NAME = "relay.json";

    private record Created(String config, String relay) {}

    @Option(names = "--config", paramLabel = "FILE", description = "The relay's TOML configuration.")
    private @Nullable Path configFile;

    @Override
    public Integer call() throws IOException {
        if (configFile == null) {
            throw new BadInputException("give --config FILE to run a relay, or a subcommand; see 'relay --help'");
        }
        TaskGuard.enableHalt();
        RelayConfig config = RelayConfig.load(configFile);
        RelaySupervisor supervisor = RelaySupervisor.start(() -> RelayDaemon.start(config, Environment.SYSTEM));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopDaemon(supervisor), "shutdown"));
        LOGGER.info("listening on {}", supervisor.getDaemon().getRelay().getAddress());
        return new CompletableFuture<Integer>().join();
    }

    /** A requested stop is a success, but the JVM would exit with 128 plus the signal's number. */
    private static void stopDaemon(RelaySupervisor supervisor) {
        supervisor.drainAndClose();
        Runtime.getRuntime().halt(ExitCode.OK);
    }

    @Command(name = "init", description = "Creates a relay's TLS key, configuration and public record.")
    void createRelay(
            @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Where to create them.")
                    Path directory,
            @Mixin ListenOptions addresses,
            @Mixin ReportOptions report)
            throws IOException {
        Address address = addresses.getAddress();
        RelayConfig config = new RelayConfig();
        config.listen = addresses.getListenAddress();
        config.metricsListen = addresses.findMetricsAddress();
        SetupFiles.prepareDirectory(directory, CONFIG_NAME, config.identityFile, RECORD_NAME);
        Identity identity = Identity.generate();
        identity.save(directory.resolve(config.identityFile));
        config.save(directory.resolve(CONFIG_NAME));
        Path recordFile = directory.resolve(RECORD_NAME);
        SetupFiles.saveRelay(recordFile, new HostRecord(address, identity.getFingerprint()));
        report.printReport(
                new Created(directory.resolve(CONFIG_NAME).toString(), recordFile.toString()),
                "Created a relay in " + directory + ". Put " + config.federationFile
                        + " there and start it. Then send\n" + recordFile
                        + " (public) to the federation operator, for 'federation add-relay'.");
    }
}
