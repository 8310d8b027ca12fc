package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE;
import static org.hopproof.prover.budget.BudgetFixture.CHARGE_LIMIT;
import static org.hopproof.prover.budget.BudgetFixture.PROVIDER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.KnownIssue;
import org.hopproof.net.Polling;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hosts of one network. */
class SharedBudgetTest extends BudgetTestBase {
    private BudgetFixture standby;

    @BeforeEach
    void startHosts(@TempDir Path directory) throws IOException {
        standby = new BudgetFixture(directory);
        standby.monotonicNanos.set(123_456_789);
        standby.wallMillis.addAndGet(-Duration.ofDays(50).toMillis());
        standby.start(BudgetSettings.DEFAULT);
        standby.wallMillis.set(fixture.wallMillis.get());
        standby.group.refreshLimits();
        fixture.start(BudgetSettings.DEFAULT);
        fixture.budget.setShare(0, 2);
        standby.budget.setShare(1, 2);
    }

    @AfterEach
    void closeStandby() throws IOException {
        standby.close();
    }

    private static byte[] exportLedger(BudgetFixture host) {
        return host.group.exportLedger(asn -> true);
    }

    private void restartStandbyOnAnEmptyDisk() throws IOException {
        standby.close();
        Files.delete(standby.directory.resolve(LedgerFiles.SNAPSHOT_NAME));
        standby.restart();
        standby.budget.setShare(1, 2);
    }

    @Test
    void sharesAddUpToTheChargeLimit() {
        assertThat(IntStream.range(0, 3).map(slot -> {
                    fixture.budget.reset().join();
                    fixture.budget.setShare(slot, 3);
                    return fixture.spendBudget();
                }))
                .containsExactly(3, 3, 2);
    }

    @Test
    void subjectsAndAnswerTokensOfOneHostAreFreeOnTheOther() {
        long answerToken = fixture.sendQuestion(QUERIER, CHARGEABLE[0]).answerToken();
        standby.group.mergeFreeSubjects(exportLedger(fixture)).join();
        long version = standby.group.getLedgerVersion();
        standby.group.mergeFreeSubjects(exportLedger(fixture)).join();
        assertThat(standby.sendQuestion(QUERIER + 1, CHARGEABLE[0]).isAnswered())
                .isTrue();
        assertThat(standby.group.getLedgerVersion()).isEqualTo(version);
        assertThat(standby.budget.createReport().queriers())
                .isEqualTo(fixture.budget.createReport().queriers());
        assertThat(standby.spendBudget()).isEqualTo(CHARGE_LIMIT / 2);
        assertThat(standby.sendQuestion(QUERIER, CHARGEABLE[0], 0, answerToken).isAnswered())
                .isTrue();
    }

    private void exchangeLedgersTwice() {
        for (int round = 0; round < 2; round++) {
            fixture.group.mergeFreeSubjects(exportLedger(standby)).join();
            standby.group.mergeFreeSubjects(exportLedger(fixture)).join();
        }
    }

