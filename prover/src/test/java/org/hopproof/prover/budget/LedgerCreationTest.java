package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import org.hopproof.net.KnownIssue;
import org.junit.jupiter.api.Test;

class LedgerCreationTest extends BudgetTestBase {
    /** A directory at the journal's path makes its write fail, as a full disk does. */
    @Test
    @KnownIssue
    void hostWithoutLedgerFilesStartsIfTheJournalCannotBeWritten() throws IOException {
        Files.createDirectories(
                fixture.directory.resolve(LedgerFiles.JOURNAL_NAME).resolve("blocking"));

        assertThatCode(() -> fixture.start(BudgetSettings.DEFAULT)).doesNotThrowAnyException();
    }
}
