package org.hopproof.cli.member;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. It deletes nothing. */
@Command(
        name = "restore",
        description = "Restores a node onto an empty disk, or adds the networks of a backup to a stopped node.")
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
    private PassphraseOption passphrase;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        Backup backup = Backup.load(inputFile, () -> passphrase.readPassphrase(config.getFile()));
        restoreMissing(config.getFile(), backup.files().get(BackupCommand.CONFIG_ROLE));
        if (!Files.exists(config.getFile())) {
            throw new BadInputException(config.getFile() + " does not exist, and " + inputFile
                    + " is a backup of version 1 or of one network, which holds no configuration. Put node.toml and"
                    + " federation.toml there first; an empty node.toml gives the default addresses");
        }
        NodeFiles files = config.loadFiles();
        DurableFiles.createSecretDirectory(files.getDataDirectory());
        if (!isReplacing && Files.exists(files.getDataDirectory().resolve(NodeStore.FILE_NAME))) {
            // An older store migrates only while nothing holds the lock.
            files.openStore().close();
        }
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(files.getDataDirectory())) {
            Path replaced = isReplacing ? archiveExistingFiles(files, backup) : null;
            addNetworks(files, backup);
            boolean needsMove = !restoreHostKey(files.getHostKeyFile(), backup.hostKey());
            for (Map.Entry<String, Path> file : files.mapSettingFiles().entrySet()) {
                restoreMissing(file.getValue(), backup.files().get(file.getKey()));
            }
            if (!needsMove && !Files.exists(files.getLedgerDirectory())) {
                for (Map.Entry<String, byte[]> file : backup.ledgerFiles().entrySet()) {
                    Path name = Path.of(file.getKey()).getFileName();
                    restoreMissing(files.getLedgerDirectory().resolve(name), file.getValue());
                }
            }
            report.printReport(
                    new Report(backup.networks().size(), needsMove, replaced == null ? null : replaced.toString()),
                    "Restored " + backup.networks().size() + " network(s)."
                            + (replaced == null ? "" : " The previous files are in " + replaced + ".")
                            + (needsMove
                                    ? "\nThe host key is not the backup's. To run them here, use 'hopproof move'."
                                    : "")
                            + "\nStart the node. 'hopproof status' then says what has changed since the backup, and"
                            + " what to do about it.");
        }
        return ExitCode.OK;
    }

    private static void restoreMissing(Path file, byte @Nullable [] content) throws IOException {
        if (content != null && !Files.exists(file)) {
            DurableFiles.createSecretDirectory(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            DurableFiles.writeSecret(file, content);
        }
    }

    private static Path archiveExistingFiles(NodeFiles files, Backup backup) throws IOException {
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
        if (!Files.exists(dataDirectory.resolve(NodeStore.FILE_NAME))) {
            NodeStore.create(dataDirectory, backup.networks());
            return;
        }
        try (NodeStore store = files.openStore()) {
            Set<Integer> present =
                    store.loadNetworks().stream().map(StoredNetwork::asn).collect(toSet());
            for (StoredNetwork network : backup.networks()) {
                if (present.contains(network.asn())) {
                    throw new BadInputException(dataDirectory + " already holds " + Asn.format(network.asn())
                            + ", possibly newer than the backup; give --replace to restore anyway");
                }
            }
            store.saveNetworks(backup.networks());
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