    @Test
    void questionThatBothHostsAnswerCostsOneCharge() throws IOException {
        standby.sendQuestion(QUERIER + 1, CHARGEABLE[3]);
        for (int index = 0; index < 3; index++) {
            standby.sendQuestion(QUERIER, CHARGEABLE[index]);
            fixture.sendQuestion(QUERIER, CHARGEABLE[index]);
        }

        exchangeLedgersTwice();

        assertThat(standby.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();
        standby.restart();
        standby.budget.setShare(1, 2);
        exchangeLedgersTwice();
        assertThat(List.of(fixture.getSpentChargeCount(), standby.getSpentChargeCount()))
                .containsExactly(3, 1);
        assertThat(fixture.spendBudget() + standby.spendBudget()).isEqualTo(CHARGE_LIMIT - 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartBeforeTheExchangeKeepsTheRefund(boolean restartsStandby) throws IOException {
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        standby.sendQuestion(QUERIER, CHARGEABLE[1]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);

        // The first restart replays the journal, and the second a snapshot. The second round must not repeat the
        // refund.
        for (int round = 0; round < 2; round++) {
            BudgetFixture host = restartsStandby ? standby : fixture;
            host.restart();
            host.restart();
            exchangeLedgersTwice();
        }

        assertThat(List.of(fixture.spendBudget(), standby.spendBudget())).containsExactly(3, 3);
    }

    /** Without its checkpoint in the log, the first host could lose the charge to an old disk unnoticed. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void chargeIsRefundedOnlyOnceTheLogHasTheOtherHostsCheckpoint(boolean restartsFirstHost) throws IOException {
        fixture.isLogAvailable = false;
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        if (restartsFirstHost) {
            fixture.restart();
        }
        exchangeLedgersTwice();
        assertThat(standby.getSpentChargeCount()).isEqualTo(1);

        // A host sends its export only after a change of the version.
        long sentVersion = fixture.group.getLedgerVersion();
        fixture.isLogAvailable = true;
        Polling.waitUntil(() -> {
            if (fixture.group.getLedgerVersion() != sentVersion) {
                standby.group.mergeFreeSubjects(exportLedger(fixture)).join();
            }
            return standby.getSpentChargeCount() == 0;
        });
        assertThat(fixture.getSpentChargeCount()).isEqualTo(1);
    }

    @Test
    void pendingChargeDoesNotMakeItsSubjectFreeAtTheOtherHost() {
        fixture.isLogAvailable = false;
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        exchangeLedgersTwice();

        assertThat(standby.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered()).isTrue();
        assertThat(standby.getSpentChargeCount()).isEqualTo(1);
    }

    @Test
    @KnownIssue
    void pendingChargeThatIsRestoredFromACopyCountsOnce() throws IOException {
        fixture.sendQuestion(QUERIER, CHARGEABLE[1]);
        fixture.isLogAvailable = false;
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        byte[] copy = exportLedger(fixture);
        standby.group.mergeFreeSubjects(copy).join();
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);

        fixture.close();
        Files.delete(fixture.directory.resolve(LedgerFiles.SNAPSHOT_NAME));
        fixture.isLogAvailable = true;
        fixture.restart();
        fixture.budget.setShare(0, 2);
        fixture.group.restoreLedger(copy).join();
        exchangeLedgersTwice();

        assertThat(fixture.getSpentChargeCount() + standby.getSpentChargeCount())
                .isEqualTo(2);
    }

    @Test
    void chargeThatAwaitsItsOwnCheckpointIsRefundedOnce() {
        standby.sendQuestion(QUERIER, CHARGEABLE[1]);
        standby.isLogAvailable = false;
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        exchangeLedgersTwice();
        assertThat(standby.getSpentChargeCount()).isEqualTo(1);

        standby.isLogAvailable = true;
        Polling.waitUntil(() -> standby.getStatus() != BudgetReport.Status.CHECKPOINT_OVERDUE);
        exchangeLedgersTwice();
        assertThat(standby.getSpentChargeCount()).isEqualTo(1);
    }

    @Test
    void inheritedChargeIsNotRefunded() throws IOException {
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        restartStandbyOnAnEmptyDisk();
        standby.group
                .inheritLedger(new Fingerprint("%064x".formatted(1)), exportLedger(fixture))
                .join();
        standby.restart();

        exchangeLedgersTwice();

        assertThat(List.of(fixture.spendBudget(), standby.spendBudget())).containsExactly(3, 3);
    }

    @Test
    @KnownIssue
    void disclosureThatBothHostsMakeCountsOnce() {
        for (BudgetFixture host : List.of(fixture, standby)) {
            host.budget.setSettings(new BudgetSettings(32, 16, 2)).join();
            host.sendQuestionWithLinkToken(QUERIER, PROVIDER);
        }

        exchangeLedgersTwice();

        assertThat(List.of(fixture, standby))
                .anyMatch(host ->
                        host.sendQuestionWithLinkToken(QUERIER, PROVIDER + 1).isAnswered());
    }

    @Test
    @KnownIssue
    void oneQuerierDoesNotCloseTheFirstHostAfterAReplacement() {
        fixture.budget.setShare(0, 1);
        assertOneQuerierLeavesOthersAnAnswer(2);
    }

    @Test
    void mergedCopyOfAChargeRefundsNothing() {
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[1]);

        exchangeLedgersTwice();
        standby.group.mergeFreeSubjects(exportLedger(standby)).join();

        assertThat(fixture.spendBudget() + standby.spendBudget()).isEqualTo(CHARGE_LIMIT - 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void chargeThatWasResetOrHasRefilledIsNotRefunded(boolean isReset) {
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        if (isReset) {
            standby.budget.reset().join();
        } else {
            standby.advanceTime(BudgetSettings.WINDOW.dividedBy(CHARGE_LIMIT / 2));
        }
        standby.spendBudget();

        standby.group.mergeFreeSubjects(exportLedger(fixture)).join();

        assertThat(standby.spendBudget()).isZero();
    }

    @Test
    void emptyDiskResumesOnlyFromACurrentCopyAndRefillsNothing() throws IOException {
        standby.sendQuestion(QUERIER, CHARGEABLE[0]);
        byte[] staleCopy = exportLedger(standby);
        standby.sendQuestion(QUERIER, CHARGEABLE[1]);
        byte[] currentCopy = exportLedger(standby);
        standby.wallMillis.addAndGet(Duration.ofDays(20).toMillis());
        restartStandbyOnAnEmptyDisk();

        standby.group.restoreLedger(staleCopy).join();
        standby.group.restoreLedger(exportLedger(standby)).join();
        assertThat(standby.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        standby.group.restoreLedger(currentCopy).join();
        standby.restart();
        standby.budget.setShare(1, 2);
        assertThat(standby.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered()).isTrue();
        assertThat(standby.spendBudget()).isEqualTo(CHARGE_LIMIT / 2 - 2);
    }

    @Test
    void newStandbyStartsWithTheSpentFractionOfItsPartner() throws IOException {
        fixture.budget.setShare(0, 1);
        fixture.budget.reset().join();
        IntStream.range(0, 4).forEach(index -> fixture.sendQuestion(QUERIER, CHARGEABLE[index]));
        fixture.budget.setShare(0, 2);
        restartStandbyOnAnEmptyDisk();
        standby.group.restoreLedger(exportLedger(fixture)).join();
        assertThat(fixture.spendBudget() + standby.spendBudget()).isEqualTo(CHARGE_LIMIT - 4);
    }

    @Test
    void removalOfAStandbyRefillsNothing() throws IOException {
        int chargeCount = standby.spendBudget();
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.budget.setShare(0, 1);
        fixture.restart();
        assertThat(chargeCount + 1 + fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);

        fixture.advanceTime(BudgetSettings.WINDOW);
        assertThat(fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);
    }

    @Test
    void shareThatOneRouteSpendsSendsItsQueriersToTheOtherHosts() {
        fixture.budget.setShare(0, 3);
        standby.budget.setShare(2, 3);
        for (BudgetFixture host : List.of(fixture, standby)) {
            host.sendQuestion(QUERIER, CHARGEABLE[0]);
            host.sendQuestion(QUERIER, CHARGEABLE[1]);
        }
        assertThat(standby.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(standby.sendQuestion(QUERIER, CHARGEABLE[2]).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();

        fixture.spendBudget();
        standby.budget.setShare(1, 3);
        standby.spendBudget();
        fixture.group.mergeFreeSubjects(exportLedger(standby)).join();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void spentBudgetOfThreeHostsStaysExceededAfterARestart() throws IOException {
        byte[] storedCopy = spendSecondOfThreeShares();
        fixture.spendBudget();

        assertThat(restartWithCopy(storedCopy)).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void storedCopyRefillsFromTheTimeOfItsReceipt() throws IOException {
        byte[] storedCopy = spendSecondOfThreeShares();
        fixture.advanceTime(BudgetSettings.WINDOW.dividedBy(2));
        fixture.spendBudget();

        assertThat(restartWithCopy(storedCopy)).isEqualTo(Refusal.UNAVAILABLE);
    }

    @Test
    void storedCopyFromBeforeAResetDoesNotCount() throws IOException {
        byte[] storedCopy = spendSecondOfThreeShares();
        fixture.budget.reset().join();
        fixture.spendBudget();

        assertThat(restartWithCopy(storedCopy)).isEqualTo(Refusal.UNAVAILABLE);
    }

    /** Returns the copy that the first host stores. */
    private byte[] spendSecondOfThreeShares() {
        fixture.budget.setShare(0, 3);
        standby.budget.setShare(1, 3);
        standby.spendBudget();
        return fixture.group.convertToLocalClock(exportLedger(standby));
    }

    /** Returns the first host's refusal of a question without a token. */
    private Refusal restartWithCopy(byte[] storedCopy) throws IOException {
        fixture.restart();
        fixture.group.loadPartnerCopy(new Fingerprint("%064x".formatted(1)), storedCopy);
        fixture.budget.setShare(0, 3);
        return fixture.sendQuestion(QUERIER, PROVIDER).refusal();
    }

    @Test
    void spentShareOfThreeHostsSendsQueriersOnOnlyWhileAnotherHasCharges() {
        fixture.budget.setShare(0, 3);
        standby.budget.setShare(1, 3);
        assertThat(fixture.spendBudget()).isEqualTo(3);
        fixture.group.mergeFreeSubjects(exportLedger(standby)).join();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(fixture.sendQuestion(QUERIER, CHARGEABLE[0]).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        standby.spendBudget();
        fixture.group.mergeFreeSubjects(exportLedger(standby)).join();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);

        standby.budget.reset().join();
        fixture.group.mergeFreeSubjects(exportLedger(standby)).join();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.UNAVAILABLE);
    }

    @Test
    void oneQuerierDoesNotCloseTheFirstOfTwoHosts() {
        assertOneQuerierLeavesOthersAnAnswer(2);
    }

    @Test
    void oneQuerierDoesNotCloseTheFirstOfThreeHosts() {
        assertOneQuerierLeavesOthersAnAnswer(3);
    }

    /** After {@link Refusal#BUDGET_EXCEEDED} a verifier asks no other host. */
    private void assertOneQuerierLeavesOthersAnAnswer(int hostCount) {
        fixture.budget.setShare(0, hostCount);
        IntStream.range(0, CHARGE_LIMIT).forEach(index -> fixture.sendQuestion(QUERIER, CHARGEABLE[index]));

        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(fixture.sendQuestion(QUERIER + 1, PROVIDER).refusal()).isNotEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void resetReachesTheOtherHostThroughTheState() {
        standby.spendBudget();
        fixture.budget.reset().join();
        standby.budget.setState(fixture.budget.getState());
        assertThat(standby.spendBudget()).isEqualTo(CHARGE_LIMIT / 2);
        standby.budget.setState(fixture.budget.getState());
        assertThat(standby.spendBudget()).isZero();
    }

    @Test
    void truncatedExportIsRejected() {
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        byte[] export = exportLedger(fixture);
        for (int length = 0; length < export.length; length++) {
            byte[] truncated = Arrays.copyOf(export, length);
            assertThatThrownBy(() -> standby.group.restoreLedger(truncated)).isInstanceOf(BadInputException.class);
        }
    }
}
