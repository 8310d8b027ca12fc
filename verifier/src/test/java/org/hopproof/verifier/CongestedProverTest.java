package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transport refuses the questions to one prover of a path, whose leak WEST and EAST prove. */
class CongestedProverTest extends SimulationTestBase {
    @ParameterizedTest
    @ValueSource(ints = {ORIGIN, LEAKER, STUB})
    void leakIsProvenWithoutTheCongestedProver(int congestedAsn) {
        federation.provers.get(congestedAsn).isWindowFull = true;

        assertThat(router.verifyUpdate(createPath(LEAKED_PATH)).leakProven).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {ORIGIN, LEAKER, STUB})
    void watchedLeakIsProvenAndRenewedWithoutTheCongestedProver(int congestedAsn) {
        federation.provers.get(congestedAsn).isWindowFull = true;
        assertThat(router.announceRoute(1, createPath(LEAKED_PATH)).leakProven).isTrue();

        federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST), NONE));
        federation.commitPolicy(new Policy(EAST, NONE, listAsns(WEST), NONE));
        for (int second = 0; second < 30; second++) {
            federation.advanceTime(1_000);
            assertThat(router.results.get(1L).leakProven).isTrue();
        }

        federation.provers.get(congestedAsn).isWindowFull = false;
        waitUntil(3_000, () -> router.results.get(1L).verdict == Verdict.INVALID);
    }

    @ParameterizedTest
    @ValueSource(ints = {ORIGIN, STUB})
    void silentLeakerIsHedgedBesideTheCongestedProver(int congestedAsn) {
        federation.provers.get(congestedAsn).isWindowFull = true;
        federation.provers.get(LEAKER).behavior = Behavior.STALLS;

        assertThat(router.verifyUpdate(createPath(LEAKED_PATH)).leakProven).isTrue();
    }

    /** A question to the likely provider would be charged, and could prove no leak. */
    @Test
    void likelyProviderIsNotAskedInPlaceOfTheCongestedProver() {
        federation.provers.get(ORIGIN).isWindowFull = true;
        Update update = createPath(LEAKED_PATH);

        router.verifyUpdate(update);

        assertThat(federation.questions).isNotEmpty().noneMatch(question -> question.subject == ORIGIN);
    }
}
