package org.hopproof.cli.member;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.node.store.Backup;
import org.hopproof.node.store.DataDirectoryLock;
import org.hopproof.node.store.NodeStore;
import org.hopproof.node.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. It deletes nothing. */
@Command(
        name = "restore",
        description = "Adds the networks of a backup to a stopped node, or to an empty data directory.")
public final class RestoreCommand implements Callable<Integer> {
    private record Report(
            int networkCount, boolean needsMove, @Nullable String replacedFiles) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--input", required = true, paramLabel = "FILE", description = "A file written by 'backup'.")
    private Path inputFile;

    @Option(names = "--replace", description = "First moves the existing store and host key to a subdirectory.")
    private boolean isReplacing;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        NodeFiles files = config.loadFiles();
        Backup backup = Backup.load(inputFile);
        DurableFiles.createSecretDirectory(files.getDataDirectory());
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(files.getDataDirectory())) {
            Path replaced = isReplacing ? moveFilesAside(files, backup) : null;
            addNetworks(files, backup);
            boolean needsMove = !restoreHostKey(files.getHostKeyFile(), backup.hostKey());
            report.printReport(
                    new Report(backup.networks().size(), needsMove, replaced == null ? null : replaced.toString()),
                    "Restored " + backup.networks().size() + " network(s)."
                            + (replaced == null ? "" : " The previous files are in " + replaced + ".")
                            + (needsMove
                                    ? "\nThe host key is not the backup's. To run them here, use 'hopproof move'."
                                    : "")
                            + "\nStart the node. If the policy changed after the backup, run 'hopproof policy set'."
                            + "\nIf the budget ledger was lost, run 'hopproof budget reset'.");
        }
        return ExitCode.OK;
    }

    private static Path moveFilesAside(NodeFiles files, Backup backup) throws IOException {
        Path target = Files.createTempDirectory(files.getDataDirectory(), "replaced-");
        NodeStore.moveFiles(files.getDataDirectory(), target);
        if (backup.hostKey() != null && Files.exists(files.getHostKeyFile())) {
            Files.move(
                    files.getHostKeyFile(),
                    target.resolve(files.getHostKeyFile().getFileName()));
        }
        DurableFiles.syncPath(target);
        return target;
    }

    private static void addNetworks(NodeFiles files, Backup backup) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        boolean exists = Files.exists(dataDirectory.resolve(NodeStore.FILE_NAME));
        try (NodeStore store = exists ? files.openStore() : NodeStore.create(dataDirectory)) {
            Set<Integer> present =
                    store.loadNetworks().stream().map(StoredNetwork::asn).collect(toSet());
            for (StoredNetwork network : backup.networks()) {
                if (present.contains(network.asn())) {
                    throw new BadInputException(dataDirectory + " already holds " + Asn.format(network.asn())
                            + ", possibly newer than the backup; give --replace to restore anyway");
                }
            }
            store.addNetworks(backup.networks(), backup.commitments());
        }
    }

    /** Keeps an existing key. Returns whether {@code file} now holds {@code savedKey}. */
    private static boolean restoreHostKey(Path file, byte @Nullable [] savedKey) throws IOException {
        if (!Files.exists(file)) {
            if (savedKey == null) {
                Identity.generate().save(file);
            } else {
                DurableFiles.writeSecret(file, savedKey);
            }
        }
        return Arrays.equals(Files.readAllBytes(file), savedKey);
    }
}
