package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.log.audit.LogExport;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Environment;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Downloads the log's history, as the federation operator or as a member. */
@Command(name = "export", description = "Downloads every block with its signatures, for 'audit'.")
final class LogExportCommand implements Callable<Integer> {
    private record Report(String output, String head) {}

    private static final class Credentials {
        @ArgGroup(exclusive = false)
        OperatorOptions operator;

        @Option(
                names = "--node-config",
                paramLabel = "FILE",
                description = "Downloads with a member's host key instead.")
        @Nullable
        Path nodeConfigFile;
    }

    @ArgGroup(multiplicity = "1")
    private Credentials credentials;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
    private Path output;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        try (RemoteLogClient client = connect()) {
            ChainHead head = LogExport.exportHistory(client, output);
            report.printReport(
                    new Report(output.toString(), head.toString()),
                    "Wrote " + head.height() + " blocks to " + output + ".");
        }
        return ExitCode.OK;
    }

    private RemoteLogClient connect() throws IOException {
        if (credentials.nodeConfigFile == null) {
            return credentials.operator.connect();
        }
        NodeConfig config = NodeConfig.load(credentials.nodeConfigFile);
        return RemoteLogClient.createForBoundHost(
                Federation.load(config.resolvePath(config.federationFile)),
                config.resolveFiles().readIdentity(),
                Environment.SYSTEM);
    }
}
