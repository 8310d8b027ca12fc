package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.prover.state.AccessFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the recovery key. */
final class RecoveryKeyOption {
    @Option(
            names = "--recovery-key",
            paramLabel = "FILE",
            description = "The recovery key. Default: " + AccessFile.RECOVERY_KEY_NAME
                    + " beside the configuration, if it is still there.")
    private @Nullable Path file;

    boolean isGiven() {
        return file != null;
    }

    @Nullable
    AccessFile findKey(NodeFiles files, @Nullable String asnText) throws IOException {
        if (file != null) {
            return RecoveryKey.loadFile(file);
        }
        for (Path candidate : List.of(files.getRecoveryKeyFile(asnText), files.getRecoveryKeyFile())) {
            if (Files.exists(candidate)) {
                return RecoveryKey.loadFile(candidate);
            }
        }
        return null;
    }
}
