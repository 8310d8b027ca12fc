package org.hopproof.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.ProofBatch;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Refusal;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.WatchedTable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** WEST and EAST peer and have no providers. ORIGIN buys from WEST, VERIFIER from EAST, and LEAKER from both. */
@Execution(ExecutionMode.CONCURRENT)
class HostTest {
    private static final int ORIGIN = (int) 4_200_000_000L;
    private static final int WEST = 10;
    private static final int EAST = Integer.MIN_VALUE;
    private static final int LEAKER = 30;
    private static final int VERIFIER = 40;
    private static final int NON_MEMBER = 50;
    private static final int[] NONE = {};
    private static final int[] VALID_PATH = {EAST, WEST, ORIGIN};
    private static final int[] LEAKED_PATH = {EAST, LEAKER, WEST, ORIGIN};
    private static final int ORIGIN_HOST = 1;

    private TestFederation federation;
    private TestRouter router;

    @BeforeEach
    void startFederation(@TempDir Path directory) throws Exception {
        federation = new TestFederation(
                directory,
                List.of(
                        List.of(
                                new Policy(VERIFIER, listAsns(EAST), NONE, NONE),
                                new Policy(EAST, NONE, listAsns(WEST), listAsns(VERIFIER, LEAKER))),
                        List.of(new Policy(ORIGIN, listAsns(WEST, NON_MEMBER), NONE, NONE)),
                        List.of(
                                new Policy(WEST, listAsns(0), listAsns(EAST), listAsns(ORIGIN, LEAKER, NON_MEMBER)),
                                new Policy(LEAKER, listAsns(WEST, EAST), NONE, NONE))));
        router = new TestRouter(federation, VERIFIER);
    }

    @AfterEach
    void stopFederation() throws Exception {
        federation.close();
    }

    @Test
    void peeringApexBetweenNetworksWithoutProvidersIsValidAndEveryHopIsCited() throws Exception {
        Result result = router.verifyPath(Role.PROVIDER, VALID_PATH);

        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(IntStream.range(0, result.hopCount).mapToObj(result::getHopType))
                .containsExactly(HopType.UP, HopType.PEER, HopType.DOWN);
        assertThat(result.asns).containsExactly(ORIGIN, WEST, EAST, VERIFIER);
        assertThat(new int[] {
                    result.getSenderEpoch(0),
                    result.getSenderEpoch(1),
                    result.getReceiverEpoch(1),
                    result.getReceiverEpoch(2)
                })
                .containsOnly(1);
    }

    @Test
    void watchedLeakReachesTheListenersWithItsPrefix() throws Exception {
        List<Update> leaks = new CopyOnWriteArrayList<>();
        federation.getNode(VERIFIER).getWatchedTable().addListener(new WatchedTable.Listener() {
            @Override
            public void onLeakStart(WatchedTable.RouteReport leak) {
                leaks.add(leak.route().copy());
            }

            @Override
            public void onLeakEnd(long sessionId, long routeId) {}

            @Override
            public void onSessionEnd(long sessionId) {}
        });
        Update update = Update.of(Role.PROVIDER, LEAKED_PATH);
        update.prefixLength = 24;

        router.runOnSession(session -> session.announce(1, update));

        router.waitForReason(1, Reason.ROUTE_LEAK);
        assertThat(leaks.get(0).path).startsWith(LEAKED_PATH);
        assertThat(leaks.get(0).prefixLength).isEqualTo(24);
    }

    @Test
    void neighborThatIsNotInThePolicyIsNotTakenForAnObservedPath() throws Exception {
        Result result = router.verifyPath(Role.UNSPECIFIED, LEAKER, WEST, ORIGIN);

        assertThat(result.reason).isEqualTo(Reason.NEIGHBOR_UNLISTED);
        assertThat(result.leakProven).isFalse();
        assertThat(result.asns).endsWith(VERIFIER);
        assertThat(router.verifyPath(Role.CUSTOMER, LEAKER, WEST, ORIGIN).verdict)
                .isEqualTo(Verdict.INVALID);
    }

    @Test
    void listingTheNeighborAsACustomerDecidesItsWatchedRouteWithoutANewEpoch() throws Exception {
        router.announceRoute(1, Role.UNSPECIFIED, LEAKER, WEST, ORIGIN);
        router.waitForReason(1, Reason.NEIGHBOR_UNLISTED);

        assertThat(federation.setPolicy(new Policy(VERIFIER, listAsns(EAST), NONE, listAsns(LEAKER))))
                .isEqualTo(1);

        router.waitForReason(1, Reason.ROUTE_LEAK);
    }

    @Test
    void pathThatStartsWithTheVerifierIsRefused() throws Exception {
        Result result = router.verifyPath(Role.PEER, VERIFIER, EAST, LEAKER);

        assertThat(result.reason).isEqualTo(Reason.MALFORMED_PATH);
        assertThat(result.detail).contains("AS40");
    }

