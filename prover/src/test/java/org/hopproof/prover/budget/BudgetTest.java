package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE_CUSTOMER;
import static org.hopproof.prover.budget.BudgetFixture.CHARGE_LIMIT;
import static org.hopproof.prover.budget.BudgetFixture.CUSTOMER;
import static org.hopproof.prover.budget.BudgetFixture.FREE_NON_NEIGHBOR;
import static org.hopproof.prover.budget.BudgetFixture.INITIAL_STATE;
import static org.hopproof.prover.budget.BudgetFixture.NETWORK;
import static org.hopproof.prover.budget.BudgetFixture.PEER;
import static org.hopproof.prover.budget.BudgetFixture.PROVIDER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTest extends BudgetTestBase {
    private static final int[] EVERY_RELATION = {PROVIDER, PEER, CHARGEABLE_CUSTOMER, FREE_NON_NEIGHBOR, CHARGEABLE[0]};

    @Test
    void neighborsAndFreeNonNeighborsTouchNeitherLimitNorLedger() {
        fixture.start(BudgetSettings.DEFAULT);
        NetworkState before = fixture.host.getState();
        IntStream.concat(
                        IntStream.of(BudgetFixture.POLICY.getNeighbors()),
                        IntStream.range(1000, 2000).filter(asn -> !INITIAL_STATE.isChargeable(asn)))
                .forEach(subject -> assertThat(fixture.sendQuestion(QUERIER, subject))
                        .matches(reply -> reply.isAnswered() && !reply.awaitedCheckpoint()));
        assertThat(fixture.getSpentChargeCount()).isZero();
        fixture.advanceTime(Duration.ZERO);
        assertThat(fixture.host.getState()).isSameAs(before);
    }

    @Test
    void eachNetworkChargesItsOwnPermanentQuarter() {
        BudgetState other = BudgetState.derive(new byte[] {2});
        fixture.start(BudgetSettings.DEFAULT);
        fixture.applyChange(AccessChanges.closeBudget().andThen(Ledgers.resetBudget()));
        BudgetState changed = fixture.budget.getState();
        int[] chargeable =
                IntStream.range(1, 40_000).filter(INITIAL_STATE::isChargeable).toArray();
        assertThat(chargeable.length).isBetween(9_700, 10_300);
        assertThat(IntStream.of(chargeable).filter(other::isChargeable).count()).isBetween(2_300L, 2_700L);
        assertThat(IntStream.range(1, 40_000).filter(changed::isChargeable).toArray())
                .isEqualTo(chargeable);
    }

    @Test
    void spentBudgetRefusesEveryRelationAlike() {
        fixture.start(BudgetSettings.DEFAULT);
        assertThat(fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);
        for (int subject : EVERY_RELATION) {
            assertThat(fixture.sendQuestion(QUERIER, subject).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        }
        assertThat(fixture.getStatus()).isEqualTo(Status.EXHAUSTED);
        assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PEER).release()).isEqualTo(Release.SEED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void spentChargesCountUnderEveryLaterLimit(int seed) {
        Random random = new Random(seed);
        fixture.start(BudgetSettings.DEFAULT);
        int spentCount = 0;
        for (int step = 0; step < 12; step++) {
            int chargeLimit = random.nextInt(5) == 0 ? 0 : random.nextInt(3, 10 + 6 * step);
            fixture.applyChange(AccessChanges.setLimits(new BudgetSettings(4 * chargeLimit, 16, null)));
            assertThat(fixture.getSpentChargeCount()).isEqualTo(Math.min(spentCount, chargeLimit));
            if (random.nextBoolean()) {
                assertThat(fixture.spendBudget()).isEqualTo(Math.max(0, chargeLimit - spentCount));
                spentCount = Math.max(spentCount, chargeLimit);
            }
        }
    }

    @Test
    void raisedLimitReopensABudgetThatHasBeenSpentForMonths() {
        fixture.start(BudgetSettings.DEFAULT);
        for (int week = 0; week < 12; week++) {
            fixture.advanceTime(Duration.ofDays(7));
            fixture.spendBudget();
        }
        fixture.applyChange(AccessChanges.setLimits(new BudgetSettings(400, 16, null)));
        assertThat(fixture.getSpentChargeCount()).isBetween(1, CHARGE_LIMIT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 2", "12, 0", "400, 0"})
    void chargesThatMayBeLostStaySpentAfterAnotherLimit(int guessLimit, int chargeCount) {
        fixture.start(BudgetSettings.DEFAULT);
        IntStream.range(0, chargeCount).forEach(index -> fixture.sendQuestion(QUERIER, CHARGEABLE[index]));
        fixture.applyChange(Change.of((state, context) -> Ledgers.markSpent(state)));
        fixture.applyChange(AccessChanges.setLimits(new BudgetSettings(guessLimit, 16, null)));
        fixture.applyChange(AccessChanges.setLimits(null));
        assertThat(fixture.spendBudget()).isZero();
    }

    @Test
    void concurrentQueriersGetExactlyTheChargeLimit() {
        fixture.start(new BudgetSettings(256, 16, null));
        List<CompletableFuture<Integer>> counts = IntStream.range(0, 8)
                .mapToObj(
                        index -> CompletableFuture.supplyAsync(fixture::spendBudget, task -> new Thread(task).start()))
                .toList();
        assertThat(counts.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(64);
    }

    @Test
    void freeQuestionWaitsForAChargeInProgress() throws Exception {
        fixture.start(BudgetSettings.DEFAULT);

        Admission free = new Admission();
        Thread querier = new Thread(() -> fixture.budget.admit(
                BudgetFixture.createQuestion(QUERIER, FREE_NON_NEIGHBOR), BudgetFixture.POLICY, false, free));
        synchronized (fixture.budget.getLimiter()) {
            querier.start();
            waitUntil(() -> querier.getState() == Thread.State.BLOCKED || !querier.isAlive());
            fixture.budget.admit(
                    BudgetFixture.createQuestion(QUERIER, CHARGEABLE[0]), BudgetFixture.POLICY, false, new Admission());
        }
        querier.join();
        assertThat(free.isAdmitted()).isFalse();
    }

    @Test
    void oneQuerierClosesOnlyItsOwnLimit() {
        fixture.start(BudgetSettings.DEFAULT);
        assertThat(IntStream.of(CHARGEABLE)
                        .filter(subject ->
                                fixture.sendQuestion(QUERIER, subject).isAnswered()))
                .hasSize(4);
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isFalse();
        assertThat(fixture.sendQuestion(QUERIER + 1, PROVIDER).isAnswered()).isTrue();
        assertThat(fixture.budget.createReport().queriers())
                .containsExactly(new BudgetReport.Querier(
                        QUERIER,
                        true,
                        IntStream.of(CHARGEABLE).limit(4).asLongStream().boxed().toList()));
    }

    @Test
    void twoSubjectsExhaustNoQuerierLimit() {
        fixture.start(new BudgetSettings(32, 1, null));
        fixture.sendQuestion(QUERIER, CHARGEABLE[0]);
        fixture.sendQuestion(QUERIER, CHARGEABLE[1]);
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();
    }

    @Test
    void paidSubjectStaysFreeAcrossResetsRestartsAndWindows() {
        fixture.start(BudgetSettings.DEFAULT);
        IntStream.range(1, 50).forEach(querier -> fixture.sendQuestion(querier, CHARGEABLE[0]));
        assertThat(fixture.getSpentChargeCount()).isEqualTo(1);
        fixture.applyChange(Ledgers.resetBudget());
        fixture.advanceTime(Duration.ofDays(400));
        fixture.restart();
        fixture.restart();
        assertThat(fixture.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered()).isTrue();
        assertThat(fixture.getSpentChargeCount()).isZero();
    }

    @Test
    void formerNeighborStaysFree() {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.applyChange(
                PolicyChanges.setPolicy(new Policy(NETWORK, new int[0], new int[] {CHARGEABLE[0]}, new int[0]), null));
        fixture.applyChange(PolicyChanges.setPolicy(BudgetFixture.POLICY, null));
        fixture.applyChange(Ledgers.resetBudget());
        fixture.advanceTime(Duration.ofDays(400));
        fixture.restart();
        assertThat(fixture.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered()).isTrue();
        assertThat(fixture.getSpentChargeCount()).isZero();
    }

    @Test
    void budgetRefillsEvenlyAndIgnoresTheWallClock() {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.spendBudget();
        fixture.host.wallOffsetMillis = Duration.ofDays(400).toMillis();
        fixture.advanceTime(Duration.ofHours(89));
        fixture.restart();
        assertThat(fixture.spendBudget()).isZero();
        fixture.advanceTime(Duration.ofHours(1));
        assertThat(fixture.spendBudget()).isEqualTo(1);
        fixture.advanceTime(Duration.ofDays(100));
        assertThat(fixture.spendBudget()).isEqualTo(CHARGE_LIMIT);
        fixture.restart();
        assertThat(fixture.spendBudget()).isZero();
    }

    /** Refusals cost nothing, so any subject that a spent budget still answered would be found by a sweep. */
    @Test
    void sweepFindsNoProviderPastTheBudgetHoweverManyMembersAskedAboutIt() {
        fixture.start(BudgetSettings.DEFAULT);
        for (int querier = 10_000; querier < 11_500; querier++) {
            fixture.sendQuestion(querier, PROVIDER);
            fixture.sendQuestion(querier, PROVIDER + 1);
        }
        List<Boolean> answers = IntStream.iterate(78_643, subject -> subject > 0, subject -> subject - 1)
                .filter(subject -> subject != NETWORK)
                .mapToObj(subject -> fixture.sendQuestion(QUERIER, subject).isAnswered())
                .toList();
        assertThat(answers.lastIndexOf(true)).isEqualTo(answers.indexOf(false) - 1);
        assertThat(fixture.getSpentChargeCount()).isEqualTo(BudgetSettings.DEFAULT.computeQuerierChargeLimit());
    }

    /** The budget also holds what could make a subject differ: a disclosure, a paid charge and answer tokens of others. */
    @ParameterizedTest
    @ValueSource(strings = {"querier_limit", "shared_limit", "tokens_only", "blocked", "lost", "overloaded"})
    void refusalDoesNotDependOnTheSubject(String cause) {
        fixture.start(new BudgetSettings(32, 16, 1));
        fixture.sendQuestion(QUERIER + 1, CHARGEABLE[1]);
        long foreignToken = fixture.sendQuestion(QUERIER + 1, PROVIDER).answerToken();
        switch (cause) {
            case "querier_limit" ->
                IntStream.range(2, 6).forEach(index -> fixture.sendQuestion(QUERIER, CHARGEABLE[index]));
            case "shared_limit" ->
                IntStream.range(2, 9).forEach(index -> fixture.sendQuestion(index, CHARGEABLE[index]));
            case "tokens_only" -> fixture.applyChange(AccessChanges.setLimits(new BudgetSettings(0, 16, 1)));
            case "blocked" -> fixture.applyChange(AccessChanges.setBlocked(QUERIER, true));
            case "lost" -> fixture.applyChange(Change.of((state, context) -> Ledgers.markSpent(state)));
            default -> {}
        }
        int spentCount = fixture.getSpentChargeCount();
        Stream<BudgetFixture.Reply> replies = IntStream.concat(
                        IntStream.of(EVERY_RELATION), IntStream.of(PROVIDER + 1, CHARGEABLE[1]))
                .mapToObj(subject -> {
                    Question question = BudgetFixture.createQuestion(QUERIER, subject);
                    question.answerToken = foreignToken;
                    return fixture.sendQuestion(question, cause.equals("overloaded"));
                });
        assertThat(replies.distinct()).singleElement().matches(reply -> !reply.isAnswered());
        assertThat(fixture.getSpentChargeCount()).isEqualTo(spentCount);
    }

    /** At its limit, a budget still answers about what it has disclosed. A search for that is charged like any other. */
    @Test
    void sweepAtTheDisclosureLimitEndsWithTheQuerierLimit() {
        fixture.start(new BudgetSettings(32, 16, 1));
        assertThat(fixture.sendQuestion(QUERIER + 1, PROVIDER).isAnswered()).isTrue();
        assertThat(IntStream.iterate(2000, subject -> subject > 0, subject -> subject - 1))
                .noneMatch(subject -> fixture.sendQuestion(QUERIER, subject).isAnswered());
    }

    /** 300 honest verifiers have asked about the peer, on routes that lost their tokens. */
    @Test
    void coalitionCannotCountTheOthersWhoAskedAboutALink() {
        fixture.start(BudgetSettings.DEFAULT);
        IntStream.range(0, 300).forEach(index -> fixture.sendQuestion(50_000 + index, PEER));
        for (int colluder = 10_000; colluder < 11_050; colluder++) {
            fixture.sendQuestion(colluder, PEER);
            fixture.sendQuestion(colluder, FREE_NON_NEIGHBOR);
        }
        fixture.spendBudget();
        assertThat(fixture.sendQuestion(QUERIER, PEER)).isEqualTo(fixture.sendQuestion(QUERIER, FREE_NON_NEIGHBOR));
    }

    @Test
    void guessLimitOfZeroAnswersOnlyLinkTokens() {
        fixture.start(new BudgetSettings(32, 16, null));
        long answerToken = fixture.sendQuestion(QUERIER, PROVIDER).answerToken();
        fixture.applyChange(AccessChanges.setLimits(new BudgetSettings(0, 16, null)));
        fixture.restart();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER, 0, answerToken).isAnswered())
                .isFalse();
        assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PROVIDER).isAnswered())
                .isTrue();
        fixture.applyChange(AccessChanges.setLimits(null));
        assertThat(fixture.sendQuestion(QUERIER, PEER).isAnswered()).isTrue();
    }

    @Test
    void disclosureLimitHoldsWithTokensAndAcrossRestarts() {
        fixture.start(new BudgetSettings(32, 16, 2));
        assertThat(fixture.sendQuestion(QUERIER, 12).awaitedCheckpoint()).isFalse();
        assertThat(IntStream.of(CUSTOMER, PROVIDER, PEER))
                .allMatch(subject ->
                        fixture.sendQuestionWithLinkToken(QUERIER, subject).isAnswered());
        fixture.restart();
        assertThat(IntStream.of(2, 12, CUSTOMER))
                .noneMatch(subject ->
                        fixture.sendQuestionWithLinkToken(QUERIER, subject).isAnswered());
        assertThat(IntStream.of(2, PEER, CUSTOMER, FREE_NON_NEIGHBOR))
                .noneMatch(subject -> fixture.sendQuestion(QUERIER, subject).isAnswered());
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();
        assertThat(fixture.sendQuestionWithLinkToken(QUERIER, PEER).isAnswered())
                .isTrue();
    }

    @Test
    void blockOutlastsTokensResetsAndRestarts() {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.applyChange(AccessChanges.setBlocked(-5, true));
        fixture.applyChange(Ledgers.resetBudget());
        fixture.restart();
        assertThat(fixture.sendQuestionWithLinkToken(-5, PEER).isAnswered()).isFalse();
        assertThat(fixture.budget.createReport().blockedQueriers()).containsExactly(4_294_967_291L);
        fixture.applyChange(AccessChanges.setBlocked(-5, false));
        fixture.restart();
        assertThat(fixture.sendQuestion(-5, PEER).isAnswered()).isTrue();
    }

    @Test
    void overloadAndARequiredTokenRefuseEveryRelationWithoutACharge() {
        fixture.start(BudgetSettings.DEFAULT);
        for (int subject : EVERY_RELATION) {
            Question question = BudgetFixture.createQuestion(QUERIER, subject);
            assertThat(fixture.sendQuestion(question, true).refusal()).isEqualTo(Refusal.OVERLOADED);
            question.requiresToken = true;
            question.setLinkToken(7);
            assertThat(fixture.sendQuestion(question, false).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
            question.setLinkToken(fixture.getLinkToken(subject));
            assertThat(fixture.sendQuestion(question, true).isAnswered()).isTrue();
        }
        assertThat(fixture.getSpentChargeCount()).isZero();
    }

    @Test
    void settingsTableFillsInDefaultsAndNamesBadValues() throws IOException {
        assertThat(Json.TOML.readValue("guess_limit = 0", BudgetSettings.class))
                .isEqualTo(new BudgetSettings(0, 16, null));
        assertThat(Json.TOML
                        .readValue("open_peerings = true", BudgetSettings.class)
                        .openPeerings())
                .isTrue();
        assertThatThrownBy(() -> Json.TOML.readValue("disclosure_limit = -1", BudgetSettings.class))
                .hasMessageContaining("disclosure_limit -1");
        assertThatThrownBy(() -> new BudgetSettings(1, 1, 1, true)).hasMessageContaining("open_peerings");
    }
}
