package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCheckpointTest {
    @Test
    void aLedgerThatAdoptedTheWholeSequenceNumberKeepsOnlyItsCheckpoint(@TempDir Path directory) throws IOException {
        try (LedgerFiles files = new LedgerFiles(directory)) {
            files.writeSnapshot(new LedgerFiles.Content(0, new HostCheckpoint(1000, 7).encode(), List.of()));
        }
        assertThat(BudgetGroup.readCheckpoint(directory)).isEqualTo(7);
    }
}
