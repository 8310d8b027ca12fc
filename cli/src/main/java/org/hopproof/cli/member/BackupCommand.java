package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.hopproof.cli.DaemonUser;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code backup} command. */
@Command(
        name = "backup",
        description = "Saves a node's keys and configuration to one encrypted file. The node may be running.")
public final class BackupCommand implements Callable<Integer> {
    private record Report(
            String output, int networkCount, String passphraseFile, boolean isNewPassphrase, boolean hasRecoveryKey) {}

    @Mixin
    private ConfigOption config;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
    private Path outputFile;

    @Option(names = "--as", paramLabel = "ASN", description = "Saves only this network, without the host key.")
    private @Nullable String asnText;

    @Option(names = "--replace", description = "Replaces the output file if it exists.")
    private boolean isReplacing;

    @Mixin
    private RecoveryKeyOption recoveryKey;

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
        NodeFiles files = config.loadFilesForReading();
        Backup backup = readBackup(files);
        boolean isNewPassphrase = passphrase.createDefaultIfMissing(config.getFile());
        if (isNewPassphrase) {
            DaemonUser.transferFile(
                    passphrase.getFile(config.getFile()), files.getHostFiles().locateIdentityFile());
        }
        backup.encode().save(outputFile, passphrase.readPassphrase(config.getFile()));
        Path passphraseFile = passphrase.getFile(config.getFile());
        int networkCount = backup.access().networks().size();
        Set<Long> keyedAsns = backup.listRecoveryKeys().stream()
                .flatMap(key -> key.networks().stream())
                .map(AccessFile.Network::asn)
                .collect(Collectors.toSet());
        List<String> keylessNetworks = backup.access().networks().stream()
                .filter(entry -> !keyedAsns.contains(entry.asn()))
                .map(entry -> Asn.format(Asn.fromLong(entry.asn())))
                .toList();
        boolean hasRecoveryKey = keylessNetworks.isEmpty();
        report.printReport(
                new Report(
                        outputFile.toString(),
                        networkCount,
                        passphraseFile.toString(),
                        isNewPassphrase,
                        hasRecoveryKey),
                "Saved " + networkCount + " network(s) to " + outputFile + ", encrypted."
                        + (isNewPassphrase
                                ? "\nDrew a NEW passphrase: none that you stored earlier opens this backup."
                                : "")
                        + "\nKeep a copy of " + passphraseFile
                        + " off this machine and apart from the backup, which cannot be restored without it."
                        + (hasRecoveryKey
                                ? "\nThe backup includes the recovery key."
                                : "\nOnce this host is removed or moved, a restore also needs the recovery key"
                                        + (keyedAsns.isEmpty()
                                                ? "."
                                                : " of " + String.join(", ", keylessNetworks) + ".")));
        return ExitCode.OK;
    }

    private Backup readBackup(NodeFiles files) throws IOException {
        List<NetworkOrigin> selected = files.selectNetworks(asnText);
        Map<Integer, byte[]> ciphertexts = StateCache.readCiphertexts(files.getDataDirectory());
        Map<Integer, NetworkState> records = files.decryptRecords(files.loadIdentity(), selected, ciphertexts);
        List<NetworkOrigin> origins = omitDeparted(files, omitUnimported(selected, records.keySet()));
        AccessFile access = AccessFile.createForHost(origins.stream()
                .map(origin -> createEntry(origin, records.containsKey(origin.asn())))
                .toList());
        List<AccessFile> keys = new ArrayList<>();
        for (AccessFile candidate : recoveryKey.listKeys(files, asnText)) {
            AccessFile selectedKey = selectRecoveryKey(files, candidate, origins, records);
            if (selectedKey != null) {
                keys.add(selectedKey);
            }
        }
        AccessFile key = keys.isEmpty() ? null : keys.get(0);
        if (asnText != null) {
            return new Backup(
                    null,
                    access,
                    key == null ? createRecoveryKey(files, origins.get(0)) : key,
                    null,
                    Map.of(),
                    Map.of(),
                    files.config().budget);
        }
        Map<String, byte[]> contents = new HashMap<>(Map.of(Backup.CONFIG_ROLE, Files.readAllBytes(config.getFile())));
        for (Map.Entry<String, Path> file : files.mapSettingFiles().entrySet()) {
            if (Files.exists(file.getValue())) {
                contents.put(file.getKey(), Files.readAllBytes(file.getValue()));
            }
        }
        Map<Integer, byte[]> savedCiphertexts = new HashMap<>(ciphertexts);
        savedCiphertexts
                .keySet()
                .retainAll(origins.stream().map(NetworkOrigin::asn).collect(Collectors.toSet()));
        return new Backup(
                Files.readAllBytes(files.getHostFiles().locateIdentityFile()),
                access,
                key,
                keys.size() > 1 ? keys.subList(1, keys.size()) : null,
                contents,
                savedCiphertexts,
                files.config().budget);
    }

    /** A network that is revoked or waits for its import must not keep the host's others from being saved. */
    private List<NetworkOrigin> omitUnimported(List<NetworkOrigin> origins, Set<Integer> cachedAsns) {
        List<NetworkOrigin> saved = new ArrayList<>();
        for (NetworkOrigin origin : origins) {
            if (cachedAsns.isEmpty() || cachedAsns.contains(origin.asn()) || !(origin instanceof NetworkImport)) {
                saved.add(origin);
            } else {
                report.printProgress("warning: " + Asn.format(origin.asn()) + " is left out, because this host has not"
                        + " imported it; keep its backup of the earlier version");
            }
        }
        return saved;
    }

    /** A restore would take back a network that has left this host while others have stayed. */
    private List<NetworkOrigin> omitDeparted(NodeFiles files, List<NetworkOrigin> origins) throws IOException {
        if (origins.size() == 1) {
            return origins;
        }
        try (RecordSession session = RecordSession.open(files, files.loadIdentity(), origins)) {
            if (origins.stream().allMatch(origin -> session.isDenied(origin.asn()))) {
                return origins;
            }
            List<NetworkOrigin> saved = new ArrayList<>();
            for (NetworkOrigin origin : origins) {
                if (session.getView(origin.asn()).status() == StateStatus.REMOVED) {
                    report.printProgress(
                            "warning: " + Asn.format(origin.asn()) + " is left out, because it has left this host");
                } else {
                    saved.add(origin);
                }
            }
            return saved;
        } catch (RecordSession.LogUnavailableException e) {
            report.printProgress(
                    "warning: the log is unavailable, so the backup also holds any network that has left this host");
            return origins;
        }
    }

    private static AccessFile.Network createEntry(NetworkOrigin origin, boolean hasRecord) {
        NetworkState initialRecord = origin.findInitialRecord();
        if (hasRecord || initialRecord == null) {
            return AccessFile.Network.of(origin);
        }
        if (origin instanceof NetworkImport) {
            throw new BadInputException(Asn.format(origin.asn()) + " has only the data of an earlier version; start the"
                    + " node, which imports it, or copy the node's directories");
        }
        return AccessFile.Network.ofNew(initialRecord);
    }

    /** Returns {@code key} with only the working entries of {@code origins}; null if it has none. */
    private @Nullable AccessFile selectRecoveryKey(
            NodeFiles files, AccessFile key, List<NetworkOrigin> origins, Map<Integer, NetworkState> records)
            throws IOException {
        Set<Long> asns =
                origins.stream().map(origin -> Asn.toLong(origin.asn())).collect(Collectors.toSet());
        WriterKey writer = new WriterKey(key.deriveIdentity());
        List<AccessFile.Network> entries = key.networks().stream()
                .filter(entry -> asns.contains(entry.asn()))
                .toList();
        if (entries.isEmpty() && recoveryKey.isGiven()) {
            throw new BadInputException("--recovery-key is the key of other networks");
        }
        if (asnText != null && !entries.isEmpty() && key.networks().size() > 1) {
            throw new BadInputException("the recovery key also opens other networks; run 'hopproof recovery-key create"
                    + " --as " + Asn.toLong(origins.get(0).asn()) + "' first");
        }
        List<NetworkOrigin> doubted = key.listOrigins().stream()
                .filter(origin -> records.containsKey(origin.asn()) && !writer.isListed(records.get(origin.asn())))
                .toList();
        if (!doubted.isEmpty()) {
            // The cache can be a few seconds older than a new key.
            Set<Integer> ended = doubted.stream().map(NetworkOrigin::asn).collect(Collectors.toSet());
            RecordSession.listReadable(files, key.deriveIdentity(), doubted).forEach(ended::remove);
            entries = entries.stream()
                    .filter(entry -> !ended.contains(Asn.fromLong(entry.asn())))
                    .toList();
            if (!ended.isEmpty()) {
                report.printProgress("warning: the recovery key at hand no longer works for " + ended.size()
                        + " network(s), and is left out for them");
            }
        }
        return entries.isEmpty() ? null : new AccessFile(key.version(), key.keySeed(), entries);
    }

    /** The backup of one network has no host key, so it needs a recovery key. It never replaces the operator's. */
    private AccessFile createRecoveryKey(NodeFiles files, NetworkOrigin origin) throws IOException {
        DaemonUser.checkCurrentUser(files.getHostFiles().locateIdentityFile());
        AccessFile key = AccessFile.generateKey(List.of(origin));
        Change check = Change.of((state, context) -> {
            if (state.getWritersList().stream().anyMatch(writer -> writer.getRole() == Writer.Role.RECOVERY)) {
                throw new BadInputException("the backup of one network needs its recovery key; give --recovery-key,"
                        + " or run 'hopproof recovery-key create --as " + Asn.toLong(origin.asn()) + "' first");
            }
            return state;
        });
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            PendingFile file = new PendingFile(files.getRecoveryKeyFile(asnText));
            key.save(file.getPath());
            session.submitWithFiles(
                    origin.asn(),
                    check.andThen(HostChanges.setRecoveryKey(new WriterKey(key.deriveIdentity()))),
                    List.of(file));
            report.printProgress("Wrote the network's first recovery key to " + file.target() + ".");
        }
        return key;
    }
}
