package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.store.Backup;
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
            int networkCount, boolean needsMove, @Nullable String replacedFiles, List<String> warnings) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--input", required = true, paramLabel = "FILE", description = "A file written by 'backup'.")
    private Path inputFile;

    @Option(names = "--replace", description = "First copies the files that the backup replaces to a subdirectory.")
    private boolean isReplacing;

    @Mixin
    private PassphraseOption passphrase;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        AtomicReference<@Nullable String> usedPassphrase = new AtomicReference<>();
        Backup backup = Backup.load(inputFile, () -> {
            String text = passphrase.readPassphrase(config.getFile());
            usedPassphrase.set(text);
            return text;
        });
        byte[] savedConfig = backup.files().get(BackupCommand.CONFIG_ROLE);
        Restoration.writeIfMissing(config.getFile(), savedConfig);
        if (!Files.exists(config.getFile())) {
            throw new BadInputException(config.getFile() + " does not exist, and " + inputFile
                    + " is a backup of version 1 or of one network, which holds no configuration. Put node.toml and"
                    + " federation.toml there first; a node.toml with only 'version = 1' gives the default addresses");
        }
        Restoration restoration = new Restoration(config.getFile(), config.loadFiles(), backup);
        String opening = usedPassphrase.get();
        Restoration.Result result = restoration.restoreFiles(
                isReplacing,
                () -> {
                    if (opening != null) {
                        PassphraseOption.saveDefaultIfMissing(config.getFile(), opening);
                    }
                },
                () -> {});
        boolean needsMove = !result.moveCommands().isEmpty();
        Path replaced = result.archiveDirectory();
        report.printReport(
                new Report(
                        backup.networks().size(),
                        needsMove,
                        replaced == null ? null : replaced.toString(),
                        result.warnings()),
                "Restored " + backup.networks().size() + " network(s)."
                        + (replaced == null ? "" : " The previous files are in " + replaced + ".")
                        + result.warnings().stream()
                                .map(warning -> "\n" + warning)
                                .collect(Collectors.joining())
                        + (needsMove
                                ? "\nThe host key is not the backup's. To run them here, use '"
                                        + String.join("' and '", result.moveCommands()) + "'."
                                : "")
                        + "\nStart the node. 'hopproof status' then says what has changed since the backup, and"
                        + " what to do about it.");
        return ExitCode.OK;
    }
}
