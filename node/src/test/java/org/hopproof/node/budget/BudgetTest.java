package org.hopproof.node.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.node.budget.BudgetFixture.CUSTOMER;
import static org.hopproof.node.budget.BudgetFixture.FIRST_NON_NEIGHBOR;
import static org.hopproof.node.budget.BudgetFixture.NETWORK;
import static org.hopproof.node.budget.BudgetFixture.PEER;
import static org.hopproof.node.budget.BudgetFixture.PROVIDER;
import static org.hopproof.node.budget.BudgetFixture.QUERIER;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Json;
import org.hopproof.node.budget.BudgetFixture.Reply;
import org.hopproof.node.budget.BudgetReport.Status;
import org.hopproof.node.transport.Refusal;
import org.junit.jupiter.api.Test;

class BudgetTest extends BudgetTestBase {
    @Test
    void neighborsCostNothing() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int querier = 1; querier <= 20; querier++) {
            for (int neighbor : BudgetFixture.POLICY.getNeighbors()) {
                assertThat(fixture.ask(querier, neighbor).isAnswered()).isTrue();
            }
        }
        assertThat(fixture.budget.createReport().spentGuessCount()).isZero();
    }

    @Test
    void spentBudgetRefusesEveryRelationAlike() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        assertThat(fixture.spendBudget()).isBetween(16, 32);
        for (int subject : new int[] {PROVIDER, PEER, CUSTOMER, FIRST_NON_NEIGHBOR, 999}) {
            assertThat(fixture.ask(QUERIER, subject)).isEqualTo(new Reply(Refusal.BUDGET_EXCEEDED, 0, false));
        }
        assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.EXHAUSTED);
    }

    @Test
    void burstOnSeveralEventLoopsDoesNotOvershoot() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<Reply>> replies = IntStream.range(1000, 3000)
                    .mapToObj(asn -> fixture.send(fixture.eventLoops.get(asn % 4), asn, asn, 0, 0))
                    .toList();
            assertThat(replies.stream().filter(reply -> reply.join().isAnswered()))
                    .hasSize(fixture.budget.createReport().effectiveGuessLimit());
            fixture.budget.reset().join();
        }
    }

    @Test
    void effectiveLimitCoversHalfToAllOfTheSetting() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        BudgetState state = BudgetState.decode(fixture.savedState);
        KeyedHash hash = new KeyedHash();
        assertThat(IntStream.range(0, 1000)
                        .map(time -> state.drawLimit(hash, 32, 0, time))
                        .distinct()
                        .sorted())
                .isEqualTo(IntStream.rangeClosed(16, 32).boxed().toList());
        assertThat(state.drawLimit(hash, 1, 0, 0)).isEqualTo(1);
    }

    @Test
    void oneQuerierClosesOnlyItsOwnLimit() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        long answeredCount = IntStream.range(1000, 1040)
                .filter(subject -> fixture.ask(QUERIER, subject).isAnswered())
                .count();
        assertThat(answeredCount).isBetween(4L, 8L);
        assertThat(fixture.ask(QUERIER, PROVIDER).isAnswered()).isFalse();
        assertThat(fixture.ask(QUERIER + 1, PROVIDER).isAnswered()).isTrue();
        assertThat(fixture.budget.createReport().queriers()).singleElement().satisfies(querier -> {
            assertThat(querier.asn()).isEqualTo(QUERIER);
            assertThat(querier.isExhausted()).isTrue();
            assertThat(querier.subjects()).hasSize((int) answeredCount);
        });
    }

    @Test
    void repeatedGuessIsChargedOnce() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        IntStream.range(1, 50).forEach(querier -> fixture.ask(querier, 999));
        assertThat(fixture.budget.createReport().spentGuessCount()).isEqualTo(1);
    }

    @Test
    void notProviderAnswersAllWaitForTheLedger() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int subject : new int[] {PEER, CUSTOMER, 999, 999}) {
            assertThat(fixture.ask(QUERIER, subject).isDeferred()).isTrue();
        }
        assertThat(fixture.ask(QUERIER, PROVIDER).isDeferred()).isFalse();
        assertThat(fixture.ask(QUERIER, PEER, fixture.getLinkToken(PEER), 0).isDeferred())
                .isFalse();
    }

    @Test
    void budgetRefillsEvenlyAndIgnoresTheWallClock() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        int limit = fixture.spendBudget();
        fixture.wallMillis.addAndGet(Duration.ofDays(400).toMillis());
        fixture.advanceTime(Duration.ofHours(22));
        fixture.restart(0);
        assertThat(fixture.spendBudget()).isZero();
        fixture.advanceTime(Duration.ofHours(1));
        assertThat(fixture.spendBudget()).isEqualTo(1);
        fixture.advanceTime(Duration.ofDays(100));
        assertThat(fixture.spendBudget()).isEqualTo(limit);
    }

    @Test
    void restartDuringContinuousGuessingRefillsNothing() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        for (int step = 0; step < 8; step++) {
            fixture.advanceTime(Duration.ofDays(10));
            fixture.spendBudget();
        }
        fixture.restart(0);
        assertThat(fixture.spendBudget()).isZero();
    }

    @Test
    void formerNeighborIsFreeForOneWindow() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.budget.setPolicy(new Policy(NETWORK, new int[0], new int[0], new int[0]));
        fixture.ask(QUERIER, CUSTOMER);
        assertThat(fixture.budget.createReport().spentGuessCount()).isZero();
        fixture.advanceTime(BudgetSettings.WINDOW);
        fixture.ask(QUERIER, CUSTOMER);
        assertThat(fixture.budget.createReport().spentGuessCount()).isEqualTo(1);
    }

    @Test
    void publicSubjectsStayOpenWhetherNeighborOrNot() throws IOException {
        fixture.start(new BudgetSettings(32, 8, 10, null));
        for (int querier = 1; querier <= 12; querier++) {
            fixture.ask(querier, CUSTOMER);
            fixture.ask(querier, 999);
            fixture.ask(querier % 9 + 1, PEER);
        }
        fixture.spendBudget();
        fixture.restart(0);
        assertThat(fixture.ask(QUERIER, CUSTOMER).isAnswered()).isTrue();
        assertThat(fixture.ask(QUERIER, 999).isAnswered()).isTrue();
        assertThat(fixture.ask(QUERIER, PEER).isAnswered()).isFalse();
    }

    @Test
    void querierCountNeverReachesTheThresholdEarly() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        Random random = new Random(1);
        QuerierCounters counters = new QuerierCounters(200);
        for (int index = 0; index < 200; index++) {
            int querierCount = 0;
            for (boolean isPublic = false; !isPublic; querierCount++) {
                int querier = random.nextInt();
                for (int repeat = 0; repeat < 3; repeat++) {
                    isPublic |= counters.addQuerier(index, querier, 1000);
                }
            }
            assertThat(querierCount).isBetween(1000, 1300);
        }
    }

    @Test
    void tokensOnlyHasNoExemption() throws IOException {
        fixture.start(new BudgetSettings(32, 8, 1, null));
        fixture.ask(QUERIER, PROVIDER);
        fixture.budget.setSettings(new BudgetSettings(0, 8, 1, null)).join();
        fixture.restart(0);
        assertThat(fixture.ask(QUERIER, PROVIDER).isAnswered()).isFalse();
        assertThat(fixture.ask(QUERIER, PROVIDER, fixture.getLinkToken(PROVIDER), 0)
                        .isAnswered())
                .isTrue();
        fixture.budget.setSettings(null).join();
        assertThat(fixture.ask(QUERIER, PEER).isAnswered()).isTrue();
    }

    @Test
    void disclosureLimitHoldsWithTokensAndAcrossRestarts() throws IOException {
        fixture.start(new BudgetSettings(32, 8, 1000, 2));
        for (int subject : new int[] {CUSTOMER, PROVIDER, PEER}) {
            assertThat(fixture.ask(QUERIER, subject, fixture.getLinkToken(subject), 0))
                    .matches(reply -> reply.isAnswered() && reply.isDeferred());
        }
        fixture.restart(0);
        for (int subject : new int[] {2, 12, CUSTOMER, 999}) {
            assertThat(fixture.ask(QUERIER, subject, fixture.getLinkToken(subject), 0)
                            .isAnswered())
                    .isFalse();
            assertThat(fixture.ask(subject, subject).isAnswered()).isFalse();
        }
        assertThat(fixture.budget.createReport().spentGuessCount()).isEqualTo(4);
        assertThat(fixture.ask(QUERIER, PROVIDER).isAnswered()).isTrue();
        assertThat(fixture.ask(QUERIER, PEER).isAnswered()).isTrue();
    }

    @Test
    void blockOutlastsTokensResetsAndRestarts() throws IOException {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.budget.setBlocked(-5, true).join();
        fixture.budget.reset().join();
        fixture.restart(0);
        assertThat(fixture.ask(-5, PEER, fixture.getLinkToken(PEER), 0).isAnswered())
                .isFalse();
        assertThat(fixture.budget.createReport().blockedQueriers()).containsExactly(4_294_967_291L);
        fixture.budget.setBlocked(-5, false).join();
        fixture.restart(0);
        assertThat(fixture.ask(-5, PEER).isAnswered()).isTrue();
    }

    @Test
    void fullQueueRefusesProvidersToo() throws Exception {
        fixture.start(BudgetSettings.DEFAULT);
        EventLoop eventLoop = fixture.eventLoops.get(0);
        CompletableFuture<Void> allQueued = new CompletableFuture<>();
        eventLoop.execute(allQueued::join);
        List<CompletableFuture<Reply>> deferred = IntStream.range(0, Admission.MAX_DEFERRED_COUNT)
                .mapToObj(index -> fixture.send(eventLoop, QUERIER, CUSTOMER, 0, 0))
                .toList();
        List<CompletableFuture<Reply>> excess = IntStream.of(PROVIDER, PEER, CUSTOMER, 999)
                .mapToObj(subject -> fixture.send(eventLoop, QUERIER, subject, 0, 0))
                .toList();
        allQueued.complete(null);
        assertThat(excess).allMatch(reply -> reply.join().refusal() == Refusal.OVERLOADED);
        assertThat(deferred).allMatch(reply -> reply.join().isAnswered());
    }

    @Test
    void settingsTableFillsInDefaultsAndNamesBadValues() throws IOException {
        fixture.start(Json.TOML.readValue("guess_limit = 0", BudgetSettings.class));
        assertThat(fixture.budget.createReport().settings()).isEqualTo(new BudgetSettings(0, 8, 1000, null));
        assertThatThrownBy(() -> Json.TOML.readValue("disclosure_limit = -1", BudgetSettings.class))
                .hasMessageContaining("disclosure_limit -1");
    }
}
