package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.prover.state.AccessFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the recovery key. */
final class RecoveryKeyOption {
    @Option(
            names = "--recovery-key",
            paramLabel = "FILE",
            description =
                    "The recovery key. Default: " + AccessFile.RECOVERY_KEY_NAME
                            + " and recovery-ASN.key beside the configuration, if they are still there. move reads the latter only with --as.")
    private @Nullable Path file;

    boolean isGiven() {
        return file != null;
    }

    /** Like {@link #listKeys}, but reads {@code recovery-ASN.key} only for {@code asnText}: a departure leaves that file. */
    List<AccessFile> listMoveKeys(NodeFiles files, @Nullable String asnText) throws IOException {
        if (file != null || asnText != null) {
            return listKeys(files, asnText);
        }
        Path keyFile = files.getRecoveryKeyFile();
        return Files.exists(keyFile) ? List.of(RecoveryKey.loadFile(keyFile)) : List.of();
    }

    /** Returns the given key, or else the one on this machine for {@code asnText}; if that is null, all of them. */
    List<AccessFile> listKeys(NodeFiles files, @Nullable String asnText) throws IOException {
        if (file != null) {
            return List.of(RecoveryKey.loadFile(file));
        }
        if (asnText == null) {
            List<AccessFile> keys = new ArrayList<>();
            for (Path keyFile : files.listRecoveryKeyFiles()) {
                keys.add(RecoveryKey.loadFile(keyFile));
            }
            return keys;
        }
        for (Path candidate : List.of(files.getRecoveryKeyFile(asnText), files.getRecoveryKeyFile())) {
            if (Files.exists(candidate)) {
                return List.of(RecoveryKey.loadFile(candidate));
            }
        }
        return List.of();
    }
}
