package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.util.function.IntFunction;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What other members can do to the time in which a watched route is brought up to date. */
@Execution(ExecutionMode.CONCURRENT)
class FreshnessTest extends SimulationTestBase {
    private static final int PATH_COUNT = 400_000;
    private static final int WITHHOLDER = FIRST_ISOLATED_ASN;
    private static final int OTHER_WITHHOLDER = FIRST_ISOLATED_ASN + 1;

    /** The 25 s for which a sync is usable. */
    private static final int MAX_RETRACTION_MILLIS = 25_000;

    @Test
    void pathsThroughAWithholdingMemberDoNotDelayAnotherRoute() {
        watchPathsThroughWithholder();
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        assertThat(router.announceRoute(-2, createTaggedPath(LEAKED_PATH)).verdict)
                .isEqualTo(Verdict.VALID);
        federation.advanceTime(1_500);

        federation.commitPolicy(new Policy(WEST, NONE, NONE, NONE));

        waitUntil(2_000, () -> router.results.get(-2L).leakProven);
    }

    @Test
    void withholdingMemberThatCommitsEverySecondDoesNotDelayARetraction() {
        watchPathsThroughWithholder();
        federation.commitPolicy(new Policy(OTHER_WITHHOLDER, listAsns(WEST), NONE, NONE));
        assertThat(router.announceRoute(-2, createTaggedPath(WEST, OTHER_WITHHOLDER)).verdict)
                .isEqualTo(Verdict.VALID);

        federation.provers.get(OTHER_WITHHOLDER).behavior = Behavior.STALLS;
        federation.commitPolicy(new Policy(OTHER_WITHHOLDER, NONE, NONE, NONE));
        for (int millis = 0; millis < MAX_RETRACTION_MILLIS; millis += 1_000) {
            federation.commitPolicy(new Policy(WITHHOLDER, NONE, NONE, NONE));
            federation.advanceTime(1_000);
        }

        assertThat(router.results.get(-2L).verdict).isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void leaksWhoseWitnessChangesAndWithholdsAreAllRetractedInTime() {
        federation.recordsQuestions = false;
        announcePaths(route -> createPath(EAST, LEAKER, WITHHOLDER, 100_000 + route));
        federation.advanceTime(3_000);
        assertThat(router.results.values()).hasSize(PATH_COUNT).allMatch(result -> result.leakProven);

        federation.provers.get(WITHHOLDER).behavior = Behavior.STALLS;
        federation.commitPolicy(new Policy(WITHHOLDER, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(MAX_RETRACTION_MILLIS);

        assertThat(router.results.values().stream()
                        .filter(result -> result.leakProven)
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 900})
    void lateAnswerUpdatesAWatchedRouteAtOnce(int roundTripMillis) {
        federation.provers.get(ORIGIN).roundTripMillis = roundTripMillis;

        router.session.announce(1, createTaggedPath(PEERING_PATH));
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
        assertThat(router.results.get(1L).reason).isEqualTo(Reason.TIMEOUT);

        federation.advanceTime(roundTripMillis - VerifierSession.TIME_LIMIT_MILLIS + 10);
        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    private void watchPathsThroughWithholder() {
        federation.recordsQuestions = false;
        federation.provers.get(WITHHOLDER).behavior = Behavior.STALLS;
        announcePaths(route -> createPath(EAST, WITHHOLDER, NON_MEMBER, 100_000 + route));
        federation.advanceTime(1_000);
        assertThat(federation.group.getStatistics(0).watchedRoutes()).isEqualTo(PATH_COUNT);
    }

    private void announcePaths(IntFunction<Update> pathsByRouteId) {
        for (int route = 0; route < PATH_COUNT; route++) {
            router.session.announce(route, pathsByRouteId.apply(route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
    }
}