    @Test
    void pathOrderMattersToTheUpstreamProcedure() throws Exception {
        TestRouter west = new TestRouter(federation, WEST);

        assertThat(west.verifyPath(Role.PEER, EAST, VERIFIER).verdict).isEqualTo(Verdict.VALID);
        assertThat(west.verifyPath(Role.CUSTOMER, VERIFIER, EAST).verdict).isEqualTo(Verdict.INVALID);
    }

    @Test
    void observedPathHasNoHopToTheVerifier() throws Exception {
        Result result = router.verifyPath(Role.OBSERVER, WEST, ORIGIN);

        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(result.asns).containsExactly(ORIGIN, WEST);
    }

    @Test
    void nonMemberProvesNothingAndAnUnlistedAsnIsNoProvider() throws Exception {
        assertThat(router.verifyPath(Role.OBSERVER, NON_MEMBER, ORIGIN).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.verifyPath(Role.PROVIDER, EAST, WEST, NON_MEMBER).reason)
                .isEqualTo(Reason.NO_COMMITMENT);
        assertThat(router.verifyPath(Role.PROVIDER, EAST, WEST, 999).getReceiverAnswer(0))
                .isEqualTo(Answer.NOT_PROVIDER);
    }

    @Test
    void neighborWithoutALeafLeavesTheOwnHopUnprovenOnlyWithoutTheClaim() throws Exception {
        assertThat(router.verifyPath(Role.CUSTOMER, 999).getReceiverAnswer(0)).isEqualTo(Answer.NOT_PROVIDER);
        federation.setPolicy(new Policy(VERIFIER, new int[] {998}, new int[0], new int[0]));
        Result result = router.verifyPath(Role.CUSTOMER, 999);

        assertThat(result.reason).isEqualTo(Reason.NO_COMMITMENT);
        assertThat(result.getHopType(0)).isEqualTo(HopType.UNPROVEN);
    }

    @Test
    void cachedAnswersAreNotAskedAgainAndAreNotSharedWithACoHostedNetwork() throws Exception {
        router.verifyPath(Role.OBSERVER, VALID_PATH);
        Node origin = federation.getNode(ORIGIN);
        long questionCount = origin.getReceivedQuestionCount();

        router.verifyPath(Role.OBSERVER, VALID_PATH);
        assertThat(origin.getReceivedQuestionCount()).isEqualTo(questionCount);
        new TestRouter(federation, EAST).verifyPath(Role.OBSERVER, VALID_PATH);
        assertThat(origin.getReceivedQuestionCount()).isGreaterThan(questionCount);
    }

    @Test
    void policyChangeFlipsTheVerdictAndTheCitedEpoch() throws Exception {
        assertThat(router.verifyPath(Role.PROVIDER, LEAKED_PATH).verdict).isEqualTo(Verdict.INVALID);

        federation.setPolicy(new Policy(WEST, listAsns(LEAKER), listAsns(EAST), listAsns(ORIGIN)));

        Result result = router.verifyPath(Role.PROVIDER, LEAKED_PATH);
        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(result.getSenderEpoch(1)).isEqualTo(2);
    }

    @Test
    void evidenceOpensTheLoggedRootOfEveryCitation() throws Exception {
        Result result = router.verifyUpdate(Update.of(Role.PROVIDER, VALID_PATH), true);

        Directory directory = federation.log.getDirectory();
        assertThat(result.evidence).extracting(Evidence::asn).containsExactly(ORIGIN, WEST, EAST, VERIFIER);
        assertThat(result.evidence).filteredOn(proof -> proof.peerKey() != null).hasSize(2);
        assertThat(result.evidence)
                .allMatch(proof -> new ProofBatch(LaneSelector.Mode.SCALAR)
                        .verifyProof(
                                directory.locateLeaf(
                                        directory.findIndex(proof.asn()),
                                        directory.findIndex(proof.subject()),
                                        new LeafAddress()),
                                proof.opening(),
                                0,
                                proof.opening().length));
    }

