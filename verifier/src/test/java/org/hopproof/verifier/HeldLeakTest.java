package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a proven leak when the log is stale, or its answers are missing. */
class HeldLeakTest extends SimulationTestBase {
    private static final long LEAK_ID = -2;
    private static final long VALID_ID = -3;

    private final LeakReports reports = new LeakReports(verifier, "router");

    @BeforeEach
    void announceLeakAndValidRoute() {
        assertThat(router.announceRoute(LEAK_ID, createPath(LEAKED_PATH)).leakProven)
                .isTrue();
        assertThat(router.announceRoute(VALID_ID, createPath(WEST, ORIGIN)).verdict)
                .isEqualTo(Verdict.VALID);
    }

    @Test
    void standingLeakIsHeldAndNoRouteIsNewlyRejected() {
        loseLog(26_000);

        assertStale(router.results.get(LEAK_ID), true);
        assertStale(router.results.get(VALID_ID), false);
        assertStale(router.announceRoute(1, createPath(LEAKED_PATH)), false);
        assertStale(router.verifyUpdate(createPath(LEAKED_PATH)), false);
        assertStale(router.results.get(LEAK_ID), true);
        assertThat(reports.heldRouteIds).containsExactly(LEAK_ID);
        assertThat(router.changeCount).isEqualTo(2);
    }

    @Test
    void announcementOnTheSamePathBeforeTheScanKeepsTheHold() {
        loseLog(0);
        federation.nowMillis += 25_000;

        assertStale(router.announceRoute(1, createPath(LEAKED_PATH)), false);

        assertStale(router.results.get(LEAK_ID), true);
    }

    @Test
    void holdLastsForAnHourByDefault() {
        loseLog(26_000);
        federation.nowMillis += Duration.ofHours(1).toMillis() - 2_000;
        federation.advanceTime(500);
        assertStale(router.results.get(LEAK_ID), true);

        federation.advanceTime(1_000);

        assertStale(router.results.get(LEAK_ID), false);
        assertThat(reports.lapsedRouteIds).containsExactly(LEAK_ID);
    }

    @Test
    void durationOfZeroHoldsNothing() {
        verifier.setHoldDuration(Duration.ZERO);

        loseLog(26_000);

        assertStale(router.results.get(LEAK_ID), false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstFreshResultEndsTheHold(boolean isRepaired) {
        loseLog(26_000);
        if (isRepaired) {
            federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        }

        federation.isLogReachable = true;

        waitUntil(3_000, () -> !router.results.get(LEAK_ID).leakHeld);
        assertThat(router.results.get(LEAK_ID).leakProven).isEqualTo(!isRepaired);
        assertThat(reports.resultsByRouteId.containsKey(LEAK_ID)).isEqualTo(!isRepaired);
        assertThat(reports.heldRouteIds).isEmpty();
        assertThat(reports.lapsedRouteIds).isEmpty();
    }

    @Test
    void repetitionKeepsTheHoldAndAnotherRouteEndsIt() {
        loseLog(26_000);
        assertStale(router.announceRoute(LEAK_ID, createPath(LEAKED_PATH)), true);
        assertThat(reports.heldRouteIds).containsExactly(LEAK_ID);

        Update otherPrefix = createPath(LEAKED_PATH);
        otherPrefix.ipVersion = 4;

        assertStale(router.announceRoute(LEAK_ID, otherPrefix), false);
        assertThat(reports.heldRouteIds).isEmpty();
    }

    @Test
    void releaseEndsOnlyTheHoldsOfThePresentOutage() {
        loseLog(20_000);
        assertThat(releaseHolds()).isZero();
        federation.advanceTime(6_000);
        assertStale(router.results.get(LEAK_ID), true);

        assertThat(releaseHolds()).isEqualTo(1);

        assertStale(router.results.get(LEAK_ID), false);
        assertStale(router.announceRoute(LEAK_ID, createPath(LEAKED_PATH)), false);
        federation.isLogReachable = true;
        waitUntil(3_000, () -> router.results.get(LEAK_ID).leakProven);
        loseLog(26_000);
        assertStale(router.results.get(LEAK_ID), true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leakWithASilentWitnessLapsesUntilItIsRefutedOrWithdrawn(boolean isWithdrawn) {
        router.session.withdraw(LEAK_ID);
        router.announceRoute(LEAK_ID, createPath(EAST, LEAKER, WEST, NON_MEMBER));
        federation.provers.get(WEST).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(40_000);
        assertThat(router.results.get(LEAK_ID).leakHeld).isFalse();
        assertThat(reports.lapsedRouteIds).containsExactly(LEAK_ID);

        if (isWithdrawn) {
            router.session.withdraw(LEAK_ID);
        } else {
            federation.provers.get(WEST).behavior = Behavior.ANSWERS;
        }

        waitUntil(3_000, reports.lapsedRouteIds::isEmpty);
        assertThat(reports.resultsByRouteId).isEmpty();
    }

    /** The client reads 5 results in each millisecond, so it needs 40 s for them, and as long again for the fresh ones. */
    @Test
    void tableThatCannotBeToldInTimeIsMarkedOnceAndKeepsItsSessionAndItsHolds() {
        int routeCount = 200_000;
        router.acceptsStaleMark = true;
        federation.recordsQuestions = false;
        for (int route = 0; route < routeCount; route++) {
            router.session.announce(route, createPath(EAST, LEAKER, WEST, 100_000 + route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
        router.changeCount = 0;
        router.readableChangeCount = 0;

        loseLog(25_100);
        assertThat(router.isMarkedStale).isTrue();
        readSlowly(41_000);

        assertThat(router.isMarkedStale).isFalse();
        assertThat(reports.heldRouteIds.size()).isEqualTo(routeCount + 1);
        router.readableChangeCount = router.changeCount;
        federation.isLogReachable = true;
        readSlowly(43_000);
        assertThat(reports.resultsByRouteId.size()).isEqualTo(routeCount + 1);
        assertThat(router.isAborted).isFalse();
    }

    private void readSlowly(int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            router.readableChangeCount += 5;
            federation.advanceTime(1);
            assertThat(router.changeCount - router.readableChangeCount).isLessThan(10_000);
        }
    }

    private long releaseHolds() {
        CompletableFuture<Long> release = verifier.releaseHolds();
        waitUntil(3_000, release::isDone);
        return release.join();
    }

    private void loseLog(int durationMillis) {
        federation.syncLog();
        federation.isLogReachable = false;
        federation.advanceTime(durationMillis);
    }

    private static void assertStale(Result result, boolean isHeld) {
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isEqualTo(Reason.STALE_LOG);
        assertThat(result.leakProven).isFalse();
        assertThat(result.leakHeld).isEqualTo(isHeld);
    }
}
