package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What paths that have had their result, and still wait for a silent prover, can do to other routes. */
class LateEvaluationTest extends SimulationTestBase {
    private static final int PATH_COUNT = 300_000;
    private static final int WITHHOLDER = FIRST_ISOLATED_ASN;

    /** The withholder's two questions time out {@code offsetMillis} apart, so with an offset one is always in flight. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void silentProverDoesNotGetTheRoutesOfAnotherNetworkRefused(int offsetMillis) {
        federation.recordsQuestions = false;
        federation.provers.get(WITHHOLDER).behavior = Behavior.STALLS;
        router.session.announce(-2, createPath(EAST, WITHHOLDER));
        federation.advanceTime(offsetMillis);
        for (int route = 0; route < PATH_COUNT; route++) {
            router.session.announce(route, createPath(EAST, WITHHOLDER, NON_MEMBER, 100_000 + route));
            federation.advanceTime(route % 50 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);

        Router other = new Router(federation.createVerifier(98).createClient("other"), 0);

        assertThat(other.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }
}
