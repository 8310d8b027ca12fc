package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SealedAnswerTest extends SimulationTestBase {
    @Test
    void routesWithBothHalvesReachNoProver() {
        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.verifyUpdate(createSealedPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
        router.session.verify(1, createSealedPath(PEERING_PATH), true);
        assertThat(router.waitForResult(1).evidence)
                .filteredOn(proof -> proof.peerKey() != null)
                .hasSize(2);
        assertThat(federation.questions).isEmpty();
    }

    @Test
    void lookupThatTimesOutIsRepeatedAndCausesNoLiveQuestion() {
        federation.relay.timeoutCount = 5;

        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.relay.timeoutCount).isZero();
        assertThat(federation.questions).isEmpty();
    }

    @Test
    void liveQuestionOfAnotherEventLoopToASilentProverDoesNotBlockALookup() {
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.STALLS);
        new Router(verifier.createClient("other"), 1).session.verify(1, createPath(PEERING_PATH), false);
        federation.advanceTime(5);

        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    /** Each verifier is cold and starts 3 lookups, so 683 fill the window. A lookup that stayed counted would close it for good. */
    @ParameterizedTest
    @CsvSource({"true, 600, 5", "false, 600, 5", "true, 682, 3", "true, 683, 0", "true, 1500, 0", "false, 1500, 0"})
    void lookupsPastTheWindowWaitUntilOthersHaveEnded(boolean hasAnswers, int verifierCount, int burstLookupCount) {
        federation.relay.answerFilter = answer -> hasAnswers ? answer : null;
        for (int index = 0; index < verifierCount; index++) {
            federation
                    .createVerifier(1_000 + index)
                    .createClient("router")
                    .openSession(verifier.getEventLoop(), (requestId, result) -> {})
                    .verify(1, createSealedPath(PEERING_PATH), false);
        }
        assertThat(countLookupsOfBurst(router)).as("lookups of the first path").isEqualTo(burstLookupCount);
        assertThat(router.waitForResult(99).verdict).isEqualTo(Verdict.INVALID);

        assertThat(countLookupsOfBurst(new Router(federation.createVerifier(98).createClient("router"), 0)))
                .as("lookups of both paths")
                .isEqualTo(5);
    }

    /** The last path that finds room exceeds the window by one lookup. Each refused route is retried. */
    @Test
    void manySessionsAndTheirRetriesDoNotOverrunTheWindow() {
        federation.relay.delayMillis = 900;
        List<Router> routers = IntStream.range(0, 3_000)
                .mapToObj(index ->
                        new Router(federation.createVerifier(1_000 + index).createClient("router"), 0))
                .toList();
        routers.forEach(source -> source.session.announce(1, createSealedPath(PEERING_PATH)));
        assertThat(federation.relay.lookupCount).isEqualTo(SealedAnswerSource.INITIAL_WINDOW_SIZE + 1);
        federation.advanceTime(federation.relay.delayMillis - 1);

        // The admitted paths look up their other ends once they are overdue. Four rounds retry 4 paths with 6 ends.
        assertThat(federation.relay.lookupCount)
                .isLessThanOrEqualTo(2 * (SealedAnswerSource.INITIAL_WINDOW_SIZE + 1) + 4 * 4 * 6);
        waitUntil(20_000, () -> routers.stream().allMatch(source -> source.results.get(1L).verdict == Verdict.VALID));
        assertThat(federation.questions).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 800, 950, 1_000})
    void watchedRouteGetsLiveAnswersHoweverLateItsLookupsMiss(int missMillis) {
        federation.relay.answerFilter = answer -> null;
        federation.relay.delayMillis = missMillis;

        router.announceRoute(1, createSealedPath(LEAKED_PATH));

        waitUntil(10_000, () -> router.results.get(1L).leakProven);
    }

    /** Only the last request has another path. */
    private int countLookupsOfBurst(Router source) {
        int initialCount = federation.relay.lookupCount;
        for (int request = 0; request < 100; request++) {
            source.session.verify(request, createSealedPath(request < 99 ? PEERING_PATH : LEAKED_PATH), false);
        }
        return federation.relay.lookupCount - initialCount;
    }

    @ParameterizedTest
    @ValueSource(strings = {"provider byte", "peer key", "sibling", "length", "missing", "awaited"})
    void relayFaultCausesOnlyLiveQuestions(String fault) {
        federation.relay.isAwaited = fault.equals("awaited");
        federation.relay.answerFilter = answer -> switch (fault) {
            case "provider byte" -> flipBit(answer, 0);
            case "peer key" -> flipBit(answer, 1);
            case "sibling" -> flipBit(answer, answer.length - 1);
            case "length" -> Arrays.copyOf(answer, 100_000);
            default -> null;
        };
        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.verifyUpdate(createSealedPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
        assertThat(federation.questions).isNotEmpty().allMatch(SimulatedProver::hasValidToken);
        assertThat(federation.group.getStatistics(0).failedQuestions().values()).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {LinkTokens.EXPORT_MARKER, LinkTokens.EXPORT_SECOND_MARKER})
    void ambiguousHalfIsNeverLookedUp(int marker) {
        Update update = createSealedPath(WEST, ORIGIN);
        LinkTokens.attachToken(update, ORIGIN, marker, 7);
        assertThat(router.verifyUpdate(update).verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.relay.lookupCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"DOWN, 0", "DOWN, 7", "STALLS, 0", "STALLS, 7"})
    void earlierRouteWithoutValidTokensDoesNotPreventALookup(Behavior behavior, long forgedToken) {
        federation.provers.values().forEach(prover -> prover.behavior = behavior);
        Update earlier = createPath(PEERING_PATH);
        LinkTokens.attachToken(earlier, ORIGIN, LinkTokens.EXPORT_MARKER, forgedToken);
        LinkTokens.attachToken(earlier, ORIGIN, LinkTokens.EXPORT_SECOND_MARKER, forgedToken);
        assertThat(router.verifyUpdate(earlier).verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void refreshWaitsForAnAwaitedBundleAndThenAsksLive() {
        router.announceRoute(1, createSealedPath(PEERING_PATH));
        federation.relay.isAwaited = true;
        federation.relay.answerFilter = answer -> null;
        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));
        federation.advanceTime(800);
        assertThat(federation.questions).isEmpty();
        assertThat(router.changeCount).isZero();
        waitUntil(1_200, () -> router.results.get(1L).leakProven);
    }

    @Test
    void newEpochsDoNotProlongTheWaitForABundle() {
        router.announceRoute(1, createSealedPath(PEERING_PATH));
        federation.relay.isAwaited = true;
        federation.relay.answerFilter = answer -> null;
        for (int count = 0; count < 5; count++) {
            federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));
            federation.advanceTime(500);
        }
        assertThat(router.results.get(1L).leakProven).isTrue();
    }

    private static byte[] flipBit(byte[] answer, int index) {
        answer[index] ^= 1;
        return answer;
    }
}
