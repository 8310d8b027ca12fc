package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and faults after which a watched or cached result must equal a fresh one. */
class StaleResultTest extends SimulationTestBase {
    private static final int P4_MILLIS = 30_000;

    /** The first hop goes up if ORIGIN lists WEST, and WEST looks like a leaker otherwise. LEAKER leaks in both cases. */
    private static final int[] TWICE_LEAKED_PATH = {EAST, LEAKER, STUB, WEST, ORIGIN};

    private final LeakReports reports = new LeakReports(verifier, "router");

    @Test
    void routeThatStaysInvalidIsReportedWithItsNewLeakers() {
        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));
        federation.commitPolicy(new Policy(WEST, listAsns(STUB), NONE, NONE));
        federation.commitPolicy(new Policy(LEAKER, listAsns(STUB, EAST), NONE, NONE));
        assertThat(findLeakers(router.announceRoute(1, createPath(TWICE_LEAKED_PATH))))
                .containsExactly(WEST, LEAKER);

        federation.commitPolicy(new Policy(ORIGIN, listAsns(WEST), NONE, NONE));
        federation.advanceTime(2_000);

        assertThat(findLeakers(router.results.get(1L))).containsExactly(LEAKER);
        assertThat(findLeakers(reports.resultsByRouteId.get(1L))).containsExactly(LEAKER);
    }

    @Test
    void listedLeakCitesTheNewEpochWithoutAPushToTheRouter() {
        int epoch = router.announceRoute(1, createPath(LEAKED_PATH)).getSenderEpoch(0);

        federation.commitPolicy(new Policy(ORIGIN, listAsns(WEST), NONE, NONE));
        federation.advanceTime(2_000);

        assertThat(reports.resultsByRouteId.get(1L).getSenderEpoch(0)).isEqualTo(epoch + 1);
        assertThat(router.changeCount).isZero();
    }

    @Test
    void invalidRouteGetsAFurtherLeakerOnceItsWitnessAnswers() {
        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));
        federation.commitPolicy(new Policy(WEST, listAsns(ORIGIN, STUB), NONE, NONE));
        federation.commitPolicy(new Policy(LEAKER, listAsns(STUB, EAST), NONE, NONE));
        federation.provers.get(ORIGIN).behavior = Behavior.DOWN;
        Result first = router.announceRoute(1, createPath(TWICE_LEAKED_PATH));
        assertThat(first.verdict).isEqualTo(Verdict.INVALID);
        assertThat(findLeakers(first)).containsExactly(LEAKER);

        federation.provers.get(ORIGIN).behavior = Behavior.ANSWERS;
        federation.advanceTime(2_000);

        assertThat(findLeakers(router.results.get(1L))).containsExactly(WEST, LEAKER);
    }

    @Test
    void neighborsOfAStoppedLeakerAreAskedAgainAfterTheirFailure() {
        IntStream.of(LEAKER, WEST, EAST).forEach(asn -> federation.provers.get(asn).behavior = Behavior.DOWN);
        assertThat(router.announceRoute(1, createPath(LEAKED_PATH)).leakProven).isFalse();

        IntStream.of(WEST, EAST).forEach(asn -> federation.provers.get(asn).behavior = Behavior.ANSWERS);
        federation.advanceTime(2_000);

        assertThat(router.results.get(1L).leakProven).isTrue();
    }

    @Test
    void publicRecordStopsCountingWhenOneSyncHasTheFirstCommitmentOfItsNetworkAndARevocation() {
        federation.group.setAspaRecords(AspaRecords.of(Map.of(NON_MEMBER, listAsns(WEST, EAST))));
        assertThat(router.announceRoute(1, createPath(EAST, LEAKER, NON_MEMBER)).leakProven)
                .isTrue();

        federation.admitMember(NON_MEMBER);
        federation.commitPolicy(new Policy(NON_MEMBER, listAsns(LEAKER), NONE, NONE));
        federation.revokeMember(FIRST_ISOLATED_ASN);
        federation.advanceTime(2_000);

        assertThat(router.results.get(1L).leakProven).isFalse();
    }

    @Test
    void leakEndsAtOnceWhenItsWitnessAnswersOtherwiseWhileAnotherNetworkIsDown() {
        federation.provers.get(ORIGIN).behavior = Behavior.DOWN;
        assertThat(router.announceRoute(1, createPath(EAST, LEAKER, WEST, STUB, ORIGIN)).leakProven)
                .isTrue();

        federation.commitPolicy(new Policy(STUB, listAsns(WEST), NONE, NONE));
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(2_000);

        assertThat(router.results.get(1L).leakProven).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanOfASlowEventLoopRetractsEveryLeakInTime(boolean isScanRunning) {
        int pathCount = 150_000;
        federation.recordsQuestions = false;
        for (int route = 0; route < pathCount; route++) {
            router.session.announce(route, createPath(EAST, LEAKER, WEST, 100_000 + route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
        assertThat(reports.resultsByRouteId).hasSize(pathCount);
        federation.clockReadMicros = 250;
        if (isScanRunning) {
            federation.commitPolicy(new Policy(EAST, NONE, NONE, NONE));
            federation.advanceTime(500);
        }

        federation.provers.get(WEST).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(P4_MILLIS - 2_000);

        assertThat(reports.resultsByRouteId.size()).isZero();
        assertThat(router.isAborted).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DOWN", "STALLS"})
    void sealedAnswersProveAPeeringThatLiveAnswersLeftUnconfirmed(Behavior behavior) {
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);

        federation.provers.get(WEST).behavior = behavior;

        assertThat(router.announceRoute(1, createSealedPath(PEERING_PATH)).verdict)
                .isEqualTo(Verdict.VALID);
    }

    @Test
    void openPeeringsReachesAWatchedRouteAndACachedLink() {
        assertThat(router.announceRoute(1, createPath(PEERING_PATH)).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);

        IntStream.of(WEST, EAST).forEach(asn -> federation.provers.get(asn).hasOpenPeerings = true);
        federation.advanceTime(P4_MILLIS - 1_000);

        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void recordedChangeOfSettingsRenewsTheClaimsOfAnUnwatchedLinkOnce() {
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);

        federation.recordSecurityChange(WEST);
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);
        federation.advanceTime(2_000);
        IntStream.of(WEST, EAST).forEach(asn -> federation.provers.get(asn).hasOpenPeerings = true);
        federation.advanceTime(9_000);
        federation.questions.clear();

        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.questions).hasSize(2);
    }

    /** The test ends before the periodic renewal, whose interval has no bound in a large federation. */
    @Test
    void restartOfAnEndRenewsTheClaimsOfALinkOnce() {
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);
        federation.advanceTime(10);

        federation.restartHost(WEST);
        assertThat(router.verifyUpdate(createPath(STUB, EAST)).verdict).isEqualTo(Verdict.VALID);
        federation.advanceTime(14_000);
        federation.questions.clear();

        for (int request = 0; request < 3; request++) {
            router.verifyUpdate(createPath(PEERING_PATH));
            federation.advanceTime(1_000);
        }
        assertThat(federation.questions).extracting(question -> question.prover).containsExactlyInAnyOrder(WEST, EAST);
    }

    @Test
    void unconfirmedPeeringIsAskedAboutOnceInTwentySeconds() {
        router.announceRoute(1, createPath(PEERING_PATH));
        federation.questions.clear();

        federation.advanceTime(100_000);

        assertThat(federation.questions).hasSizeBetween(6, 10);
        assertThat(router.changeCount).isZero();
    }

    @Test
    void peeringIsProvenOnceAnEndHasLearnedItsPeersNewKey() {
        federation.provers.get(WEST).hasOutdatedPeerKey = true;
        Update route = createPath(PEERING_PATH);
        LinkTokens.attachToken(route, WEST, LinkTokens.EXPORT_MARKER, SimulatedProver.getLinkToken(WEST, EAST));
        assertThat(router.announceRoute(1, route).reason).isEqualTo(Reason.PEERING_UNCONFIRMED);

        federation.provers.get(WEST).hasOutdatedPeerKey = false;
        federation.advanceTime(P4_MILLIS - 1_000);

        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    private static int[] findLeakers(Result result) {
        return IntStream.of(VerdictRules.findLeakHops(result, Role.OBSERVER))
                .map(hop -> result.asns[hop])
                .toArray();
    }
}
