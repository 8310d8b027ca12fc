package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a damaged store gets the advice to replace it. */
class StoreRemedyTest {
    @TempDir
    private Path directory;

    @Test
    void aFileThatCannotBeOpenedGetsNoAdviceToRestore() throws IOException {
        Files.createDirectory(directory.resolve(NodeStore.FILE_NAME));
        assertThatThrownBy(() -> NodeStore.open(directory))
                .hasMessageContaining("SQLITE_CANTOPEN")
                .hasMessageNotContaining("restore");
    }

    @Test
    void aDamagedFileGetsIt() throws IOException {
        Files.writeString(directory.resolve(NodeStore.FILE_NAME), "damaged ".repeat(1000));
        assertThatThrownBy(() -> NodeStore.open(directory)).hasMessageContaining("restore --replace");
    }
}
