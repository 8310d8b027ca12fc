package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.cli.DaemonUser;
import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.net.DurableFiles;
import org.hopproof.prover.store.DataDirectoryLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. It deletes nothing. */
@Command(
        name = "restore",
        description = "Makes a stopped or empty node a host of the networks of a backup or a recovery key.")
public final class RestoreCommand implements Callable<Integer> {
    private record Report(
            int networkCount, boolean needsMove, @Nullable String replacedFiles, List<String> warnings) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--input", required = true, paramLabel = "FILE", description = "A backup, or a recovery key.")
    private Path inputFile;

    @Option(names = "--replace", description = "Moves files that are unreadable or in the way to a subdirectory.")
    private boolean isReplacing;

    @Option(names = "--move", description = "Also drops all other hosts, as 'move' does.")
    private boolean isMove;

    @Mixin
    private RecoveryKeyOption recoveryKey;

    @Mixin
    private PassphraseOption passphrase;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        AtomicReference<@Nullable String> usedPassphrase = new AtomicReference<>();
        RestoreSource source = RestoreSource.load(inputFile, () -> {
            String text = passphrase.readPassphrase(config.getFile());
            usedPassphrase.set(text);
            return text;
        });
        NodeFiles files = prepareConfig(source);
        List<RecoveryKey> keys = Stream.concat(
                        recoveryKey.listKeys(files, null).stream().map(RecoveryKey::of), source.recoveryKeys().stream())
                .toList();
        try (DataDirectoryLock ignoredCommandLock = files.lockCommands();
                DataDirectoryLock ignored = files.lockStoppedNode()) {
            HostRestore restore = new HostRestore(config.getFile(), files, source, isReplacing);
            HostMove move = new HostMove(files, keys, report);
            restore.restoreNetworks(move, isMove);
            if (isMove) {
                moveNetworks(move, restore.getHostedAsns(), restore.hasSavedHostKey());
            }
            String opening = usedPassphrase.get();
            if (opening != null) {
                PassphraseOption.saveDefaultIfMissing(config.getFile(), opening);
            }
            printReport(restore.getHostedAsns().size(), restore.findArchiveDirectory(), restore.getWarnings());
        }
        return ExitCode.OK;
    }

    private NodeFiles prepareConfig(RestoreSource source) throws IOException {
        Path configFile = config.getFile();
        if (!Files.exists(configFile)) {
            DaemonUser.checkCurrentUser(configFile);
        }
        HostRestore.writeMissingFile(configFile, source.files().get(Backup.CONFIG_ROLE));
        if (!Files.exists(configFile)) {
            NodeConfig defaults = new NodeConfig();
            Path federationFile = configFile.resolveSibling(defaults.federationFile);
            if (!Files.exists(federationFile)) {
                throw new BadInputException(inputFile + " holds no configuration. Put the federation's file at "
                        + federationFile + " first, and write " + configFile + " unless the defaults will do");
            }
            defaults.save(configFile);
        }
        byte[] savedConfig = source.files().get(Backup.CONFIG_ROLE);
        try {
            config.loadFilesForReading();
        } catch (BadInputException e) {
            if (savedConfig == null) {
                throw e;
            }
            if (!isReplacing) {
                throw new BadInputException(e.getMessage() + "; give --replace to restore anyway", e);
            }
            return loadSavedConfig(savedConfig);
        }
        return config.loadFiles();
    }

    /** Leaves the damaged file to {@link HostRestore}, which replaces it once the node is locked. */
    private NodeFiles loadSavedConfig(byte[] savedConfig) throws IOException {
        PendingFile file = new PendingFile(config.getFile());
        try {
            DurableFiles.writeSecret(file.getPath(), savedConfig);
            NodeFiles files = NodeFiles.load(file.getPath());
            DaemonUser.checkCurrentUser(files.getHostFiles().locateIdentityFile());
            return files;
        } finally {
            file.discard();
        }
    }

    /** The machine on which the backup was taken has the saved host key, so only a new key stops it. */
    private static void moveNetworks(HostMove move, Set<Integer> asns, boolean hasSavedHostKey) throws IOException {
        if (hasSavedHostKey) {
            move.replaceHostKey();
            move.updateProfiles();
        } else {
            move.moveNetworks(move.files().selectNetworks(null).stream()
                    .filter(origin -> asns.contains(origin.asn()))
                    .toList());
        }
    }

    private void printReport(int networkCount, @Nullable Path replaced, List<String> warnings) {
        report.printReport(
                new Report(networkCount, false, replaced == null ? null : replaced.toString(), warnings),
                "Restored " + networkCount + " network(s)."
                        + (replaced == null ? "" : " The previous files are in " + replaced + ".")
                        + warnings.stream().map(warning -> "\n" + warning).collect(Collectors.joining())
                        + "\nStart the node, and check 'hopproof status'.");
    }
}
