package org.hopproof.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.daemon.ReloadSocket;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "reload", description = "Has a running node apply its changed routers and their listeners.")
public final class ReloadCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's TOML configuration.")
    private Path configFile;

    @Override
    public Integer call() throws IOException {
        spec.commandLine().getOut().println(ReloadSocket.requestReload(configFile));
        spec.commandLine().getOut().flush();
        return ExitCode.OK;
    }
}
