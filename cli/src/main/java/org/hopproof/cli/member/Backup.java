package org.hopproof.cli.member;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
 * @param furtherRecoveryKeys those beside {@code recoveryKey}, for networks with a key of their own; null if there are none
 * @param files the configuration and the profiles, by the name of their role
 * @param cachedRecords ciphertexts by ASN, which matter only if the log has lost them too
 * @param limits those of the configuration
 */
record Backup(
        byte @Nullable [] hostKey,
        AccessFile access,
        @Nullable AccessFile recoveryKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<AccessFile> furtherRecoveryKeys,
        Map<String, byte[]> files,
        Map<Integer, byte[]> cachedRecords,
        BudgetSettings limits) {
    static final String CONFIG_ROLE = "config";

    static Backup decode(BackupFile file) throws IOException {
        return Json.MAPPER.readValue(file.json(), Backup.class);
    }

    List<AccessFile> listRecoveryKeys() {
        return Stream.concat(
                        Stream.ofNullable(recoveryKey),
                        Stream.ofNullable(furtherRecoveryKeys).flatMap(List::stream))
                .toList();
    }

    BackupFile encode() throws IOException {
        return new BackupFile(BackupFile.CURRENT_VERSION, Json.MAPPER.writeValueAsBytes(this));
    }
}
