package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.budget.BudgetFixture.CUSTOMER;
import static org.hopproof.prover.budget.BudgetFixture.PEER;
import static org.hopproof.prover.budget.BudgetFixture.PROVIDER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.hopproof.prover.budget.BudgetFixture.Reply;
import org.hopproof.prover.state.AccessChanges;
import org.junit.jupiter.api.Test;

class TokensTest extends BudgetTestBase {
    @Test
    void linkTokenOpensOnlyItsOwnLink() {
        fixture.start(BudgetSettings.DEFAULT);
        fixture.spendBudget();
        long token = fixture.getLinkToken(PEER);
        assertThat(fixture.sendQuestion(QUERIER, PEER, token, 0).isAnswered()).isTrue();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER, token, 0).isAnswered())
                .isFalse();
        for (int bit = 0; bit < Long.SIZE; bit++) {
            assertThat(fixture.sendQuestion(QUERIER, PEER, token ^ (1L << bit), 0)
                            .isAnswered())
                    .isFalse();
        }
    }

    @Test
    void secondHalfIsIndependentOfTheFirstAndOpensNoLiveQuestion() throws IOException {
        BudgetState state = BudgetState.derive(new byte[32]);
        int[] neighbors = IntStream.rangeClosed(1, 1000).toArray();
        assertThat(state.createSecondHalves(7, neighbors))
                .doesNotHaveDuplicates()
                .doesNotContain(state.createLinkTokens(7, neighbors))
                .doesNotContain(BudgetState.derive(new byte[] {1}).createSecondHalves(7, neighbors));

        fixture.start(BudgetSettings.DEFAULT);
        fixture.spendBudget();
        long secondHalf = fixture.budget.findSecondHalf(PEER);
        assertThat(secondHalf).isPositive();
        assertThat(fixture.sendQuestion(QUERIER, PEER, secondHalf, 0).isAnswered())
                .isFalse();
    }

    @Test
    void answerTokenIsBoundToQuerierAndSubject() {
        fixture.start(BudgetSettings.DEFAULT);
        long token = fixture.sendQuestion(QUERIER, PEER).answerToken();
        fixture.spendBudget();
        fixture.restart();
        assertThat(fixture.sendQuestion(QUERIER, PEER, 0, token).isAnswered()).isTrue();
        assertThat(fixture.sendQuestion(QUERIER + 1, PEER, 0, token).isAnswered())
                .isFalse();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER, 0, token).isAnswered())
                .isFalse();
        for (int bit = 0; bit < Long.SIZE; bit++) {
            assertThat(fixture.sendQuestion(QUERIER, PEER, 0, token ^ (1L << bit))
                            .isAnswered())
                    .isFalse();
        }
    }

    @Test
    void notProviderTokensExpireTogetherAndProviderTokensRenew() {
        fixture.start(BudgetSettings.DEFAULT);
        int[] subjects = {PROVIDER, PEER, CUSTOMER, 999};
        long[] tokens = IntStream.of(subjects)
                .mapToLong(subject -> fixture.sendQuestion(QUERIER, subject).answerToken())
                .toArray();
        for (int day = 1; day <= 30; day++) {
            fixture.advanceTime(Duration.ofDays(1));
            fixture.spendBudget();
            for (int index = 0; index < subjects.length; index++) {
                Reply reply = fixture.sendQuestion(QUERIER, subjects[index], 0, tokens[index]);
                assertThat(reply.isAnswered()).isEqualTo(day < 30 || subjects[index] == PROVIDER);
                tokens[index] = reply.answerToken();
            }
        }
    }

    @Test
    void previousKeyWorksUntilTheOverlapEnds() {
        fixture.start(new BudgetSettings(0, 8, null));
        long oldToken = fixture.getLinkToken(PEER);
        fixture.applyChange(AccessChanges.rotateTokenKey(Duration.ofHours(2)));
        fixture.restart();
        fixture.advanceTime(Duration.ofHours(1));
        assertThat(fixture.sendQuestion(QUERIER, PEER, oldToken, 0).isAnswered())
                .isTrue();
        fixture.advanceTime(Duration.ofHours(1));
        assertThat(fixture.sendQuestion(QUERIER, PEER, oldToken, 0).isAnswered())
                .isFalse();
        assertThat(fixture.sendQuestion(QUERIER, PEER, fixture.getLinkToken(PEER), 0)
                        .isAnswered())
                .isTrue();
    }

    @Test
    void answerTokensEndWithTheKeyOfTheTokenThatEarnedThem() {
        fixture.start(new BudgetSettings(0, 8, null));
        long oldPeerToken = fixture.getLinkToken(PEER);
        long oldProviderAnswer =
                fixture.sendQuestionWithLinkToken(QUERIER, PROVIDER).answerToken();
        fixture.applyChange(AccessChanges.rotateTokenKey(Duration.ofHours(2)));
        long peerAnswer = fixture.sendQuestion(QUERIER, PEER, oldPeerToken, 0).answerToken();
        long renewedAnswer =
                fixture.sendQuestion(QUERIER, PROVIDER, 0, oldProviderAnswer).answerToken();
        assertThat(fixture.sendQuestion(QUERIER, PEER, 0, peerAnswer).isAnswered())
                .isTrue();

        fixture.advanceTime(Duration.ofHours(2));
        assertThat(fixture.sendQuestion(QUERIER, PEER, 0, peerAnswer).isAnswered())
                .isFalse();
        assertThat(fixture.sendQuestion(QUERIER, PROVIDER, 0, renewedAnswer).isAnswered())
                .isFalse();
    }
}
