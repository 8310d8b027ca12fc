package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.net.KnownIssue;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkTokenTest extends SimulationTestBase {
    @Test
    void peeringWithoutATokenIsAskedAgainWhenARouteBringsOne() {
        Result result = router.announceRoute(1, createPath(PEERING_PATH));
        assertThat(result.reason).isEqualTo(Reason.PEERING_UNCONFIRMED);
        assertThat(result.lacksLinkToken).isTrue();
        int questionCount = federation.questions.size();
        federation.advanceTime(10_000);
        assertThat(federation.questions).hasSize(questionCount);

        assertThat(router.announceRoute(2, createTaggedPath(PEERING_PATH)).verdict)
                .isEqualTo(Verdict.VALID);

        federation.advanceTime(5_000);
        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void routeWithTokensIsDecidedRightAfterARefusalAndBesideOneInFlight() {
        exhaustBudgets();
        Result result = router.verifyUpdate(createPath(PEERING_PATH));
        assertThat(result.reason).isEqualTo(Reason.BUDGET_EXCEEDED);
        assertThat(result.lacksLinkToken).isTrue();
        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);

        router.session.verify(7, createPath(LEAKED_PATH), false);
        assertThat(router.verifyUpdate(createTaggedPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
    }

    @Test
    void routeWithTokensIsDecidedRightAfterAFloodHasFailedOneWithout() {
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.FLOODED);
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "3, 3", "20, 20", "30, 0"})
    void realTokenIsUsedAmongForgedOnes(int countBefore, int countAfter) {
        exhaustBudgets();
        Update update = createPath(PEERING_PATH);
        attachForgedTokens(update, countBefore);
        Update tagged = createTaggedPath(PEERING_PATH);
        for (int i = 0; i < 3 * tagged.communityCount; i += 3) {
            update.addCommunity(tagged.communities[i], tagged.communities[i + 1], tagged.communities[i + 2]);
        }
        attachForgedTokens(update, countAfter);

        assertThat(router.verifyUpdate(update).verdict).isEqualTo(Verdict.VALID);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 512, EXHAUSTED, 0", "1, 512, EXHAUSTED, 1", "1, 512, ANSWERS, 0", "1, 512, ANSWERS, 1",
        "100, 1, EXHAUSTED, 0", "100, 1, EXHAUSTED, 1", "100, 1, ANSWERS, 0", "100, 1, ANSWERS, 1",
        "100, 1, FLOODED, 0", "100, 1, FLOODED, 1"
    })
    void forgedTokensDoNotDelayAnHonestRouteOverTheSameLink(
            int routeCount, int tokenCount, Behavior behavior, int forgerLoopIndex) {
        for (SimulatedProver prover : federation.provers.values()) {
            prover.behavior = behavior;
            prover.roundTripMillis = 15;
        }
        Router forger = new Router(verifier.createClient("forger"), forgerLoopIndex);
        for (int route = 0; route < routeCount; route++) {
            Update forged = createPath(PEERING_PATH);
            for (int index = 0; index < tokenCount; index++) {
                LinkTokens.attachToken(forged, WEST, LinkTokens.EXPORT_MARKER, 1 + route * tokenCount + index);
            }
            forger.session.verify(route, forged, false);
        }
        federation.advanceTime(1);

        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void leakWithTheMostForgedTokensIsProvenInTime() {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = 30);
        Update leak = createPath(LEAKED_PATH);
        attachForgedTokens(leak, 512 / (2 * LEAKED_PATH.length));

        assertThat(router.verifyUpdate(leak).leakProven).isTrue();
    }

    @Test
    void forgedTokensAloneNeitherHideALeakNorAreSentTwice() {
        Update leak = createPath(LEAKED_PATH);
        attachForgedTokens(leak, 1);
        assertThat(router.verifyUpdate(leak).verdict).isEqualTo(Verdict.INVALID);

        Update peering = createPath(PEERING_PATH);
        attachForgedTokens(peering, 1);
        assertThat(router.verifyUpdate(peering).lacksLinkToken).isTrue();
        router.verifyUpdate(peering);
        assertThat(router.latencyMillis).isZero();
    }

    @Test
    void typedPathUsesTheTokensOfRoutes() {
        exhaustBudgets();
        router.announceRoute(1, createTaggedPath(PEERING_PATH));
        router.announceRoute(2, createTaggedPath(WEST, LEAKER));
        router.announceRoute(3, createTaggedPath(EAST, LEAKER));
        router.session.close();
        federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST), NONE));
        Router operator = new Router(verifier.createClient("operator"), 1);

        assertThat(operator.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        // No route needed an answer of WEST or EAST about LEAKER.
        assertThat(operator.verifyUpdate(createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 3", "true, 9", "false, 1", "false, 3", "false, 9"})
    void refusedTokensDoNotDisplaceTheRememberedOne(boolean isForgedFirst, int forgedTokenCount) {
        exhaustBudgets();
        Update forged = createPath(LEAKED_PATH);
        attachForgedTokens(forged, forgedTokenCount);
        if (isForgedFirst) {
            assertThat(router.verifyUpdate(forged).leakProven).isFalse();
        }
        announceLinksOfLeak();
        router.verifyUpdate(forged);
        assertThat(router.verifyUpdate(createPath(LEAKED_PATH)).leakProven).isTrue();
    }

    /** The forged route is valid without an answer of WEST, which so never refuses its token. */
    @Test
    @KnownIssue
    void untestedTokenDoesNotDisplaceALaterOne() {
        federation.provers.get(WEST).behavior = Behavior.EXHAUSTED;
        Update forged = createPath(WEST, LEAKER);
        LinkTokens.attachToken(forged, WEST, LinkTokens.IMPORT_MARKER, 1);
        router.verifyUpdate(forged);
        federation.commitAgain(LEAKER);
        announceLinksOfLeak();
        assertThat(router.verifyUpdate(createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
    }

    private void announceLinksOfLeak() {
        router.announceRoute(1, createTaggedPath(PEERING_PATH));
        router.announceRoute(2, createTaggedPath(WEST, LEAKER));
        router.announceRoute(3, createTaggedPath(EAST, LEAKER));
    }

    @Test
    void loopedRouteAsksANetworkAboutTwoSubjectsAlsoInItsRetries() {
        federation.provers.get(WEST).behavior = Behavior.EXHAUSTED;
        int[] path = IntStream.range(0, ISOLATED_COUNT / 2)
                .flatMap(i -> IntStream.of(FIRST_ISOLATED_ASN + 2 * i, WEST, FIRST_ISOLATED_ASN + 2 * i + 1))
                .toArray();

        router.announceRoute(1, createPath(path));
        federation.advanceTime(3_000);
        federation.provers.get(WEST).behavior = Behavior.ANSWERS;
        federation.advanceTime(3_000);

        assertThat(countSubjectsWithoutToken(WEST)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"ANSWERS, 0", "ANSWERS, 1", "STALLS, 0", "STALLS, 1", "STALLS, 9", "DOWN, 0", "DOWN, 1", "BLOCKS, 0"})
    void everyLeakerWithoutTokensIsProvenOnOneSession(Behavior leakerBehavior, int forgedTokenCount) {
        for (int leaker = FIRST_ISOLATED_ASN; leaker < FIRST_ISOLATED_ASN + ISOLATED_COUNT; leaker++) {
            federation.provers.get(leaker).behavior = leakerBehavior;
            Update leak = createPath(STUB, EAST, leaker, WEST, ORIGIN);
            attachForgedTokens(leak, forgedTokenCount);
            router.session.announce(leaker, leak);
            federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
            assertThat(router.results.get((long) leaker).leakProven).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
    void leaksAreStillProvenAfterABurstOfForgedRoutes(boolean forgesLeaks, int forgedTokenCount) {
        VerifierClient client = verifier.createClient("forger");
        Router[] partitions = {new Router(client, 0), new Router(client, 1)};
        for (int i = 0; i < ISOLATED_COUNT; i++) {
            Update update = forgesLeaks
                    ? createPath(EAST, FIRST_ISOLATED_ASN + i, WEST)
                    : createPath(EAST, WEST, FIRST_ISOLATED_ASN + i);
            attachForgedTokens(update, forgedTokenCount);
            partitions[i % 2].session.announce(i, update);
        }
        federation.advanceTime(10_000);

        assertThat(partitions[0].verifyUpdate(createTaggedPath(PEERING_PATH)).verdict)
                .isEqualTo(Verdict.VALID);
        assertThat(partitions[0].verifyUpdate(createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
        assertThat(router.verifyUpdate(createPath(EAST, NON_MEMBER, WEST)).leakProven)
                .isTrue();
        // The forged routes may spend the budgets, and then a leak is proven by its tokens.
        exhaustBudgets();
        assertThat(router.verifyUpdate(createTaggedPath(EAST, STUB, WEST)).leakProven)
                .isTrue();
    }

    /** Under an unkeyed multiply-and-shift hash, such a token has the same lower 32 bits as the real one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void tokensThatCollideUnderAPublicHashDoNotStandForTheRealOnes(int forgedRouteCount) {
        for (int route = 0; route < forgedRouteCount; route++) {
            Update forged = createPath(PEERING_PATH);
            LinkTokens.attachToken(forged, WEST, LinkTokens.EXPORT_MARKER, findCollision(WEST, EAST, route));
            LinkTokens.attachToken(forged, EAST, LinkTokens.IMPORT_MARKER, findCollision(EAST, WEST, route));
            assertThat(router.verifyUpdate(forged).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);
        }
        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    /** The second route's candidates have the same 64-bit chained public hash as the real list. */
    @Test
    void searchOfCollidingCandidatesDoesNotHideALeak() {
        exhaustBudgets();
        long realToken = SimulatedProver.getLinkToken(EAST, NON_MEMBER);
        for (int route = 0; route < 3; route++) {
            long[] candidates = {1, 2, 3, 4, 5 + route, route == 2 ? realToken : 9};
            if (route == 1) {
                setCollidingCandidates(candidates, new long[] {1, 2, 3, 4, 7, realToken});
            }
            Update leak = createPath(EAST, NON_MEMBER, WEST);
            LinkTokens.attachToken(
                    leak, WEST, LinkTokens.EXPORT_MARKER, SimulatedProver.getLinkToken(WEST, NON_MEMBER));
            Arrays.stream(candidates)
                    .forEach(token -> LinkTokens.attachToken(leak, EAST, LinkTokens.IMPORT_MARKER, token));
            assertThat(router.verifyUpdate(leak).leakProven).isEqualTo(route == 2);
        }
    }

    @Test
    void burstOfHonestRoutesWithoutTokensIsDecided() {
        for (int i = 0; i < ISOLATED_COUNT; i++) {
            federation.commitPolicy(new Policy(FIRST_ISOLATED_ASN + i, listAsns(WEST), NONE, NONE));
        }
        // The first guess, that the sender is the customer, is wrong.
        for (int i = 0; i < ISOLATED_COUNT; i++) {
            router.session.announce(i, createPath(FIRST_ISOLATED_ASN + i, WEST));
        }
        federation.advanceTime(20);

        assertThat(router.results.values()).hasSize(ISOLATED_COUNT).allMatch(result -> result.verdict == Verdict.VALID);
    }

    private static long findCollision(int asn, int neighbor, int skippedCount) {
        long realHash = HashCommon.mix(SimulatedProver.getLinkToken(asn, neighbor));
        return LongStream.iterate(1, upperHalf -> upperHalf + 1)
                .map(upperHalf -> HashCommon.invMix(realHash ^ upperHalf << 32))
                .filter(token -> (token & ~LinkTokens.TOKEN_MASK) == 0)
                .skip(skippedCount)
                .findFirst()
                .orElseThrow();
    }

    /** Changes the last two of {@code candidates} so that their public hash in a search at EAST is that of {@code real}. */
    private static void setCollidingCandidates(long[] candidates, long[] real) {
        long prefixHash =
                HashCommon.mix(HashCommon.mix(HashCommon.mix((long) EAST << 32 | NON_MEMBER)) + (99L << 32) + 1);
        for (int index = 0; index < 4; index++) {
            prefixHash = HashCommon.mix(prefixHash + real[index]);
        }
        long realSum = HashCommon.mix(prefixHash + real[4]) + real[5];
        candidates[4] = 100;
        do {
            candidates[5] = realSum - HashCommon.mix(prefixHash + ++candidates[4]);
        } while ((candidates[5] & ~LinkTokens.TOKEN_MASK) != 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routeWithItsTokenDoesNotWaitForAPostponedQuestionWithoutOne(boolean hasForgery) {
        federation.provers.get(ORIGIN).tokenlessDelayMillis = 900;
        router.session.announce(1, createPath(WEST, ORIGIN));
        if (hasForgery) {
            Update forged = createPath(WEST, ORIGIN);
            LinkTokens.attachToken(forged, ORIGIN, LinkTokens.EXPORT_MARKER, 1);
            router.session.announce(2, forged);
        }

        assertThat(router.verifyUpdate(createTaggedPath(WEST, ORIGIN)).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.latencyMillis).isLessThan(20);
    }

    @Test
    void thousandsOfConcurrentSearchesAllFinish() {
        int routeCount = 6_000;
        federation.log.listAsns(IntStream.range(100_000, 100_000 + routeCount).toArray());
        federation.commitPolicy(new Policy(WEST, NONE, NONE, NONE));
        federation.provers.get(WEST).behavior = Behavior.EXHAUSTED;
        federation.provers.get(WEST).roundTripMillis = 80;
        federation.recordsQuestions = false;
        Router eastRouter = new Router(federation.createVerifier(EAST).createClient("east"), 0);
        for (boolean isValid : new boolean[] {false, true}) {
            for (int route = 0; route < routeCount; route++) {
                int customer = 100_000 + route;
                Update leak = Update.of(Role.CUSTOMER, customer, WEST);
                long token = isValid ? SimulatedProver.getLinkToken(WEST, customer) : 1;
                LinkTokens.attachToken(leak, WEST, LinkTokens.EXPORT_MARKER, token);
                eastRouter.session.announce(route, leak);
            }
            federation.advanceTime(5_000);
        }

        assertThat(eastRouter.results.values().stream()
                        .filter(result -> result.leakProven)
                        .count())
                .isEqualTo(routeCount);
    }

    private void exhaustBudgets() {
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.EXHAUSTED);
    }

    private long countSubjectsWithoutToken(int prover) {
        return federation.questions.stream()
                .filter(question -> question.prover == prover && !question.requiresToken)
                .map(question -> question.subject)
                .distinct()
                .count();
    }

    private static void attachForgedTokens(Update update, int countPerEnd) {
        for (int i = 0; i < countPerEnd * update.pathLength; i++) {
            int network = update.path[i % update.pathLength];
            LinkTokens.attachToken(update, network, LinkTokens.IMPORT_MARKER, 1 + update.communityCount);
            LinkTokens.attachToken(update, network, LinkTokens.EXPORT_MARKER, 1 + update.communityCount);
        }
    }
}
