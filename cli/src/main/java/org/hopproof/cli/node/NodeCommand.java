package org.hopproof.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.daemon.NodeSupervisor;
import org.hopproof.daemon.ReloadSocket;
import org.hopproof.daemon.warmup.WarmUp;
import org.hopproof.net.Environment;
import org.hopproof.net.TaskGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs a node until SIGTERM or SIGINT.")
public final class NodeCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's TOML configuration.")
    private Path configFile;

    @Option(names = "--warm-up-only", hidden = true, description = "Exits after a warm-up, without opening any data.")
    private boolean isWarmUpOnly;

    @Override
    public Integer call() throws IOException {
        if (isWarmUpOnly) {
            try (WarmUp warmUp = new WarmUp(NodeConfig.load(configFile), Environment.SYSTEM)) {
                warmUp.start().join();
            }
            return ExitCode.OK;
        }
        TaskGuard.enableHalt();
        NodeConfig config = NodeConfig.load(configFile);
        NodeSupervisor supervisor = NodeSupervisor.start(() -> NodeDaemon.start(config, Environment.SYSTEM));
        NodeDaemon daemon = supervisor.getDaemon();
        Thread shutdownHook = new Thread(() -> stopDaemon(supervisor), "shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        acceptReloads(supervisor);
        LOG.info("listening: {}", daemon.describeListeners());
        try {
            daemon.whenReady().join();
            LOG.info("ready");
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof CancellationException)) {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
                supervisor.close();
                throw e;
            }
        }
        // Only the shutdown hook ends the process.
        return new CompletableFuture<Integer>().join();
    }

    /** A node whose configuration is in a read-only directory still runs. The socket ends with the process. */
    private void acceptReloads(NodeSupervisor supervisor) {
        try {
            ReloadSocket.start(configFile, () -> supervisor.getDaemon().reloadRouters(configFile));
        } catch (IOException e) {
            LOG.warn("'hopproof reload' will not reach this node: {}", e.getMessage());
        }
    }

    /** A requested stop is a success, but the JVM would exit with 128 plus the signal's number. */
    private static void stopDaemon(NodeSupervisor supervisor) {
        supervisor.drainAndClose();
        LOG.info("stopped");
        Runtime.getRuntime().halt(ExitCode.OK);
    }
}
