package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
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
    }

    private final NodeFiles files;
    private final Backup backup;
    private final Set<Integer> asns;
    private final boolean hasSavedConfig;
    private final List<String> warnings = new ArrayList<>();
    private final Set<Integer> previousAsns = new HashSet<>();
    private @Nullable Path archiveDirectory;

    /** @param hasSavedConfig whether the node's configuration is the backup's, so that its profiles have the right addresses */
    Restoration(NodeFiles files, Backup backup, boolean hasSavedConfig) {
        this.files = files;
        this.backup = backup;
        this.hasSavedConfig = hasSavedConfig;
        asns = backup.getAsns();
    }

    Result restoreFiles(boolean isReplacing) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        DurableFiles.createSecretDirectory(dataDirectory);
        boolean changesHostKey = isReplacing && backup.hostKey() != null && !hasSavedHostKey();
        // An older store migrates only while nothing holds the lock.
        StoreContent others = hasStore() && !changesHostKey ? readOtherNetworks(isReplacing) : StoreContent.EMPTY;
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            if (isReplacing) {
                archiveReplacedFiles(changesHostKey);
            }
            SharedSettings settings = loadSettings();
            restoreHostKey();
            boolean needsMove = !hasSavedHostKey();
            // Before the store, without which no node starts.
            settings.restoreBackup(backup.sharedSettings(), asns, backup.hostKey() != null);
            if (asns.stream().anyMatch(settings::isLost)) {
                warnings.add(
                        "The backup lacks the enforcement settings, so the node rejects no route until you set them"
                                + " and run 'hopproof enforcement mode'.");
            }
            restoreSettingFiles(changesHostKey);
            if (!needsMove) {
                restoreLedger(changesHostKey);
            }
            restoreStore(isReplacing ? others : StoreContent.EMPTY, needsMove);
            return new Result(needsMove, archiveDirectory, warnings);
        }
    }

    private boolean hasStore() {
        return Files.exists(files.getDataDirectory().resolve(NodeStore.FILE_NAME));
    }

    private boolean hasSavedHostKey() throws IOException {
        return Files.exists(files.getHostKeyFile())
                && Arrays.equals(Files.readAllBytes(files.getHostKeyFile()), backup.hostKey());
    }

    /** Returns what the store holds about the networks that the backup lacks. */
    private StoreContent readOtherNetworks(boolean isReplacing) throws IOException {
        try (NodeStore store = files.openStore()) {
            List<StoredNetwork> networks = store.loadNetworks();
            for (StoredNetwork network : networks) {
                previousAsns.add(network.asn());
                if (!isReplacing && asns.contains(network.asn())) {
                    throw new BadInputException(files.getDataDirectory() + " already holds " + Asn.format(network.asn())
                            + ", possibly newer than the backup; give --replace to restore anyway");
                }
            }
            return new StoreContent(
                    networks.stream()
                            .filter(network -> !asns.contains(network.asn()))
                            .toList(),
                    store.loadRequests().stream()
                            .filter(queued -> !asns.contains(queued.asn()))
                            .toList(),
                    store.loadMoveRequests().stream()
                            .filter(asn -> !asns.contains(asn))
                            .toList());
        } catch (DamagedStoreException e) {
            if (!isReplacing) {
                throw e;
            }
            warnings.add("The previous store is unreadable, so the node has only the networks of this backup.");
            return StoreContent.EMPTY;
        }
    }

    private void archiveReplacedFiles(boolean changesHostKey) throws IOException {
        Path target = Files.createTempDirectory(files.getDataDirectory(), "replaced-");
        archiveDirectory = target;
        NodeStore.moveFiles(files.getDataDirectory(), target);
        if (changesHostKey) {
            archiveFile(files.getHostKeyFile());
            archiveFile(files.config().resolvePath(RejoinFile.FILE_NAME));
        }
        for (Map.Entry<String, Path> file : files.mapSettingFiles().entrySet()) {
            // The node keeps the federation file current.
            if (backup.files().containsKey(file.getKey()) && !file.getValue().equals(files.getFederationFile())) {
                archiveFile(file.getValue());
            }
        }
        DurableFiles.syncPath(target);
    }

    private void archiveFile(Path file) throws IOException {
        if (Files.exists(file)) {
            Files.move(file, Objects.requireNonNull(archiveDirectory).resolve(file.getFileName()));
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

    private void restoreSettingFiles(boolean changesHostKey) throws IOException {
        for (Map.Entry<String, Path> role : files.mapSettingFiles().entrySet()) {
            Path file = role.getValue();
            boolean isWritten = writeIfMissing(file, backup.files().get(role.getKey()));
            boolean isProfile =
                    Stream.of(Access.values()).map(files::getProfileFile).anyMatch(file::equals);
            if (isProfile && (isWritten ? !hasSavedConfig : changesHostKey && Files.exists(file))) {
                ClientProfile profile = ClientProfile.load(file);
                files.createProfile(profile.asn(), profile.credential()).save(file);
            }
        }
    }

    /** Keeps this host's own ledger unless the backup's has a later checkpoint. */
    private void restoreLedger(boolean changesHostKey) throws IOException {
        Path ledgerDirectory = files.getLedgerDirectory();
        boolean hasLedger = Files.exists(ledgerDirectory);
        if (backup.ledgerFiles().isEmpty() || (hasLedger && archiveDirectory == null)) {
            return;
        }
        Path restored = Files.createTempDirectory(files.getDataDirectory(), "ledger-");
        for (Map.Entry<String, byte[]> file : backup.ledgerFiles().entrySet()) {
            DurableFiles.writeSecret(restored.resolve(Path.of(file.getKey()).getFileName()), file.getValue());
        }
        if (hasLedger
                && !changesHostKey
                && BudgetGroup.readCheckpoint(ledgerDirectory) >= BudgetGroup.readCheckpoint(restored)) {
            FileTrees.delete(restored);
            return;
        }
        archiveFile(ledgerDirectory);
        Files.move(restored, ledgerDirectory);
        DurableFiles.syncPath(files.getDataDirectory());
    }

    private void restoreStore(StoreContent kept, boolean needsMove) throws IOException {
        List<StoredNetwork> networks = new ArrayList<>(kept.networks());
        for (StoredNetwork network : backup.networks()) {
            networks.add(needsMove ? keepLimits(network) : network);
        }
        boolean isNewStore = !hasStore();
        if (isNewStore) {
            NodeStore.create(files.getDataDirectory(), networks);
        }
        try (NodeStore store = files.openStore()) {
            if (!isNewStore) {
                store.saveNetworks(networks);
            }
            store.restoreRequests(Stream.concat(kept.requests().stream(), backup.requests().stream())
                    .toList());
            store.setMoveRequested(kept.movingAsns(), true);
            store.setMoveRequested(needsMove ? List.of() : List.copyOf(backup.movingAsns()), true);
        }
    }

    /** A network that joins a host with another {@code [budget]} table takes its own limits along, as an override. */
    private StoredNetwork keepLimits(StoredNetwork network) throws IOException {
        BudgetSettings saved = backup.budgetSettings();
        NetworkSecrets secrets = network.secrets();
        BudgetState state = BudgetState.decode(secrets.budgetState());
        if (saved == null
                || saved.equals(files.config().budget)
                || state.hasSettingsOverride()
                || previousAsns.contains(network.asn())
                || secrets.findHostPosition(files.loadFingerprint()) >= 0) {
            return network;
        }
        warnings.add(Asn.format(network.asn()) + " keeps the limits of the backup, which differ from [budget] here;"
                + " 'hopproof budget set --from-config' ends that.");
        return network.withSecrets(secrets.withBudgetState(state.withSettings(saved)), network.pendingSecrets());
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