    @Test
    void restartedHostDecidesItsKnownPathsWhileEveryOtherHostIsDown() throws Exception {
        router.verifyPath(Role.PROVIDER, VALID_PATH);
        for (int index = 0; index < federation.hosts.size(); index++) {
            federation.stopHost(index);
        }

        federation.restartHost(0);

        Result result = new TestRouter(federation, VERIFIER).verifyOnce(Update.of(Role.PROVIDER, VALID_PATH), false);
        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.getSettings(0).files().getMirrorFile()).exists();
    }

    @Test
    void proverThatLiesGivesUnknown() throws Exception {
        federation.replaceProvers(
                ORIGIN_HOST, honest -> (question, writer) -> honest.handleQuestion(question, new LyingWriter(writer)));

        Result result = router.verifyPath(Role.PROVIDER, VALID_PATH);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isEqualTo(Reason.BAD_PROOF);
    }

    @Test
    void proverThatStallsGivesUnknownAndOtherPathsStayDecided() throws Exception {
        federation.replaceProvers(ORIGIN_HOST, honest -> (question, writer) -> {});

        Result result = router.verifyOnce(Update.of(Role.PROVIDER, VALID_PATH), false);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isIn(Reason.TIMEOUT, Reason.UNREACHABLE);
        assertThat(router.verifyPath(Role.PROVIDER, EAST, LEAKER).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void everyUpdateOfABurstThatNeedsAStalledHostGetsAnUndecidedResult() throws Exception {
        int burstSize = 10_000;
        federation.replaceProvers(ORIGIN_HOST, honest -> (question, writer) -> {});

        assertThat(router.verifyBurst(Update.of(Role.OBSERVER, WEST, ORIGIN), true, burstSize))
                .hasSize(burstSize)
                .allMatch(result -> result.verdict == Verdict.UNKNOWN || result.verdict == Verdict.REFUSED);
    }

    @Test
    void burstOfUncachedUpdatesIsDecided() throws Exception {
        waitUntil(() -> router.verifyBurst(Update.of(Role.PROVIDER, EAST, LEAKER), true, 1_000).stream()
                .allMatch(result -> result.verdict == Verdict.VALID));
    }

    @Test
    void watchedRouteIsPushedWhenItsProverReturns() throws Exception {
        federation.stopHost(ORIGIN_HOST);
        router.announceRoute(1, Role.PROVIDER, VALID_PATH);
        router.waitForReason(1, Reason.UNREACHABLE);

        federation.restartHost(ORIGIN_HOST);

        router.waitForReason(1, Reason.NONE);
    }

    @Test
    void routeRefusedAsOverloadedStaysWatchedAndGetsItsVerdict() throws Exception {
        router.runOnSession(session -> {
            session.beginBatch(System.nanoTime() - TimeUnit.SECONDS.toNanos(1));
            session.announce(1, Update.of(Role.PROVIDER, LEAKED_PATH));
            session.endBatch();
            assertThat(router.routes.get(1L).reason).isEqualTo(Reason.OVERLOADED);
        });

        router.waitForReason(1, Reason.ROUTE_LEAK);
    }

    @Test
    void watchedRoutesFollowAPolicyChangeAndWithdrawnOnesDoNot() throws Exception {
        for (long routeId = 1; routeId <= 4; routeId++) {
            router.announceRoute(routeId, Role.PROVIDER, VALID_PATH);
            router.waitForReason(routeId, Reason.NONE);
        }
        router.runOnSession(session -> session.withdraw(2));
        router.announceRoute(3, Role.PROVIDER, EAST, LEAKER);

        federation.setPolicy(new Policy(WEST, NONE, NONE, listAsns(ORIGIN, LEAKER)));

        router.waitForReason(1, Reason.PEERING_UNCONFIRMED);
        router.waitForReason(4, Reason.PEERING_UNCONFIRMED);
        router.waitForReason(3, Reason.NONE);
        assertThat(router.routes.get(2L).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void verdictsOutlastAShortLogOutageAndTurnUnknownAfterTheUsabilityWindow() throws Exception {
        router.announceRoute(1, Role.PROVIDER, VALID_PATH);
        router.waitForReason(1, Reason.NONE);
        federation.log.setAvailable(false);
        waitUntil(() -> federation
                .hosts
                .get(0)
                .getMirror()
                .syncNow()
                .handle((view, failure) -> failure != null)
                .join());
        assertThat(router.verifyPath(Role.PROVIDER, LEAKED_PATH).verdict).isEqualTo(Verdict.INVALID);

        federation.wallOffsetMillis.set(25_000);

        assertThat(router.verifyPath(Role.PROVIDER, VALID_PATH).reason).isEqualTo(Reason.STALE_LOG);
        router.waitForReason(1, Reason.STALE_LOG);
        federation.log.setAvailable(true);
        router.waitForReason(1, Reason.NONE);
    }

    @Test
    void dryRunNamesTheWatchedRoutesThatWouldChangeAndChangesNothing() throws Exception {
        router.announceRoute(1, Role.UNSPECIFIED, VALID_PATH);
        router.announceRoute(2, Role.UNSPECIFIED, EAST, LEAKER);
        router.waitForReason(1, Reason.NONE);
        router.waitForReason(2, Reason.NONE);

        Verifier.Preview preview = federation
                .getNode(VERIFIER)
                .getVerifier()
                .previewPolicy(new Policy(VERIFIER, NONE, listAsns(EAST), NONE), 10)
                .get(60, TimeUnit.SECONDS);

        assertThat(preview.watchedRouteCount()).isEqualTo(2);
        assertThat(preview.changes()).singleElement().satisfies(change -> {
            assertThat(change.route().path).startsWith(VALID_PATH);
            assertThat(change.after()).isEqualTo(Verdict.INVALID);
        });
        assertThat(router.routes.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    private static int[] listAsns(int... asns) {
        return asns;
    }

    /** Inverts the provider bit of every answer. */
    private record LyingWriter(AnswerWriter target) implements AnswerWriter {
        @Override
        public EventLoop getEventLoop() {
            return target.getEventLoop();
        }

        @Override
        public void writeAnswer(
                int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int length) {
            byte[] altered = opening.clone();
            altered[offset] ^= 1;
            target.writeAnswer(questionId, answerToken, peerFields, altered, offset, length);
        }

        @Override
        public void writeRefusal(int questionId, Refusal refusal) {
            target.writeRefusal(questionId, refusal);
        }
    }
}
