package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Clock;
import org.hopproof.prover.budget.LedgerImport;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code backup} command. */
@Command(
        name = "backup",
        description = "Saves a node's keys, policy and configuration to one encrypted file. The node may be running.")
public final class BackupCommand implements Callable<Integer> {
    static final String CONFIG_ROLE = "config";
    static final String REPLACED_KEY_ROLE = "replaced_host_key";

    private record Report(String output, int networkCount, String passphraseFile, boolean isNewPassphrase) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
    private Path outputFile;

    @Option(names = "--as", paramLabel = "ASN", description = "Saves only this network, without the host key.")
    private @Nullable String asnText;

    @Option(names = "--replace", description = "Replaces the output file if it exists.")
    private boolean isReplacing;

    @Mixin
    private PassphraseOption passphrase;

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
            backup = readBackup(files, store);
        }
        boolean isNewPassphrase = passphrase.createDefaultIfMissing(config.getFile());
        backup.save(outputFile, passphrase.readPassphrase(config.getFile()));
        Path passphraseFile = passphrase.getFile(config.getFile());
        report.printReport(
                new Report(outputFile.toString(), backup.networks().size(), passphraseFile.toString(), isNewPassphrase),
                "Saved " + backup.networks().size() + " network(s) to " + outputFile + ", encrypted."
                        + (isNewPassphrase
                                ? "\nDrew a NEW passphrase: none that you stored earlier opens this backup."
                                : "")
                        + "\nKeep a copy of " + passphraseFile
                        + " off this machine and apart from the backup, which cannot be restored without it."
                        + "\nRepeat the backup after each change of the policy, the budget, the secrets, the hosts or the"
                        + " enforcement settings.");
        return ExitCode.OK;
    }

    private Backup readBackup(NodeFiles files, NodeStore store) throws IOException {
        // Read before the networks, because a running node deletes a request after it has saved its effect.
        List<SecretsRequest.Queued> requests = store.loadRequests();
        Set<Integer> movingAsns = store.loadMoveRequests();
        boolean isWholeHost = asnText == null;
        List<StoredNetwork> networks =
                isWholeHost ? store.loadNetworks() : List.of(NodeFiles.selectNetwork(store, asnText));
        Set<Integer> asns = networks.stream().map(StoredNetwork::asn).collect(Collectors.toSet());
        Map<String, Path> settingFiles = new HashMap<>(files.mapSettingFiles());
        settingFiles.put(CONFIG_ROLE, config.getFile());
        settingFiles.put(REPLACED_KEY_ROLE, files.getReplacedKeyFile());
        return new Backup(
                isWholeHost ? Files.readAllBytes(files.getHostKeyFile()) : null,
                networks,
                isWholeHost ? readExisting(settingFiles) : Map.of(),
                isWholeHost
                        ? readExisting(listLedgerFiles(files.getLedgerDirectory()))
                        : LedgerImport.extractFiles(files.getLedgerDirectory(), files.loadFingerprint(), asns),
                new SharedSettings(files.getDataDirectory(), Clock.SYSTEM).encodeBackup(asns),
                requests.stream().filter(queued -> asns.contains(queued.asn())).toList(),
                isWholeHost ? movingAsns : Set.of(),
                files.config().budget);
    }

    private static Map<String, Path> listLedgerFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return Map.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.collect(Collectors.toMap(file -> String.valueOf(file.getFileName()), file -> file));
        }
    }

    private static Map<String, byte[]> readExisting(Map<String, Path> files) throws IOException {
        Map<String, byte[]> contents = new HashMap<>();
        for (Map.Entry<String, Path> file : files.entrySet()) {
            // A name with a leading dot is a temporary file of the running node.
            if (Files.isRegularFile(file.getValue()) && !file.getKey().startsWith(".")) {
                contents.put(file.getKey(), Files.readAllBytes(file.getValue()));
            }
        }
        return contents;
    }
}
