package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.Workload.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The one route goes from the hub AS1 up to AS2 and on to the verifier AS3. It is a leak once AS1 drops AS2. */
class CheckersTest {
    private static final int[] NONE = {};
    private static final Policy HUB = new Policy(1, new int[] {2}, NONE, NONE);
    private static final Topology TOPOLOGY = new Topology(
            List.of(HUB, new Policy(2, new int[] {3}, NONE, new int[] {1}), new Policy(3, NONE, NONE, new int[] {2})));
    private static final UpdatePlan PLAN = new UpdatePlan(TOPOLOGY, new int[] {2}, new int[1], (index, update) -> {
        update.role = Role.CUSTOMER;
        update.addAsn(2);
        update.addAsn(1);
    });

    private final VerdictChecker checker = new VerdictChecker(TOPOLOGY, true);
    private final ChangeSchedule schedule = new ChangeSchedule(HUB, new Policy(1, NONE, NONE, NONE), 1, 1);
    private final ChangeChecker changeChecker = new ChangeChecker(checker, schedule, PLAN);
    private final Map<String, Long> figures = new HashMap<>();

    private static Result createResult(Verdict verdict, Answer hubAnswer, int hubEpoch) {
        Result result = new Result();
        result.reset(2);
        result.verdict = verdict;
        result.leakProven = verdict == Verdict.INVALID;
        System.arraycopy(new int[] {1, 2, 3}, 0, result.asns, 0, 3);
        result.setHop(0, HopType.UP, hubAnswer, hubEpoch, Answer.NOT_PROVIDER, 1);
        result.setHop(1, HopType.UP, Answer.NONE, 0, Answer.NOT_PROVIDER, 1);
        return result;
    }

    private void announceThenChange(int elapsedSeconds) {
        changeChecker.createWatchInspector().onResult(0, createResult(Verdict.VALID, Answer.PROVIDER, 1), 0);
        schedule.start(System.nanoTime() - TimeUnit.SECONDS.toNanos(elapsedSeconds));
    }

    @Test
    void onlyWrongVerdictsAndFalseCitationsCount() {
        ResultInspector inspector = checker.createInspectors(Traffic.of("test", PLAN, Operation.VERIFY, 1))
                .get();
        inspector.onResult(0, createResult(Verdict.VALID, Answer.PROVIDER, 1), 0);
        inspector.onResult(0, Result.refuse(Reason.OVERLOADED, null), 0);
        assertThat(checker.getWrongCount()).isZero();
        inspector.onResult(0, createResult(Verdict.INVALID, Answer.PROVIDER, 1), 0);
        inspector.onResult(0, createResult(Verdict.VALID, Answer.PEER, 1), 0);
        assertThat(checker.getExamples())
                .satisfiesExactly(
                        first -> assertThat(first).contains("AS3", "path 2 1", "got invalid, expected valid"),
                        second -> assertThat(second).contains("AS1 is cited with peer"));
    }

    @Test
    void provenLeakOnAValleyFreePathIsWrong() {
        Result result = createResult(Verdict.UNKNOWN, Answer.PROVIDER, 1);
        result.reason = Reason.TIMEOUT;
        result.leakProven = true;
        checker.createInspectors(Traffic.of("test", PLAN, Operation.VERIFY, 1))
                .get()
                .onResult(0, result, 0);
        assertThat(checker.getExamples()).singleElement().asString().contains("leak_proven is true");
    }

