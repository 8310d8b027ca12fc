package org.hopproof.cli.member;

import java.io.IOException;
import java.util.Map;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.store.BackupFile;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link BackupFile} of format 5. The log has the networks' state, so no change of that outdates it.
 *
 * @param hostKey the host's PEM file; absent from the backup of one network, since it speaks for the others too
 * @param access the host's access file, with the saved networks
 * @param files the configuration and the profiles, by the name of their role
 * @param cachedRecords ciphertexts by ASN, which matter only if the log has lost them too
 * @param limits those of the configuration
 */
record Backup(
        byte @Nullable [] hostKey,
        AccessFile access,
        @Nullable AccessFile recoveryKey,
        Map<String, byte[]> files,
        Map<Integer, byte[]> cachedRecords,
        BudgetSettings limits) {
    static final String CONFIG_ROLE = "config";

    static Backup decode(BackupFile file) throws IOException {
        return Json.MAPPER.readValue(file.json(), Backup.class);
    }

    BackupFile encode() throws IOException {
        return new BackupFile(BackupFile.CURRENT_VERSION, Json.MAPPER.writeValueAsBytes(this));
    }
}
