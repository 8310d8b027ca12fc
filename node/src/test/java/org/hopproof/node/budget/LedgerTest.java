package org.hopproof.node.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.node.budget.BudgetFixture.CUSTOMER;
import static org.hopproof.node.budget.BudgetFixture.PEER;
import static org.hopproof.node.budget.BudgetFixture.PROVIDER;
import static org.hopproof.node.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.hopproof.node.budget.BudgetReport.Status;
import org.hopproof.node.budget.LedgerEntry.EntryType;
import org.hopproof.node.budget.LedgerFiles.Content;
import org.hopproof.node.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest extends BudgetTestBase {
    private static void copyLedger(Path source, Path target) throws IOException {
        for (String name : List.of(LedgerFiles.SNAPSHOT_NAME, LedgerFiles.JOURNAL_NAME)) {
            Files.copy(source.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private void corruptPage(int pageIndex) throws IOException {
        Path journal = fixture.directory.resolve(LedgerFiles.JOURNAL_NAME);
        byte[] bytes = Files.readAllBytes(journal);
        bytes[pageIndex * LedgerFiles.PAGE_LENGTH + 50] ^= 1;
        Files.write(journal, bytes);
    }

    private void assertSpentUntilReset(long loggedCheckpoint) throws IOException {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            fixture.restart(loggedCheckpoint);
            fixture.advanceTime(Duration.ofDays(100));
            assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
            assertThat(fixture.ask(QUERIER, PROVIDER).isAnswered()).isFalse();
            assertThat(fixture.ask(QUERIER, PEER, fixture.getLinkToken(PEER), 0).isAnswered())
                    .isTrue();
        }
        fixture.budget.reset().join();
        fixture.restart(loggedCheckpoint);
        assertThat(fixture.spendBudget()).isBetween(16, 32);
    }

    @Test
    void guessIsOnDiskBeforeItsAnswer() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int subject = 1000; subject < 1010; subject++) {
            fixture.ask(subject, subject);
            assertThat(LedgerFiles.recoverContent(fixture.directory).entries())
                    .extracting(LedgerEntry::subject)
                    .contains(subject);
        }
    }

    @Test
    void tornLastPageLosesNothingAndLocksNothing() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.ask(QUERIER, 999);
        long checkpoint = fixture.group.getLedger().createCheckpoint().join();
        fixture.ask(QUERIER, CUSTOMER);
        corruptPage(2);
        fixture.restart(checkpoint);
        assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.OPEN);
        assertThat(fixture.budget.createReport().spentGuessCount()).isEqualTo(1);
    }

    @Test
    void corruptAcknowledgedPageCountsAsSpent() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.ask(QUERIER, 998);
        fixture.ask(QUERIER, 999);
        corruptPage(0);
        assertSpentUntilReset(0);
    }

    @Test
    void missingJournalCountsAsSpent() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Files.delete(fixture.directory.resolve(LedgerFiles.JOURNAL_NAME));
        assertSpentUntilReset(0);
    }

    @Test
    void rolledBackLedgerCountsAsSpent(@TempDir Path backup) throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        copyLedger(fixture.directory, backup);
        fixture.spendBudget();
        long checkpoint = fixture.group.getLedger().createCheckpoint().join();
        fixture.group.close();
        copyLedger(backup, fixture.directory);
        assertSpentUntilReset(checkpoint);
    }

    @Test
    void checkpointIsDueWhetherOrNotAQuestionWasCharged() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Ledger ledger = fixture.group.getLedger();
        long previous = 0;
        for (int subject : new int[] {CUSTOMER, 999, PEER}) {
            assertThat(ledger.isCheckpointDue()).isFalse();
            fixture.ask(QUERIER, subject);
            assertThat(ledger.isCheckpointDue()).isTrue();
            assertThat(ledger.createCheckpoint().join()).isEqualTo(++previous);
        }
    }

    @Test
    void failedWriteIsNotAcknowledgedAndRecoversThroughASnapshot() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Path snapshot = fixture.directory.resolve(LedgerFiles.SNAPSHOT_NAME);
        Files.delete(snapshot);
        Path obstacle = Files.createDirectories(snapshot.resolve("obstacle"));
        // More entries than the journal holds force a snapshot, which cannot replace a directory.
        for (int index = 0; index < 100_000_000 && fixture.group.getLedger().isWritable(); index++) {
            fixture.budget.getLimiter().recordEntry(EntryType.UNBLOCK, 0, 7, 0);
            if (index % 50_000 == 0) {
                fixture.group
                        .getLedger()
                        .commit(System.nanoTime())
                        .exceptionally(failure -> null)
                        .join();
            }
        }
        for (int subject : new int[] {PROVIDER, PEER, CUSTOMER, 999}) {
            assertThat(fixture.ask(QUERIER, subject).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        }
        assertThatThrownBy(() -> fixture.budget.setBlocked(9, true).join()).hasCauseInstanceOf(IOException.class);
        assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.LEDGER_FAILED);

        Files.delete(obstacle);
        Files.delete(snapshot);
        fixture.advanceTime(Duration.ZERO);
        int limit = fixture.spendBudget();
        fixture.restart(0);
        assertThat(fixture.budget.createReport().spentGuessCount())
                .isEqualTo(limit)
                .isPositive();
        assertThat(Files.size(snapshot)).isLessThan(LedgerFiles.PAGE_LENGTH);
    }

    @Test
    void filesAreReadableByTheOwnerOnly() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (String name : List.of(LedgerFiles.SNAPSHOT_NAME, LedgerFiles.JOURNAL_NAME)) {
            assertThat(Files.getPosixFilePermissions(fixture.directory.resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void mutatedFilesGiveEveryAcknowledgedEntryOrNone(@TempDir Path copy) throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        int pageCount = fixture.spendBudget();
        fixture.advanceTime(Duration.ZERO);
        fixture.group.close();
        Content expected = LedgerFiles.recoverContent(fixture.directory);
        Random random = new Random(3);
        for (int round = 0; round < 60; round++) {
            copyLedger(fixture.directory, copy);
            Path file = copy.resolve(round % 4 == 0 ? LedgerFiles.SNAPSHOT_NAME : LedgerFiles.JOURNAL_NAME);
            byte[] bytes = Files.readAllBytes(file);
            int offset = random.nextInt(Math.min(bytes.length, 2 * pageCount * LedgerFiles.PAGE_LENGTH));
            bytes[offset] ^= (byte) (1 + random.nextInt(255));
            Files.write(file, round % 7 == 0 ? Arrays.copyOf(bytes, offset) : bytes);
            assertThat(LedgerFiles.recoverContent(copy)).isIn(expected, null);
        }
    }
}