    @Test
    void pushedVerdictIsCheckedAndTimedAgainstTwoRoundTrips() {
        for (int elapsedSeconds : new int[] {-60, 60}) {
            RouteTracker tracker =
                    new RouteTracker(Traffic.of("test", PLAN, Operation.ANNOUNCE, 1), checker, (first, second) -> 320);
            tracker.setStartNanos(System.nanoTime() - TimeUnit.SECONDS.toNanos(elapsedSeconds));
            tracker.createInspector().onResult(0, Result.refuse(Reason.OVERLOADED, null), 0);
            assertThat(tracker.isSettled()).isFalse();
            tracker.createChangeInspector().onVerdictChange(3, 0, createResult(Verdict.VALID, Answer.PROVIDER, 1));
            assertThat(tracker.isSettled()).isTrue();
            assertThat(tracker.countTimelyDecisions(1).hasPassed()).isEqualTo(elapsedSeconds < 0);
            tracker.createChangeInspector().onVerdictChange(3, 0, createResult(Verdict.INVALID, Answer.PROVIDER, 1));
            assertThat(tracker.getDecisionMicros().getTotalCount()).isEqualTo(1);
        }
        assertThat(checker.getWrongCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"740, 1", "741, 0"})
    void decisionIsTimelyUpToTwoRoundTripsAndTheSlack(int latencyMillis, long expectedCount) {
        RouteTracker tracker = new RouteTracker(
                Traffic.of("test", PLAN, Operation.ANNOUNCE, 1), checker, (verifier, asn) -> asn == 1 ? 320 : 90);
        tracker.createInspector()
                .onResult(
                        0,
                        createResult(Verdict.VALID, Answer.PROVIDER, 1),
                        TimeUnit.MILLISECONDS.toNanos(latencyMillis));
        assertThat(tracker.countTimelyDecisions(1).count()).isEqualTo(expectedCount);
    }

    /** The route is repeated each 100 ms. Only AS1 must be asked, only once, and only if its token is removed. */
    @ParameterizedTest
    @CsvSource({"199, true, 10", "200, true, 9", "320, true, 8", "320, false, 10"})
    void distanceLimitCountsTheRoutesWhoseCustomersAnswerInTime(
            int roundTripMillis, boolean isStripped, long expectedCount) {
        LinkTokenSource tokens = new LinkTokenSource() {
            @Override
            public LinkToken findLinkToken(int asn, int neighborAsn) {
                return new LinkToken(1, 2);
            }

            @Override
            public boolean removesCommunities(int asn) {
                return isStripped;
            }
        };
        UpdatePlan plan = new UpdatePlan(
                TOPOLOGY,
                IntStream.generate(() -> 2).limit(10).toArray(),
                new int[10],
                (index, update) -> PLAN.readUpdate(0, update));

        Share share = DistanceLimit.computeShare(
                Traffic.of("test", plan, Operation.ANNOUNCE, 1),
                TOPOLOGY,
                (verifier, asn) -> asn == 1 ? roundTripMillis : 10_000,
                tokens);

        assertThat(share).isEqualTo(new Share(expectedCount, 10, 0, 1));
    }

    @Test
    void pushedVerdictUpdatesAffectedRoute() {
        announceThenChange(40);
        changeChecker
                .createChangeInspector()
                .onVerdictChange(3, 0, createResult(Verdict.INVALID, Answer.NOT_PROVIDER, 2));
        changeChecker.checkFinalStates(figures, figures);
        assertThat(checker.getExamples()).isEmpty();
        assertThat(figures).containsEntry("affected_routes", 1L).containsEntry("outdated_routes", 0L);
        assertThat(figures.get("last_route_update_ms")).isGreaterThanOrEqualTo(38_000);
    }

    @Test
    void missingPushIsWrongAfterThirtySeconds() {
        announceThenChange(40);
        changeChecker.checkFinalStates(figures, figures);
        assertThat(figures).containsEntry("outdated_routes", 1L);
        assertThat(checker.getExamples()).singleElement().asString().contains("still valid, expected invalid");
    }

    @Test
    void supersededEpochIsWrongOnlyAfterThirtySeconds() {
        Result old = createResult(Verdict.VALID, Answer.PROVIDER, 1);
        announceThenChange(3);
        changeChecker.createChangeInspector().onVerdictChange(3, 0, old);
        assertThat(checker.getWrongCount()).isZero();
        schedule.start(System.nanoTime() - TimeUnit.SECONDS.toNanos(40));
        changeChecker.createChangeInspector().onVerdictChange(3, 0, old);
        assertThat(checker.getExamples()).singleElement().asString().contains("cites epoch 1 of AS1");
    }
}
