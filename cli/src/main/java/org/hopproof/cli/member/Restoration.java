package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.budget.LedgerImport;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.DamagedStoreException;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** Writes one backup into the files of a stopped node. What it replaces goes to a subdirectory of the data directory. */
final class Restoration {
    record Result(boolean needsMove, @Nullable Path archiveDirectory, List<String> warnings) {}

    /** Networks with what commands have queued for them. */
    private record StoreContent(
            List<StoredNetwork> networks, List<SecretsRequest.Queued> requests, List<Integer> movingAsns) {
        static final StoreContent EMPTY = new StoreContent(List.of(), List.of(), List.of());

        @Nullable
        StoredNetwork findNetwork(int asn) {
            return networks.stream()
                    .filter(network -> network.asn() == asn)
                    .findFirst()
                    .orElse(null);
        }
    }

    private final Path configFile;
    private final NodeFiles files;
    private final Backup backup;
    private final Set<Integer> asns;
    private final List<String> warnings = new ArrayList<>();
    private @Nullable Path archiveDirectory;

    Restoration(Path configFile, NodeFiles files, Backup backup) {
        this.configFile = configFile;
        this.files = files;
        this.backup = backup;
        asns = backup.getAsns();
    }

    /** Until the last step replaces the store, a failed restore can be repeated with the same result. */
    Result restoreFiles(boolean isReplacing) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        DurableFiles.createSecretDirectory(dataDirectory);
        // An older store migrates only while nothing holds the lock.
        StoreContent previous = hasStore() ? readStore(isReplacing) : StoreContent.EMPTY;
        // The key that an unfinished move has drawn stays, or the old host would go on beside this one.
        boolean continuesMove = previous.movingAsns().stream().anyMatch(asns::contains) && !hasSavedHostKey();
        boolean changesHostKey = isReplacing && backup.hostKey() != null && !hasSavedHostKey() && !continuesMove;
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            Path unpacked = unpackFiles();
            try {
                if (isReplacing) {
                    archiveReplacedFiles(changesHostKey);
                }
                SharedSettings settings = loadSettings();
                restoreHostKey();
                boolean hasOtherKey = !hasSavedHostKey();
                settings.restoreBackup(backup.sharedSettings(), asns, backup.hostKey() != null);
                if (asns.stream().anyMatch(settings::isLost)) {
                    warnings.add(
                            "The backup lacks the enforcement settings, so the node rejects no route until you set them"
                                    + " and run 'hopproof enforcement mode'.");
                }
                restoreSettingFiles(changesHostKey, hasOtherKey);
                if (hasOtherKey) {
                    restoreLedgerImports(unpacked);
                } else {
                    restoreLedger(unpacked.resolve(ProverGroup.LEDGER_DIRECTORY));
                }
                if (continuesMove && backup.hostKey() != null) {
                    MoveFile.saveKey(dataDirectory, loadSavedIdentity(unpacked), backup.networks());
                }
                StoreContent restored = mergeStores(previous, hasOtherKey, changesHostKey, readSavedLimits(unpacked));
                writeStore(restored, isReplacing, unpacked);
                return new Result(hasOtherKey && !restored.movingAsns().containsAll(asns), archiveDirectory, warnings);
            } finally {
                FileTrees.delete(unpacked);
            }
        }
    }

    /** Returns a temporary directory with the backup's files that must be read from a disk. */
    private Path unpackFiles() throws IOException {
        Path directory = files.getDataDirectory().resolve(".restore");
        if (Files.exists(directory)) {
            FileTrees.delete(directory);
        }
        DurableFiles.createSecretDirectory(directory);
        writeIfMissing(directory.resolve(NodeConfig.IDENTITY_FILE_NAME), backup.hostKey());
        writeIfMissing(directory.resolve(NodeFiles.CONFIG_NAME), backup.files().get(BackupCommand.CONFIG_ROLE));
        for (Map.Entry<String, byte[]> file : backup.ledgerFiles().entrySet()) {
            writeIfMissing(
                    directory
                            .resolve(ProverGroup.LEDGER_DIRECTORY)
                            .resolve(Path.of(file.getKey()).getFileName()),
                    file.getValue());
        }
        return directory;
    }

    private static Identity loadSavedIdentity(Path unpacked) throws IOException {
        return Identity.load(unpacked.resolve(NodeConfig.IDENTITY_FILE_NAME));
    }

    private @Nullable BudgetSettings readSavedLimits(Path unpacked) throws IOException {
        Path savedConfig = unpacked.resolve(NodeFiles.CONFIG_NAME);
        return backup.budgetSettings() == null && Files.exists(savedConfig)
                ? NodeConfig.load(savedConfig).budget
                : backup.budgetSettings();
    }

    private boolean hasSavedConfig() throws IOException {
        return Arrays.equals(Files.readAllBytes(configFile), backup.files().get(BackupCommand.CONFIG_ROLE));
    }

    private boolean hasStore() {
        return Files.exists(files.getDataDirectory().resolve(NodeStore.FILE_NAME));
    }

    private boolean hasSavedHostKey() throws IOException {
        return Files.exists(files.getHostKeyFile())
                && Arrays.equals(Files.readAllBytes(files.getHostKeyFile()), backup.hostKey());
    }

    private StoreContent readStore(boolean isReplacing) throws IOException {
        try (NodeStore store = files.openStore()) {
            List<StoredNetwork> networks = store.loadNetworks();
            for (StoredNetwork network : networks) {
                if (!isReplacing && asns.contains(network.asn())) {
                    throw new BadInputException(files.getDataDirectory() + " already holds " + Asn.format(network.asn())
                            + ", possibly newer than the backup; give --replace to restore anyway");
                }
            }
            return new StoreContent(networks, store.loadRequests(), List.copyOf(store.loadMoveRequests()));
        } catch (DamagedStoreException e) {
            if (!isReplacing) {
                throw e;
            }
            warnings.add("The previous store is unreadable, so the node has only the networks of this backup.");
            return StoreContent.EMPTY;
        }
    }

    private void archiveReplacedFiles(boolean changesHostKey) throws IOException {
        Path target = getArchiveDirectory();
        if (changesHostKey) {
            // The store first, so that no node runs it under another key, and the key last, which a repetition
            // compares.
            NodeStore.moveFiles(files.getDataDirectory(), target);
            archiveFile(files.getLedgerDirectory());
            archiveFile(files.config().resolvePath(RejoinFile.FILE_NAME));
            archiveFile(files.getHostKeyFile());
        }
        for (Map.Entry<String, Path> file : files.mapSettingFiles().entrySet()) {
            // The node keeps the federation file current.
            if (backup.files().containsKey(file.getKey()) && !file.getValue().equals(files.getFederationFile())) {
                archiveFile(file.getValue());
            }
        }
        DurableFiles.syncPath(target);
    }

    private Path getArchiveDirectory() throws IOException {
        if (archiveDirectory == null) {
            archiveDirectory = Files.createTempDirectory(files.getDataDirectory(), "replaced-");
        }
        return archiveDirectory;
    }

    private void archiveFile(Path file) throws IOException {
        if (Files.exists(file)) {
            Files.move(file, getArchiveDirectory().resolve(file.getFileName()));
        }
    }

    private SharedSettings loadSettings() throws IOException {
        try {
            return new SharedSettings(files.getDataDirectory(), Clock.SYSTEM);
        } catch (BadInputException e) {
            if (archiveDirectory == null) {
                throw e;
            }
            archiveFile(files.getDataDirectory().resolve(SharedSettings.FILE_NAME));
            return new SharedSettings(files.getDataDirectory(), Clock.SYSTEM);
        }
    }

    /** Keeps an existing key. */
    private void restoreHostKey() throws IOException {
        writeIfMissing(files.getHostKeyFile(), backup.hostKey());
        if (!Files.exists(files.getHostKeyFile())) {
            Identity.generate().save(files.getHostKeyFile());
        }
    }

    private void restoreSettingFiles(boolean changesHostKey, boolean hasOtherKey) throws IOException {
        for (Map.Entry<String, Path> role : files.mapSettingFiles().entrySet()) {
            Path file = role.getValue();
            boolean isWritten = writeIfMissing(file, backup.files().get(role.getKey()));
            boolean isProfile =
                    Stream.of(Access.values()).map(files::getProfileFile).anyMatch(file::equals);
            if (isProfile && (isWritten ? hasOtherKey || !hasSavedConfig() : changesHostKey && Files.exists(file))) {
                ClientProfile profile = ClientProfile.load(file);
                files.createProfile(profile.asn(), profile.credential()).save(file);
            }
        }
    }

    /** Keeps this host's own ledger unless the backup's has a later checkpoint. */
    private void restoreLedger(Path restored) throws IOException {
        Path ledgerDirectory = files.getLedgerDirectory();
        if (Files.exists(restored)
                && (!Files.exists(ledgerDirectory)
                        || BudgetGroup.readCheckpoint(ledgerDirectory) < BudgetGroup.readCheckpoint(restored))) {
            archiveFile(ledgerDirectory);
            Files.move(restored, ledgerDirectory);
            DurableFiles.syncPath(files.getDataDirectory());
        }
    }

    /** The ledger here belongs to another host key, so the node takes the backup's accounts over at its start. */
    private void restoreLedgerImports(Path unpacked) throws IOException {
        Map<String, byte[]> imports = backup.hostKey() == null
                ? backup.ledgerFiles()
                : LedgerImport.extractFiles(
                        unpacked.resolve(ProverGroup.LEDGER_DIRECTORY),
                        loadSavedIdentity(unpacked).getFingerprint(),
                        asns);
        for (int asn : asns) {
            byte[] content = imports.get(LedgerImport.getFileName(asn));
            if (content != null) {
                DurableFiles.createSecretDirectory(files.getLedgerDirectory());
                DurableFiles.writeSecret(files.getLedgerDirectory().resolve(LedgerImport.getFileName(asn)), content);
            }
        }
    }

    /** Returns the backup's networks, with the previous store's others unless they belong to a replaced host key. */
    private StoreContent mergeStores(
            StoreContent previous, boolean hasOtherKey, boolean changesHostKey, @Nullable BudgetSettings savedLimits)
            throws IOException {
        StoreContent kept = changesHostKey ? StoreContent.EMPTY : previous;
        List<StoredNetwork> networks = new ArrayList<>(kept.networks());
        networks.removeIf(network -> asns.contains(network.asn()));
        boolean usesConfiguredLimits = false;
        for (StoredNetwork saved : backup.networks()) {
            StoredNetwork replaced = previous.findNetwork(saved.asn());
            boolean isJoining =
                    hasOtherKey && replaced == null && saved.secrets().findHostPosition(files.loadFingerprint()) < 0;
            usesConfiguredLimits |= !isJoining;
            networks.add(isJoining ? keepLimits(saved, savedLimits) : keepCustomers(saved, replaced));
        }
        if (usesConfiguredLimits && savedLimits != null) {
            tightenConfiguredLimits(savedLimits);
        }
        return new StoreContent(
                networks,
                Stream.concat(
                                kept.requests().stream().filter(queued -> !asns.contains(queued.asn())),
                                backup.requests().stream())
                        .toList(),
                Stream.concat(kept.movingAsns().stream(), hasOtherKey ? Stream.empty() : backup.movingAsns().stream())
                        .distinct()
                        .toList());
    }

    /** The replaced store may have later changes of customers, which the log does not show. */
    private static StoredNetwork keepCustomers(StoredNetwork saved, @Nullable StoredNetwork replaced) {
        return replaced == null
                        || !Arrays.equals(
                                replaced.keys().getSigningKey(), saved.keys().getSigningKey())
                ? saved
                : saved.withCustomerEdits(saved.customerEdits().merge(replaced.customerEdits()));
    }

    /** A network that joins a host with another {@code [budget]} table takes its own limits along, as an override. */
    private StoredNetwork keepLimits(StoredNetwork network, @Nullable BudgetSettings saved) {
        NetworkSecrets secrets = network.secrets();
        BudgetState state = BudgetState.decode(secrets.budgetState());
        if (saved == null || saved.equals(files.config().budget) || state.hasSettingsOverride()) {
            return network;
        }
        warnings.add(Asn.format(network.asn()) + " keeps the limits of the backup, which differ from [budget] here;"
                + " 'hopproof budget set --from-config' ends that.");
        return network.withSecrets(secrets.withBudgetState(state.withSettings(saved)), network.pendingSecrets());
    }

    /** Nothing shows whether the backup's {@code [budget]} table or this host's is the later, so neither loses a limit. */
    private void tightenConfiguredLimits(BudgetSettings saved) throws IOException {
        NodeConfig config = files.config();
        BudgetSettings stricter = saved.selectStricter(config.budget);
        if (!stricter.equals(config.budget)) {
            Files.copy(configFile, getArchiveDirectory().resolve(configFile.getFileName()));
            config.budget = stricter;
            config.save(configFile);
            warnings.add("[budget] in " + configFile + " now has the stricter of its limits and the backup's.");
        }
    }

    /** A readable store is copied to the archive, and then replaced in one step. */
    private void writeStore(StoreContent content, boolean isReplacing, Path stagingDirectory) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        if (hasStore() && !isReplacing) {
            try (NodeStore store = files.openStore()) {
                store.saveNetworks(content.networks());
                saveRequests(store, backup.requests(), content.movingAsns());
            }
            return;
        }
        NodeStore.create(stagingDirectory, content.networks());
        try (NodeStore store = NodeStore.open(stagingDirectory)) {
            saveRequests(store, content.requests(), content.movingAsns());
        }
        Path storeFile = dataDirectory.resolve(NodeStore.FILE_NAME);
        if (hasStore()) {
            Path archived = Files.copy(storeFile, getArchiveDirectory().resolve(NodeStore.FILE_NAME));
            DurableFiles.syncPath(archived);
            DurableFiles.syncPath(getArchiveDirectory());
        }
        archiveFile(dataDirectory.resolve(NodeStore.FILE_NAME + "-journal"));
        Files.move(stagingDirectory.resolve(NodeStore.FILE_NAME), storeFile, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(dataDirectory);
    }

    private static void saveRequests(NodeStore store, List<SecretsRequest.Queued> requests, List<Integer> movingAsns)
            throws IOException {
        store.restoreRequests(requests);
        store.setMoveRequested(movingAsns, true);
    }

    /** Returns whether it wrote {@code file}. */
    static boolean writeIfMissing(Path file, byte @Nullable [] content) throws IOException {
        if (content == null || Files.exists(file)) {
            return false;
        }
        DurableFiles.createSecretDirectory(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        DurableFiles.writeSecret(file, content);
        return true;
    }
}
