package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;
import static org.hopproof.verifier.VerifierSession.TIME_LIMIT_MILLIS;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulingTest extends SimulationTestBase {
    @Test
    void partitionsShareAnswersAndQuestionsInFlight() {
        Router other = new Router(verifier.createClient("other"), 1);
        router.session.announce(1, createTaggedPath(PEERING_PATH));
        router.session.announce(2, createTaggedPath(LEAKED_PATH));

        assertThat(other.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(other.latencyMillis).isLessThanOrEqualTo(4);
        assertThat(other.verifyUpdate(createTaggedPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
        assertThat(federation.questions)
                .extracting(question -> List.of(question.prover, question.subject))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"10, 2", "50, 2", "80, 1", "150, 1"})
    void decisionTakesTheRoundsThatFitTheDeadline(int roundTripMillis, int maxRoundCount) {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = roundTripMillis);
        for (int[] path : List.of(PEERING_PATH, LEAKED_PATH, listAsns(ORIGIN, WEST, EAST, LEAKER, WEST))) {
            assertThat(router.verifyUpdate(createTaggedPath(path)).verdict.isDecided())
                    .isTrue();
            assertThat(router.latencyMillis).isLessThanOrEqualTo((long) maxRoundCount * roundTripMillis);
        }
    }

    @Test
    void distantProverChangesTheQuestioningOfItsOwnPathsOnly() {
        federation.provers.get(EAST).roundTripMillis = 130;

        router.verifyUpdate(createTaggedPath(WEST, ORIGIN));
        assertThat(federation.questions).extracting(question -> question.prover).containsExactly(ORIGIN);

        federation.questions.clear();
        router.verifyUpdate(createTaggedPath(EAST, STUB));
        assertThat(federation.questions).extracting(question -> question.prover).containsExactly(STUB, EAST);
    }

    @ParameterizedTest
    @CsvSource({"2, 150", "130, 0", "160, 20", "300, 0"})
    void likelyProviderGetsNoQuestionWithoutATokenWhileItsCustomerMayAnswer(int roundTripMillis, int delayMillis) {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = roundTripMillis);
        federation.batchingMillis = delayMillis;

        router.session.announce(1, createPath(WEST, EAST, STUB));
        federation.advanceTime(900);

        assertThat(federation.questions).extracting(question -> question.prover).contains(STUB);
        assertThat(federation.questions)
                .extracting(question -> question.subject)
                .doesNotContain(STUB);
    }

    @Test
    void lateAnswerStartsTheNextRoundAtOnce() {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = 300);

        router.session.announce(1, createPath(LEAKED_PATH));
        federation.advanceTime(2 * 300 + 10);

        assertThat(router.results.get(1L).leakProven).isTrue();
    }

    @Test
    void refusedRouteIsRetriedSoonAfterTheBacklogEnds() {
        announceAfterDeadline(1);
        assertThat(router.results.get(1L).reason).isEqualTo(Reason.OVERLOADED);

        waitUntil(200, () -> router.results.get(1L).verdict == Verdict.VALID);
    }

    @Test
    void lastingBacklogSlowsTheRetriesOfRefusedRoutesAndDoesNotStopThem() {
        for (int route = 0; route < 1_000; route++) {
            announceAfterDeadline(route);
            federation.advanceTime(1);
        }

        assertThat(router.changeCount).isBetween(100, 200);
    }

    /** Each route has a path of its own, whose first hop stays unproven unless {@code routeId} is 1. */
    private void announceAfterDeadline(int routeId) {
        router.session.beginBatch(federation.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(TIME_LIMIT_MILLIS));
        router.session.announce(
                routeId, routeId == 1 ? createTaggedPath(PEERING_PATH) : createPath(WEST, 100_000 + routeId));
        router.session.endBatch();
    }

    @Test
    void deadlineCountsFromArrivalAndALaterRequestMayEndFirst() {
        federation.provers.get(ORIGIN).behavior = Behavior.STALLS;
        router.session.verify(1, createTaggedPath(PEERING_PATH), false);
        router.session.beginBatch(federation.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(100));
        router.session.verify(2, createTaggedPath(PEERING_PATH), false);
        router.session.endBatch();

        assertThat(router.waitForResult(2).reason).isEqualTo(Reason.TIMEOUT);
        assertThat(router.latencyMillis).isEqualTo(TIME_LIMIT_MILLIS - 100);
        assertThat(router.waitForResult(1).reason).isEqualTo(Reason.TIMEOUT);
        assertThat(router.latencyMillis).isEqualTo(100);
    }

    @Test
    void epochChangeDuringAQuestionIsAskedAgain() {
        router.session.verify(1, createTaggedPath(PEERING_PATH), false);
        federation.advanceTime(1);
        federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST), NONE));

        assertThat(router.waitForResult(1).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.results.get(1L).getSenderEpoch(1)).isEqualTo(2);
    }

    @Test
    void failingListenerLosesNoOtherResult() {
        VerifierSession failing = verifier.openSession((requestId, result) -> {
            throw new OutOfMemoryError("a planted lack of direct memory");
        });
        failing.announce(1, createTaggedPath(PEERING_PATH));

        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void verifierWithoutRoutesSchedulesNoTask() {
        router.announceRoute(1, createTaggedPath(PEERING_PATH));
        assertThat(federation.isIdle()).isFalse();

        router.session.close();
        federation.advanceTime(TIME_LIMIT_MILLIS);

        assertThat(federation.isIdle()).isTrue();
    }

    @Test
    void idleEventLoopsTakeANewDirectoryBeforeTheirFirstUpdate() {
        federation.admitMember(NON_MEMBER);
        federation.advanceTime(1);

        assertThat(federation.group.loops)
                .allSatisfy(loop -> assertThat(loop.log.getDirectory()).isSameAs(federation.log.getDirectory()));
    }
}
