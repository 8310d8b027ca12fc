package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Routes without tokens use those that the verifier has kept from earlier epochs. */
class SealingTokenTest extends SimulationTestBase {
    @BeforeEach
    void issueLookupTokens() {
        federation.provers.values().forEach(prover -> prover.issuesLookupTokens = true);
    }

    private void commitAllAndForgetQuestions() {
        List.copyOf(federation.provers.keySet()).forEach(federation::commitAgain);
        federation.questions.clear();
    }

    @Test
    void providerIsAskedLiveOnlyOnce() {
        assertThat(router.verifyUpdate(createPath(WEST, ORIGIN)).verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.questions).isNotEmpty();

        for (int epoch = 2; epoch <= 3; epoch++) {
            commitAllAndForgetQuestions();
            assertThat(router.verifyUpdate(createPath(WEST, ORIGIN)).getSenderEpoch(0))
                    .isEqualTo(epoch);
            assertThat(federation.questions).isEmpty();
        }
    }

    @Test
    void linkTokensThatOpenedAnswersProveAPeeringInLaterEpochs() {
        router.verifyUpdate(createSealedPath(PEERING_PATH));
        commitAllAndForgetQuestions();

        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.questions).isEmpty();
    }

    @Test
    void forgedSecondHalfIsNeverLookedUpAgain() {
        federation.provers.get(ORIGIN).behavior = SimulatedProver.Behavior.DOWN;
        Update forged = createPath(WEST, ORIGIN);
        LinkTokens.attachToken(forged, ORIGIN, LinkTokens.EXPORT_MARKER, SimulatedProver.getLinkToken(ORIGIN, WEST));
        LinkTokens.attachToken(forged, ORIGIN, LinkTokens.EXPORT_SECOND_MARKER, 7);
        router.verifyUpdate(forged);
        assertThat(federation.relay.lookupCount).isEqualTo(1);
        commitAllAndForgetQuestions();

        router.verifyUpdate(createPath(WEST, ORIGIN));

        assertThat(federation.relay.lookupCount).isEqualTo(1);
    }

    @Test
    void lookupTokenOfAFormerProviderHidesNoPeerKey() {
        router.verifyUpdate(createPath(WEST, ORIGIN));
        federation.commitPolicy(new Policy(ORIGIN, NONE, listAsns(WEST), NONE));
        federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST, ORIGIN), NONE));
        federation.provers.get(ORIGIN).behavior = SimulatedProver.Behavior.DOWN;

        assertThat(router.verifyUpdate(createPath(WEST, ORIGIN)).getSenderAnswer(0))
                .isEqualTo(Answer.NOT_PROVIDER);
        assertThat(router.verifyUpdate(createSealedPath(WEST, ORIGIN)).getSenderAnswer(0))
                .isEqualTo(Answer.PEER);
    }

    @Test
    void revokedLookupTokenCostsOneMiss() {
        router.verifyUpdate(createPath(WEST, ORIGIN));
        federation.provers.get(ORIGIN).issuesLookupTokens = false;

        for (int count = 0; count < 2; count++) {
            commitAllAndForgetQuestions();
            assertThat(router.verifyUpdate(createPath(WEST, ORIGIN)).verdict).isEqualTo(Verdict.VALID);
            assertThat(federation.relay.lookupCount).isEqualTo(1);
        }
    }

    @Test
    void evidenceNeedsNoProver() {
        router.verifyUpdate(createPath(WEST, ORIGIN));
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.DOWN);

        router.session.verify(1, createPath(WEST, ORIGIN), true);

        assertThat(router.waitForResult(1).evidence).hasSize(1);
    }

    @Test
    void evictionKeepsTheTokensOfTheLinksThatItKeeps() {
        int[] customers = IntStream.range(FIRST_ISOLATED_ASN, FIRST_ISOLATED_ASN + ISOLATED_COUNT)
                .toArray();
        for (int customer : customers) {
            federation.commitPolicy(new Policy(customer, listAsns(WEST), NONE, NONE));
            router.verifyUpdate(createPath(WEST, customer));
        }
        verifier.evictAnswers();
        commitAllAndForgetQuestions();

        IntStream.of(customers).forEach(customer -> router.verifyUpdate(createPath(WEST, customer)));

        assertThat(federation.relay.lookupCount).isEqualTo(ISOLATED_COUNT / 2);
        assertThat(federation.questions)
                .filteredOn(question -> question.subject == WEST)
                .hasSize(ISOLATED_COUNT / 2);
    }
}
