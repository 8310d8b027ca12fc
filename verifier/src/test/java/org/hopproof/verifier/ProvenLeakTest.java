package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ProvenLeakTest extends SimulationTestBase {
    private static final int P4_MILLIS = 30_000;

    @ParameterizedTest
    @CsvSource({"BLOCKS, 2", "STALLS, 2", "DOWN, 2", "BLOCKS, 40", "STALLS, 40", "BLOCKS, 80", "STALLS, 80"})
    void firstResultProvesTheLeakOfASilentLeakerWithoutTokens(Behavior behavior, int roundTripMillis) {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = roundTripMillis);
        federation.provers.get(LEAKER).behavior = behavior;

        Result result = router.verifyUpdate(createPath(LEAKED_PATH));

        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.leakProven).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"BLOCKS", "STALLS", "DOWN"})
    void leakStaysProvenWhenTheLeakerFallsSilentAndChangesItsPolicy(Behavior behavior) {
        assertThat(router.announceRoute(1, createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);

        federation.provers.get(LEAKER).behavior = behavior;
        federation.commitPolicy(new Policy(LEAKER, NONE, NONE, NONE));

        for (int millis = 0; millis < P4_MILLIS; millis++) {
            federation.advanceTime(1);
            assertThat(router.results.get(1L).leakProven).isTrue();
        }
        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(router.changeCount).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUSTOMER", "PEER", "ROUTE_SERVER", "ROUTE_SERVER_CLIENT"})
    void eachSessionOfAListedProviderGetsTheProcedureOfItsRole(Role role) {
        federation.commitPolicy(new Policy(STUB, listAsns(LEAKER), NONE, NONE));
        Router stub = new Router(federation.createVerifier(STUB).createClient("stub"), 0);

        assertThat(stub.announceRoute(1, Update.of(Role.PROVIDER, LEAKER, WEST)).verdict)
                .isEqualTo(Verdict.VALID);
        Result result = stub.announceRoute(2, Update.of(role, LEAKER, WEST));
        assertThat(result.reason).isEqualTo(Reason.ROLE_CONFLICT);
        assertThat(result.leakProven).isTrue();
    }

    @Test
    void leakOfARevokedMemberOrANonMemberIsProvenByItsNeighbors() {
        router.announceRoute(1, createPath(LEAKED_PATH));
        federation.revokeMember(LEAKER);
        federation.advanceTime(2_000);

        for (Result result : List.of(router.results.get(1L), router.verifyUpdate(createPath(EAST, NON_MEMBER, WEST)))) {
            assertThat(result.reason).isEqualTo(Reason.NO_COMMITMENT);
            assertThat(result.leakProven).isTrue();
        }
    }

    @Test
    void leakIsRetractedWhenItsWitnessChangesAndFallsSilent() {
        router.announceRoute(1, createPath(LEAKED_PATH));

        federation.provers.get(WEST).behavior = Behavior.STALLS;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(P4_MILLIS - 5_000);

        assertThat(router.results.get(1L).leakProven).isFalse();
    }

    @Test
    void newLeakReplacesValidAtOnceAlthoughTheLeakerIsSilent() {
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        assertThat(router.announceRoute(1, createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.VALID);

        federation.provers.get(LEAKER).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(LEAKER, NONE, NONE, NONE));
        federation.commitPolicy(new Policy(WEST, NONE, NONE, NONE));
        federation.advanceTime(500);

        assertThat(router.results.get(1L).leakProven).isTrue();
    }

    @Test
    void staleLogRetractsTheLeak() {
        router.announceRoute(1, createPath(LEAKED_PATH));

        federation.isLogReachable = false;
        federation.advanceTime(P4_MILLIS - 4_000);

        assertThat(router.results.get(1L).reason).isEqualTo(Reason.STALE_LOG);
        assertThat(router.results.get(1L).leakProven).isFalse();
        assertThat(router.results.get(1L).hopCount).isEqualTo(LEAKED_PATH.length - 1);
        Result received = router.announceRoute(2, Update.of(Role.PROVIDER, LEAKER, WEST, ORIGIN));
        assertThat(received.reason).isEqualTo(Reason.STALE_LOG);
        assertThat(Arrays.copyOf(received.asns, received.hopCount + 1)).containsExactly(ORIGIN, WEST, LEAKER, 99);
    }

    @Test
    void reportsALeakAgainOnRequestWithoutAPushToTheRouter() {
        LeakReports reports = new LeakReports(verifier, "router");
        router.announceRoute(1, createPath(LEAKED_PATH));
        router.announceRoute(3, createPath(LEAKED_PATH));
        reports.resultsByRouteId.clear();

        verifier.repeatLeakReports(reports.sessionId, new long[] {1, 2});
        federation.advanceTime(5_000);

        assertThat(reports.resultsByRouteId).containsOnlyKeys(1L);
        assertThat(router.changeCount).isZero();
    }

    @Test
    void publicRecordCountsUntilTheFirstCommitmentOfItsNetwork() {
        // NON_MEMBER sends to LEAKER, which is not its provider, and LEAKER passes the route up.
        assertThat(router.announceRoute(1, createPath(EAST, LEAKER, NON_MEMBER)).leakProven)
                .isFalse();

        federation.group.setAspaRecords(AspaRecords.of(Map.of(NON_MEMBER, listAsns(WEST, EAST))));
        federation.advanceTime(500);
        Result result = router.results.get(1L);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.leakProven).isTrue();
        assertThat(result.getSenderAspaAnswer(0)).isEqualTo(Answer.NOT_PROVIDER);

        federation.admitMember(NON_MEMBER);
        federation.advanceTime(P4_MILLIS);
        assertThat(router.results.get(1L).leakProven).isTrue();
        assertThat(router.verifyUpdate(createPath(EAST, LEAKER, NON_MEMBER)).leakProven)
                .isTrue();

        federation.commitPolicy(new Policy(NON_MEMBER, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(2_000);
        assertThat(router.results.get(1L).leakProven).isFalse();
        assertThat(router.results.get(1L).hasAspaAnswers).isFalse();
    }

    @Test
    void listenersSeeEachWatchedLeakStartAndEndAndAFailingOneHarmsNoOther() {
        List<String> events = new ArrayList<>();
        for (boolean fails : new boolean[] {true, false}) {
            verifier.addListener(new WatchedTable.Listener() {
                @Override
                public void onLeakStart(WatchedTable.RouteReport leak) {
                    if (fails && leak.routeId() == 1) {
                        throw new IllegalStateException("a planted failure");
                    } else if (!fails) {
                        events.add(leak.clientName() + " +" + leak.routeId());
                    }
                }

                @Override
                public void onLeakEnd(long sessionId, long routeId) {
                    if (!fails) {
                        events.add("-" + routeId);
                    }
                }

                @Override
                public void onSessionEnd(long sessionId) {
                    if (!fails) {
                        events.add("closed");
                    }
                }
            });
        }
        router.verifyUpdate(createPath(LEAKED_PATH));
        for (int routeId = 1; routeId <= 3; routeId++) {
            router.announceRoute(routeId, createTaggedPath(LEAKED_PATH));
        }
        var counts = verifier.countRoutesByNeighbor();
        federation.advanceTime(1);
        router.session.withdraw(1);
        router.announceRoute(2, createTaggedPath(PEERING_PATH));
        router.session.close();

        assertThat(counts).isCompletedWithValue(List.of(new WatchedTable.NeighborCount(STUB, Role.OBSERVER, 3)));
        assertThat(events).containsExactly("router +1", "router +2", "router +3", "-1", "-2", "closed");
        assertThat(federation.group.getStatistics(0).provenLeaks()).isEqualTo(3);
        assertThat(federation.group.getStatistics(0).leakingRoutes()).isZero();
    }
}
