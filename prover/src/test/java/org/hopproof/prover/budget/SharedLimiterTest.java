package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.hopproof.prover.budget.TestQuestions.askQuestion;
import static org.hopproof.prover.budget.TestQuestions.askWithToken;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.TestNetwork;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedLimiterTest {
    private final List<Runnable> timeouts = new ArrayList<>();
    private final List<SteppedWriter> hosts = new ArrayList<>();
    private final List<SharedLimiter> limiters = new ArrayList<>();
    private int nextSubject = 1000;

    private void startHosts(int hostCount, BudgetSettings limits) {
        TestNetwork network = new TestNetwork(limits);
        hosts.add(network.host);
        while (hosts.size() < hostCount) {
            hosts.add(network.addHost(limits));
        }
        for (SteppedWriter host : hosts) {
            SharedLimiter limiter =
                    new SharedLimiter(host.key.getFingerprint(), host.synchronizer::submitChange, timeouts::add);
            limiters.add(limiter);
            host.listener = view -> limiter.applyRecord(view.cached(), view.ledgerMillis());
            host.runUntilIdle();
        }
    }

    /** Returns the number of charges that the host admits, each of which it records before the next question. */
    private int spendBudget(int hostIndex, boolean isOneQuerier) {
        int count = 0;
        while (askQuestion(limiters.get(hostIndex), isOneQuerier ? 7 : nextSubject, nextSubject++, true)
                .isAdmitted()) {
            hosts.get(hostIndex).runUntilIdle();
            count++;
        }
        return count;
    }

    @ParameterizedTest
    @CsvSource({"1, 32, 8, 8", "2, 32, 7, 8", "3, 32, 6, 8", "3, 8, 1, 2", "3, 4, 1, 1", "3, 200, 46, 50"})
    void staleHostsTogetherReachTheLimitAndNoMore(
            int hostCount, int guessLimit, int expectedAtOneHost, int expectedInAll) {
        startHosts(hostCount, new BudgetSettings(guessLimit, 16, null));
        int count = spendBudget(0, false);
        assertThat(count).isEqualTo(expectedAtOneHost);
        for (SharedLimiter stale : limiters.subList(1, hostCount)) {
            while (askQuestion(stale, nextSubject, nextSubject++, true).isAdmitted()) {
                count++;
            }
        }
        assertThat(count).isEqualTo(expectedInAll);
        hosts.forEach(SteppedWriter::runUntilIdle);
        assertThat(hosts.get(hostCount - 1).getState().getLedger().getChargesCount())
                .isEqualTo(expectedInAll);
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 3", "3, 3"})
    void oneQuerierCannotCloseTheBudget(int hostCount, int expectedCount) {
        startHosts(hostCount, BudgetSettings.DEFAULT);
        assertThat(spendBudget(0, true)).isEqualTo(expectedCount);
        assertThat(askQuestion(limiters.get(0), 7, 10, false).refusal)
                .as("also about a neighbor")
                .isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(askQuestion(limiters.get(0), 8, 10, false).isAdmitted()).isTrue();
        assertThat(limiters.get(0).createReport(0).queriers())
                .singleElement()
                .matches(querier -> querier.isExhausted() && querier.subjects().size() == expectedCount);
    }

    @Test
    void pendingChargePostponesEverySubjectAlikeAndCountsOnce() {
        startHosts(2, BudgetSettings.DEFAULT);
        assertThat(askQuestion(limiters.get(0), 7, 10, true).checkpoint)
                .as("a neighbor is free")
                .isNull();
        Admission charged = askQuestion(limiters.get(0), 7, 500, true);
        Admission postponed = askQuestion(limiters.get(0), 8, 10, true);
        Admission repeatedElsewhere = askQuestion(limiters.get(1), 7, 500, true);
        assertThat(postponed.isPostponed).isTrue();
        assertThat(charged.checkpoint).isNotDone();
        hosts.forEach(SteppedWriter::runUntilIdle);
        assertThat(List.of(charged, postponed, repeatedElsewhere)).allMatch(admission -> admission.checkpoint.isDone());
        assertThat(limiters.get(1).createReport(0).spentGuessCount()).isEqualTo(4);
        assertThat(askQuestion(limiters.get(1), 9, 500, true).checkpoint)
                .as("a paid subject is free")
                .isNull();
    }

    @Test
    void overdueChargeRefusesUntilItIsRecorded() {
        startHosts(1, BudgetSettings.DEFAULT);
        Admission charged = askQuestion(limiters.get(0), 7, 500, true);
        timeouts.forEach(Runnable::run);
        assertThat(charged.checkpoint).isCompletedExceptionally();
        assertThat(askQuestion(limiters.get(0), 8, 10, false).refusal).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(limiters.get(0).getStatus()).isEqualTo(Status.CHECKPOINT_OVERDUE);
        hosts.get(0).advanceTime(3_600_000);
        hosts.get(0).runUntilIdle();
        assertThat(hosts.get(0).getState().getLedger().getFreeSubjectsList()).containsExactly(500);
        assertThat(limiters.get(0).getStatus()).isEqualTo(Status.OPEN);
    }

    @Test
    void chargeThatIsRecordedAfterTheBudgetWasClosedCountsOnce() {
        startHosts(2, BudgetSettings.DEFAULT);
        askQuestion(limiters.get(0), 7, 500, true);
        hosts.get(1).applyChange(AccessChanges.closeBudget());
        hosts.get(0).runUntilIdle();
        hosts.get(0).applyChange(AccessChanges.setLimits(null));

        assertThat(limiters.get(0).createReport(0).spentGuessCount()).isEqualTo(BudgetSettings.GUESSES_PER_CHARGE);
    }

    @Test
    void reportCountsOnlyTheChargesThatItLists() {
        startHosts(1, new BudgetSettings(4, 16, null));
        askQuestion(limiters.get(0), 7, 500, true);
        BudgetReport pending = limiters.get(0).createReport(0);
        hosts.get(0).runUntilIdle();
        BudgetReport recorded = limiters.get(0).createReport(0);

        assertThat(List.of(pending, recorded))
                .extracting(
                        BudgetReport::spentGuessCount,
                        report -> report.queriers().size(),
                        BudgetReport::parseStatus)
                .containsExactly(tuple(0, 0, Status.OPEN), tuple(4, 1, Status.EXHAUSTED));
    }

    @Test
    void budgetRefillsWithRunningTimeOrByAReset() {
        startHosts(1, BudgetSettings.DEFAULT);
        SteppedWriter host = hosts.get(0);
        spendBudget(0, false);
        assertThat(limiters.get(0).getStatus()).isEqualTo(Status.EXHAUSTED);
        host.advanceTime(Ledgers.WINDOW_MILLIS / 8 - 1);
        host.syncLog();
        assertThat(spendBudget(0, false)).isZero();
        host.advanceTime(1);
        host.syncLog();
        assertThat(spendBudget(0, false)).isEqualTo(1);
        host.applyChange(Ledgers.resetBudget());
        assertThat(spendBudget(0, false)).isEqualTo(8);
        assertThat(host.getState().getLedger().getFreeSubjectsCount()).isEqualTo(17);
    }

    @Test
    void disclosureLimitAnswersOnlyEarlierDisclosuresOnceReached() {
        startHosts(2, new BudgetSettings(32, 16, 3));
        SharedLimiter limiter = limiters.get(0);
        for (int subject : new int[] {1, 2}) {
            Admission admission = askWithToken(limiter, subject, true);
            assertThat(admission.checkpoint).isNotDone();
            assertThat(askWithToken(limiter, 50, false).isAdmitted())
                    .as("no other subject passes it")
                    .isFalse();
            hosts.get(0).runUntilIdle();
            assertThat(admission.checkpoint).isCompleted();
        }
        assertThat(askWithToken(limiter, 1, true).isAdmitted()).isTrue();
        assertThat(askWithToken(limiter, 1, false).refusal).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(askWithToken(limiter, 3, true).refusal).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }
}
