package org.hopproof.cli.member;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.migration.OldBackup;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.BackupFile;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@code restore}: a backup of any format, or a recovery key. {@link Backup} describes the fields.
 *
 * @param origins its networks
 * @param entries what the access file needs for them
 * @param oldBackup the file, if it has the state of version 0.4.0 or earlier
 */
record RestoreSource(
        @Nullable Identity hostKey,
        List<NetworkOrigin> origins,
        List<AccessFile.Network> entries,
        List<RecoveryKey> recoveryKeys,
        Map<String, byte[]> files,
        Map<Integer, byte[]> cachedRecords,
        @Nullable BudgetSettings limits,
        @Nullable BackupFile oldBackup) {
    private static final long MAX_KEY_FILE_LENGTH = 16 << 20;

    static RestoreSource load(Path input, BackupFile.PassphraseSource passphrase) throws IOException {
        if (!BackupFile.hasMagic(input)) {
            return loadRecoveryKey(input);
        }
        BackupFile file = BackupFile.load(input, passphrase);
        if (file.version() < BackupFile.CURRENT_VERSION) {
            return convertOldBackup(input, file);
        }
        Backup backup = Backup.decode(file);
        return new RestoreSource(
                parseHostKey(input, backup.hostKey()),
                backup.access().listOrigins(),
                backup.access().networks(),
                backup.listRecoveryKeys().stream().map(RecoveryKey::of).toList(),
                backup.files(),
                backup.cachedRecords(),
                backup.limits(),
                null);
    }

    private static RestoreSource loadRecoveryKey(Path input) throws IOException {
        String refusal = input + " is not a hopproof backup or recovery key";
        if (Files.isDirectory(input) || Files.size(input) > MAX_KEY_FILE_LENGTH) {
            throw new BadInputException(refusal);
        }
        try {
            AccessFile key = RecoveryKey.loadFile(input);
            return new RestoreSource(
                    null,
                    key.listOrigins(),
                    key.networks(),
                    List.of(RecoveryKey.of(key)),
                    Map.of(),
                    Map.of(),
                    null,
                    null);
        } catch (BadInputException e) {
            throw new BadInputException(refusal + " (" + e.getMessage() + ")", e);
        }
    }

    /** An imported record may list a recovery key that derives from the network's keys, which such a backup has. */
    private static RestoreSource convertOldBackup(Path input, BackupFile file) throws IOException {
        OldBackup backup = OldBackup.decode(file);
        Identity hostKey = parseHostKey(input, backup.hostKey());
        List<NetworkImport> imports = backup.host()
                .listImports(
                        Objects.requireNonNullElseGet(hostKey, Identity::generate)
                                .getFingerprint(),
                        BudgetSettings.DEFAULT);
        return new RestoreSource(
                hostKey,
                List.copyOf(imports),
                imports.stream().map(AccessFile.Network::of).toList(),
                imports.parallelStream()
                        .map(network -> new RecoveryKey(
                                WriterKey.deriveRecoveryIdentity(network.getStoredKeys()), List.of(network)))
                        .toList(),
                backup.files(),
                Map.of(),
                backup.configuredLimits(),
                file);
    }

    private static @Nullable Identity parseHostKey(Path input, byte @Nullable [] pem) {
        return pem == null ? null : Identity.parse(new String(pem, US_ASCII), "the host key in " + input);
    }

    Set<Integer> getAsns() {
        return origins.stream().map(NetworkOrigin::asn).collect(Collectors.toSet());
    }
}
