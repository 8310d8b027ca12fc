package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.DirectoryStream;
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
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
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
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** Writes one backup into the files of a stopped node, in one {@link RestoreTransaction}. */
final class Restoration {
    /** @param moveCommands what the operator must run before this host takes the networks over */
    record Result(List<String> moveCommands, @Nullable Path archiveDirectory, List<String> warnings) {}

    @FunctionalInterface
    interface Step {
        void run() throws IOException;
    }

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
    private boolean needsArchive;

    Restoration(Path configFile, NodeFiles files, Backup backup) {
        this.configFile = configFile;
        this.files = files;
        this.backup = backup;
        asns = backup.getAsns();
    }

    /**
     * Restores all files or none. After a crash no store opens until the next call, which starts from the previous files.
     *
     * @param lastStep the caller's last write before the commit
     * @param stepListener runs before each step, so that tests can inject faults
     */
    Result restoreFiles(boolean isReplacing, Step lastStep, Step stepListener) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        DurableFiles.createSecretDirectory(dataDirectory);
        RestoreTransaction transaction = new RestoreTransaction(configFile, files);
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            transaction.rollBack();
        }
        // An older store migrates only while nothing holds the lock.
        StoreContent previous = hasStore() ? readStore(isReplacing) : StoreContent.EMPTY;
        needsArchive = isReplacing;
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            try {
                transaction.begin();
                List<String> moveCommands = writeFiles(previous, isReplacing, stepListener);
                runSteps(stepListener, lastStep, () -> RestoreTransaction.deletePath(getStagingDirectory()));
                if (needsArchive) {
                    return new Result(moveCommands, transaction.commitWithArchive(), warnings);
                }
                transaction.commit();
                return new Result(moveCommands, null, warnings);
            } catch (IOException | RuntimeException e) {
                try {
                    RestoreTransaction.deletePath(getStagingDirectory());
                    transaction.rollBack();
                } catch (IOException rollbackFailure) {
                    e.addSuppressed(rollbackFailure);
                }
                throw e;
            }
        }
    }

    /** Returns {@link Result#moveCommands}. */
    private List<String> writeFiles(StoreContent previous, boolean isReplacing, Step stepListener) throws IOException {
        // The key that an unfinished move has drawn stays, or the old host would go on beside this one.
        boolean continuesMove = previous.movingAsns().stream().anyMatch(asns::contains) && !hasSavedHostKey();
        boolean hasOtherNetworks = previous.networks().stream().anyMatch(network -> !asns.contains(network.asn()));
        // So does the key of a host that has the backup's networks beside others.
        boolean isSharedHost = hasOtherNetworks
                && Files.exists(files.getHostKeyFile())
                && asns.stream().anyMatch(asn -> previous.findNetwork(asn) != null);
        boolean changesHostKey =
                isReplacing && backup.hostKey() != null && !hasSavedHostKey() && !continuesMove && !isSharedHost;
        Path unpacked = unpackFiles();
        runSteps(stepListener, () -> deleteReplacedFiles(isReplacing, changesHostKey), this::restoreHostKey);
        boolean hasOtherKey = !hasSavedHostKey();
        BudgetSettings savedLimits = readSavedLimits(unpacked);
        StoreContent restored = mergeStores(previous, hasOtherKey, changesHostKey, savedLimits);
        runSteps(
                stepListener,
                () -> restoreSharedSettings(isReplacing),
                () -> restoreSettingFiles(changesHostKey, hasOtherKey),
                hasOtherKey
                        ? () -> restoreLedgerImports(unpacked)
                        : () -> restoreLedger(unpacked.resolve(ProverGroup.LEDGER_DIRECTORY)),
                () -> writeStore(restored, isReplacing, unpacked));
        if (continuesMove && backup.hostKey() != null) {
            MoveFile.saveKey(files.getDataDirectory(), loadSavedIdentity(unpacked), backup.networks());
        }
        // The backup is of an unfinished move, whose standbys accept only the key from before it.
        writeIfMissing(files.getReplacedKeyFile(), backup.files().get(BackupCommand.REPLACED_KEY_ROLE));
        writeAdmissionIfMissing(restored.networks());
        for (StoredNetwork saved : backup.networks()) {
            if (savedLimits != null && !isForeign(saved, previous, hasOtherKey)) {
                tightenConfiguredLimits(savedLimits);
                break;
            }
        }
        if (!hasOtherKey || restored.movingAsns().containsAll(asns)) {
            return List.of();
        }
        Fingerprint host = files.loadFingerprint();
        // Without --as, 'move' replaces the key under which the other networks run.
        return backup.hostKey() != null && !hasOtherNetworks && !continuesMove
                ? List.of("hopproof move")
                : backup.networks().stream()
                        // A move would stop the other hosts of a network that this one runs already.
                        .filter(saved -> saved.secrets().findHostPosition(host) < 0)
                        .map(StoredNetwork::asn)
                        .filter(asn -> !restored.movingAsns().contains(asn))
                        .sorted()
                        .map(asn -> "hopproof move --as " + Asn.toLong(asn))
                        .toList();
    }

    private static void runSteps(Step stepListener, Step... steps) throws IOException {
        for (Step step : steps) {
            stepListener.run();
            step.run();
        }
    }

    private Path getStagingDirectory() {
        return files.getDataDirectory().resolve(".restore");
    }

    /** Returns a temporary directory with the backup's files that must be read from a disk. */
    private Path unpackFiles() throws IOException {
        Path directory = getStagingDirectory();
        RestoreTransaction.deletePath(directory);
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
        Path dataDirectory = files.getDataDirectory();
        if (isReplacing
                && (hasReadError(dataDirectory.resolve(NodeStore.FILE_NAME))
                        || hasReadError(dataDirectory.resolve(NodeStore.JOURNAL_NAME)))) {
            return skipUnreadableStore();
        }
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
            return skipUnreadableStore();
        }
    }

    /** {@code path} is a file, a directory or missing. */
    private static boolean hasReadError(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return Files.exists(path) && RestoreTransaction.readIntactFile(path) == null;
        }
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                if (hasReadError(child)) {
                    return true;
                }
            }
        }
        return false;
    }

    private StoreContent skipUnreadableStore() {
        warnings.add("The previous store is unreadable, so the node has only the networks of this backup.");
        return StoreContent.EMPTY;
    }

    private void deleteReplacedFiles(boolean isReplacing, boolean changesHostKey) throws IOException {
        if (changesHostKey) {
            RestoreTransaction.deletePath(files.getLedgerDirectory());
            RestoreTransaction.deletePath(files.config().resolvePath(RejoinFile.FILE_NAME));
            RestoreTransaction.deletePath(files.getHostKeyFile());
            RestoreTransaction.deletePath(files.getReplacedKeyFile());
        }
        for (Map.Entry<String, Path> file : files.mapSettingFiles().entrySet()) {
            // The node keeps the federation file current.
            if (isReplacing
                    && backup.files().containsKey(file.getKey())
                    && !file.getValue().equals(files.getFederationFile())) {
                RestoreTransaction.deletePath(file.getValue());
            }
        }
    }

    private void restoreSharedSettings(boolean isReplacing) throws IOException {
        SharedSettings settings = loadSettings(isReplacing);
        settings.restoreBackup(backup.sharedSettings(), asns, backup.hostKey() != null);
        if (asns.stream().anyMatch(settings::isLost)) {
            warnings.add("The backup lacks the enforcement settings, so the node rejects no route until you set them"
                    + " and run 'hopproof enforcement mode'.");
        }
    }

    private SharedSettings loadSettings(boolean isReplacing) throws IOException {
        try {
            return new SharedSettings(files.getDataDirectory(), Clock.SYSTEM);
        } catch (BadInputException e) {
            if (!isReplacing) {
                throw e;
            }
            RestoreTransaction.deletePath(files.getDataDirectory().resolve(SharedSettings.FILE_NAME));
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

    /** The node writes the file only from keys that the log holds, so a revoked network would have none to send. */
    private void writeAdmissionIfMissing(List<StoredNetwork> networks) throws IOException {
        Path file = files.config().resolvePath(NodeFiles.ADMISSION_NAME);
        if (networks.size() == 1 && !Files.exists(file)) {
            networks.get(0).keys().createAdmission(networks.get(0).asn()).save(file);
        }
    }

    /** Keeps this host's own ledger unless it is unreadable, or the backup's has a later checkpoint. */
    private void restoreLedger(Path restored) throws IOException {
        Path ledgerDirectory = files.getLedgerDirectory();
        if (Files.exists(restored)
                && (!Files.exists(ledgerDirectory)
                        || hasReadError(ledgerDirectory)
                        || BudgetGroup.readCheckpoint(ledgerDirectory) < BudgetGroup.readCheckpoint(restored))) {
            needsArchive |= Files.exists(ledgerDirectory);
            RestoreTransaction.mirrorPath(restored, ledgerDirectory);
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
        for (StoredNetwork saved : backup.networks()) {
            StoredNetwork merged = keepLaterChanges(saved, previous.findNetwork(saved.asn()));
            merged = merged.withInSyncSet(merged.inSyncSet().markRestored(merged.secrets()));
            networks.add(
                    savedLimits != null && isForeign(saved, previous, hasOtherKey)
                            ? keepLimits(merged, selectLimits(saved.asn(), previous, savedLimits))
                            : merged);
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

    /** Returns whether the {@code [budget]} table of this host may never have applied to {@code saved}. */
    private boolean isForeign(StoredNetwork saved, StoreContent previous, boolean hasOtherKey) throws IOException {
        boolean isSuccessor = backup.hostKey() != null
                && previous.findNetwork(saved.asn()) != null
                && previous.networks().stream().allMatch(network -> asns.contains(network.asn()));
        return hasOtherKey && !isSuccessor && saved.secrets().findHostPosition(files.loadFingerprint()) < 0;
    }

    /** A replaced network that has run under this host's {@code [budget]} table may have later limits than the backup. */
    private BudgetSettings selectLimits(int asn, StoreContent previous, BudgetSettings savedLimits) {
        StoredNetwork replaced = previous.findNetwork(asn);
        return replaced == null
                        || previous.movingAsns().contains(asn)
                        || BudgetState.decode(replaced.budgetState()).hasSettingsOverride()
                ? savedLimits
                : savedLimits.selectStricter(files.config().budget);
    }

    /**
     * The replaced store may have later changes of customers, which the log does not show. Its later commitments of the
     * backup's providers and peers stay with them, because an epoch that precedes a change of customers cannot be derived after it.
     */
    private static StoredNetwork keepLaterChanges(StoredNetwork saved, @Nullable StoredNetwork replaced) {
        if (replaced == null
                || !Arrays.equals(replaced.keys().getSigningKey(), saved.keys().getSigningKey())) {
            return saved;
        }
        StoredNetwork merged = saved.withCustomerEdits(saved.customerEdits().merge(replaced.customerEdits()));
        Policy savedPolicy = saved.findLatestPolicy();
        List<StoredCommitment> laterRows = replaced.commitments().stream()
                .filter(row -> savedPolicy != null && savedPolicy.hasSameCommittedLists(row.policy()))
                .filter(row -> saved.commitments().stream().allMatch(savedRow -> savedRow.epoch() < row.epoch()))
                .toList();
        // The log selects the current row by its root. No other row may be appended again.
        return laterRows.isEmpty()
                ? merged
                : merged.withCommitments(Stream.concat(saved.commitments().stream(), laterRows.stream())
                                .toList())
                        .withPendingFence(StoredNetwork.VOID_FENCE);
    }

    /** A network that joins a host with another {@code [budget]} table takes its own limits along, as an override. */
    private StoredNetwork keepLimits(StoredNetwork network, BudgetSettings saved) {
        NetworkSecrets secrets = network.secrets();
        BudgetState state = BudgetState.decode(secrets.budgetState());
        if (saved.equals(files.config().budget) || state.hasSettingsOverride()) {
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
            needsArchive = true;
            config.saveBudget(configFile, stricter);
            warnings.add("[budget] in " + configFile + " now has the stricter of its limits and the backup's.");
        }
    }

    /** Builds the store in {@code stagingDirectory}, because none opens in the data directory before the commit. */
    private void writeStore(StoreContent content, boolean isReplacing, Path stagingDirectory) throws IOException {
        Path storeFile = files.getDataDirectory().resolve(NodeStore.FILE_NAME);
        Path stagedFile = stagingDirectory.resolve(NodeStore.FILE_NAME);
        if (hasStore() && !isReplacing) {
            RestoreTransaction.mirrorPath(storeFile, stagedFile);
        } else {
            NodeStore.create(stagingDirectory, List.of());
        }
        try (NodeStore store = NodeStore.open(stagingDirectory)) {
            store.saveNetworks(content.networks());
            store.restoreRequests(content.requests());
            store.setMoveRequested(content.movingAsns(), true);
        }
        RestoreTransaction.deletePath(files.getDataDirectory().resolve(NodeStore.JOURNAL_NAME));
        Files.move(stagedFile, storeFile, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(files.getDataDirectory());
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
