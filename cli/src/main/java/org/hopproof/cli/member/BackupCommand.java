package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.node.store.Backup;
import org.hopproof.node.store.NodeStore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code backup} command. */
@Command(
        name = "backup",
        description = "Saves a node's keys and policy to one secret, unencrypted file. The node may be running.")
public final class BackupCommand implements Callable<Integer> {
    private record Report(String output, int networkCount) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
    private Path outputFile;

    @Option(names = "--as", paramLabel = "ASN", description = "Saves only this network, without the host key.")
    private @Nullable String asnText;

    @Option(names = "--replace", description = "Replaces the output file if it exists.")
    private boolean isReplacing;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        if (Files.isDirectory(outputFile) || (Files.exists(outputFile) && !isReplacing)) {
            throw new BadInputException(
                    "--output " + outputFile + " already exists; name another file or give --replace");
        }
        NodeFiles files = config.loadFiles();
        Backup backup;
        try (NodeStore store = files.openStore()) {
            backup = store.createBackup(Files.readAllBytes(files.getHostKeyFile()));
        }
        if (asnText != null) {
            backup = backup.selectNetwork(Asn.parse(asnText));
        }
        backup.save(outputFile);
        report.printReport(
                new Report(outputFile.toString(), backup.networks().size()),
                "Saved " + backup.networks().size() + " network(s) to " + outputFile
                        + ". It holds private keys and the policy. Repeat this after each policy change or rotation.");
        return ExitCode.OK;
    }
}
