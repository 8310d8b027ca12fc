package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Polling;
import org.junit.jupiter.api.Test;

class LedgerCreationTest extends BudgetTestBase {
    /** A directory at the journal's path makes its write fail, as a full disk does. */
    @Test
    void hostWithoutLedgerFilesStartsIfTheJournalCannotBeWritten() throws IOException {
        Files.createDirectories(
                fixture.directory.resolve(LedgerFiles.JOURNAL_NAME).resolve("blocking"));

        assertThatCode(() -> fixture.start(BudgetSettings.DEFAULT)).doesNotThrowAnyException();
        assertThat(fixture.getStatus()).isEqualTo(BudgetReport.Status.LEDGER_FAILED);

        FileTrees.delete(fixture.directory.resolve(LedgerFiles.JOURNAL_NAME));
        Polling.waitUntil(() -> fixture.getStatus() == BudgetReport.Status.OPEN);
        assertThat(fixture.spendBudget()).isEqualTo(BudgetFixture.CHARGE_LIMIT);
        fixture.restart();
        assertThat(fixture.getStatus()).isEqualTo(BudgetReport.Status.EXHAUSTED);
    }
}
