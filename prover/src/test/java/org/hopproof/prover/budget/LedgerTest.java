package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE;
import static org.hopproof.prover.budget.BudgetFixture.CHARGE_LIMIT;
import static org.hopproof.prover.budget.BudgetFixture.CUSTOMER;
import static org.hopproof.prover.budget.BudgetFixture.FREE_NON_NEIGHBOR;
import static org.hopproof.prover.budget.BudgetFixture.PEER;
import static org.hopproof.prover.budget.BudgetFixture.PROVIDER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.LedgerEntry.EntryType;
import org.hopproof.prover.budget.LedgerFiles.Content;
import org.hopproof.transport.Refusal;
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

    private void assertSpentUntilReset() throws IOException {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            fixture.restart();
            fixture.advanceTime(Duration.ofDays(100));
            assertThat(fixture.getStatus()).isEqualTo(Status.LEDGER_LOST);
            assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isFalse();
            assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PEER).isAnswered())
                    .isTrue();
        }
        fixture.budget.reset().join();
        fixture.restart();
        assertThat(fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);
    }

    @Test
    void chargeIsOnDiskAndInTheLogBeforeItsAnswer() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int index = 0; index < CHARGE_LIMIT; index++) {
            fixture.sendQuestion(CHARGEABLE[index], CHARGEABLE[index]);
            assertThat(fixture.loggedCheckpoint).hasValue(index + 1);
            assertThat(LedgerFiles.recoverContent(fixture.directory).entries())
                    .extracting(LedgerEntry::subject)
                    .contains(CHARGEABLE[index]);
        }
    }

    @Test
    void overdueCheckpointRefusesEveryQuestionWithoutATokenUntilTheLogReturns() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.isLogAvailable = false;
        Admission admission = new Admission();
        fixture.budget.admit(
                BudgetFixture.createQuestion(QUERIER, CHARGEABLE[0]), BudgetFixture.POLICY, false, admission);
        for (int subject : new int[] {PROVIDER, PEER, FREE_NON_NEIGHBOR, CHARGEABLE[0], CHARGEABLE[1]}) {
            assertThat(fixture.sendQuestion(QUERIER + 1, subject).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        }
        assertThat(admission.checkpoint).isCompletedExceptionally();
        assertThat(fixture.getStatus()).isEqualTo(Status.CHECKPOINT_OVERDUE);
        assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PEER).isAnswered())
                .isTrue();

        fixture.isLogAvailable = true;
        waitUntil(() -> fixture.getStatus() == Status.OPEN);
        assertThat(fixture.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered()).isTrue();
        assertThat(fixture.getSpentChargeCount()).isEqualTo(1);
    }

    @Test
    void restartOnACopyDuringALogOutageRefillsNoAnsweredCharge(@TempDir Path backup) throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        copyLedger(fixture.directory, backup);
        fixture.isLogAvailable = false;
        int chargeCount = fixture.spendBudget();
        fixture.close();
        copyLedger(backup, fixture.directory);
        fixture.isLogAvailable = true;
        fixture.restart();
        assertThat(chargeCount + fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);
    }

    @Test
    void tornLastPageLosesNothingAndLocksNothing() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.advanceTime(Duration.ofMinutes(2));
        fixture.close();
        byte[] journal = Files.readAllBytes(fixture.directory.resolve(LedgerFiles.JOURNAL_NAME));
        corruptPage(IntStream.range(0, journal.length)
                        .filter(offset -> journal[offset] != 0)
                        .max()
                        .orElseThrow()
                / LedgerFiles.PAGE_LENGTH);
        fixture.restart();
        assertThat(fixture.getStatus()).isEqualTo(Status.OPEN);
        assertThat(fixture.getSpentChargeCount()).isEqualTo(1);
    }

    @Test
    void corruptAcknowledgedPageCountsAsSpent() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[1]);
        corruptPage(0);
        assertSpentUntilReset();
    }

    @Test
    void missingJournalCountsAsSpent() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Files.delete(fixture.directory.resolve(LedgerFiles.JOURNAL_NAME));
        assertSpentUntilReset();
    }

    @Test
    void rolledBackLedgerCountsAsSpentEvenIfItMissedAnEarlierReset(@TempDir Path backup) throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        copyLedger(fixture.directory, backup);
        fixture.budget.reset().join();
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.close();
        copyLedger(backup, fixture.directory);
        assertSpentUntilReset();
    }

    @Test
    void failedWriteIsNotAcknowledgedAndRecoversThroughASnapshot() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Path snapshot = fixture.directory.resolve(LedgerFiles.SNAPSHOT_NAME);
        Files.delete(snapshot);
        Path blockingDirectory = Files.createDirectories(snapshot.resolve("blocking"));
        // More entries than the journal holds force a snapshot, which cannot replace a directory.
        for (int index = 0; index < 100_000_000 && fixture.group.getLedger().isWritable(); index++) {
            fixture.budget.getLimiter().recordEntry(EntryType.UNBLOCK, 0, 7, 0);
            if (index % 50_000 == 0) {
                fixture.group
                        .getLedger()
                        .commit()
                        .exceptionally(failure -> null)
                        .join();
            }
        }
        for (int subject : new int[] {PROVIDER, PEER, CUSTOMER, 999}) {
            assertThat(fixture.sendQuestion(QUERIER, subject).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        }
        assertThatThrownBy(() -> fixture.budget.reset().join()).hasCauseInstanceOf(IOException.class);
        assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.LEDGER_FAILED);

        Files.delete(blockingDirectory);
        Files.delete(snapshot);
        fixture.advanceTime(Duration.ZERO);
        int limit = fixture.spendBudget();
        fixture.restart();
        assertThat(fixture.getSpentChargeCount()).isEqualTo(limit).isPositive();
        assertThat(Files.size(snapshot)).isLessThan(LedgerFiles.PAGE_LENGTH);
    }

    @Test
    void failedWriteAtTheStartRefusesOnlyQuestionsWithoutAToken() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.close();
        Path snapshot = fixture.directory.resolve(LedgerFiles.SNAPSHOT_NAME);
        Files.delete(snapshot);
        Path blockingDirectory = Files.createDirectories(snapshot.resolve("blocking"));
        fixture.restart();

        assertThat(fixture.getStatus()).isEqualTo(Status.LEDGER_FAILED);
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isFalse();
        assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PROVIDER).isAnswered())
                .isTrue();
        Files.delete(blockingDirectory);
        Files.delete(snapshot);
        fixture.budget.reset().join();
        assertThat(fixture.getStatus()).isEqualTo(Status.OPEN);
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
    void mutatedFilesGiveEveryAcknowledgedEntryOrAreDetected(@TempDir Path copy) throws IOException {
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
            Content recovered = LedgerFiles.recoverContent(copy);
            if (recovered != null && recovered.checkpoint() >= fixture.loggedCheckpoint.get()) {
                assertThat(recovered).isEqualTo(expected);
            }
        }
    }
}
