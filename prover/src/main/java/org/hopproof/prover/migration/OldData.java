package org.hopproof.prover.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.BackupFile;

/** What a data directory holds of versions 0.1.0 to 0.4.0: the host's own files, and backups that were restored into it. */
public final class OldData {
    /** Holds the decrypted backups, numbered from 0. */
    private static final String BACKUP_DIRECTORY = "old-backups";

    private static final String ARCHIVE_PREFIX = "imported-";

    /** An empty file. It exists while the access file lists a network of the old files, until those are archived. */
    private static final String PARTLY_IMPORTED_NAME = "partly-imported";

    private OldData() {}

    public static boolean isPartlyImported(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(PARTLY_IMPORTED_NAME));
    }

    public static void markPartlyImported(Path dataDirectory) throws IOException {
        DurableFiles.writeSecret(dataDirectory.resolve(PARTLY_IMPORTED_NAME), new byte[0]);
    }

    public static boolean exists(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(OldHost.STORE_NAME))
                || Files.exists(dataDirectory.resolve(BACKUP_DIRECTORY));
    }

    /** Returns the import of each network. A restored backup overrides the host's own files, and earlier backups, except for newer ledgers. */
    public static List<NetworkImport> listImports(Path dataDirectory, Fingerprint localHost, BudgetSettings limits)
            throws IOException {
        List<OldHost> hosts = new ArrayList<>();
        if (Files.exists(dataDirectory.resolve(OldHost.STORE_NAME))) {
            hosts.add(OldHost.load(dataDirectory, localHost));
        }
        for (BackupFile backup : loadBackups(dataDirectory)) {
            OldHost restored = OldBackup.decode(backup).host();
            hosts.forEach(restored::addLedgersOf);
            hosts.add(restored);
        }
        Map<Integer, NetworkImport> imports = new TreeMap<>(Integer::compareUnsigned);
        hosts.forEach(
                host -> host.listImports(localHost, limits).forEach(network -> imports.put(network.asn(), network)));
        return List.copyOf(imports.values());
    }

    private static List<BackupFile> loadBackups(Path dataDirectory) throws IOException {
        List<BackupFile> backups = new ArrayList<>();
        while (Files.exists(getBackupFile(dataDirectory, backups.size()))) {
            backups.add(Json.MAPPER.readValue(
                    getBackupFile(dataDirectory, backups.size()).toFile(), BackupFile.class));
        }
        return backups;
    }

    private static Path getBackupFile(Path dataDirectory, int index) {
        return dataDirectory.resolve(BACKUP_DIRECTORY).resolve(index + ".json");
    }

    /** Returns whether {@code backup} is the last one that {@link #addBackup} has saved. */
    public static boolean hasBackup(Path dataDirectory, BackupFile backup) throws IOException {
        List<BackupFile> backups = loadBackups(dataDirectory);
        return !backups.isEmpty()
                && Arrays.equals(backups.get(backups.size() - 1).json(), backup.json());
    }

    /** Saves {@code backup}, of format 1 to 4, for the node to import at its start. */
    public static void addBackup(Path dataDirectory, BackupFile backup) throws IOException {
        DurableFiles.createSecretDirectory(dataDirectory.resolve(BACKUP_DIRECTORY));
        DurableFiles.writeSecret(
                getBackupFile(dataDirectory, loadBackups(dataDirectory).size()), Json.MAPPER.writeValueAsBytes(backup));
        DurableFiles.syncPath(dataDirectory);
    }

    /** Moves the files to a new subdirectory, with the old host key if {@code identityFile} is a separate copy of it. */
    public static void moveAside(Path dataDirectory, Path identityFile) throws IOException {
        Path archive = Files.createTempDirectory(dataDirectory, ARCHIVE_PREFIX);
        moveTo(dataDirectory, archive);
        Path earlierKeyFile = dataDirectory.resolve(identityFile.getFileName());
        if (Files.exists(earlierKeyFile)
                && Files.exists(identityFile)
                && !Files.isSameFile(earlierKeyFile, identityFile)) {
            Files.move(earlierKeyFile, archive.resolve(identityFile.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** The store goes first, so that it is never read without its ledger. */
    public static void moveTo(Path dataDirectory, Path archive) throws IOException {
        for (String name : List.of(
                OldHost.STORE_NAME,
                OldHost.STORE_NAME + "-journal",
                BACKUP_DIRECTORY,
                OldHost.LEDGER_DIRECTORY,
                OldSettings.FILE_NAME,
                OldHost.UNFINISHED_RESTORE_NAME,
                PARTLY_IMPORTED_NAME)) {
            if (Files.exists(dataDirectory.resolve(name))) {
                Files.move(dataDirectory.resolve(name), archive.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncPath(archive);
                DurableFiles.syncPath(dataDirectory);
            }
        }
    }
}
