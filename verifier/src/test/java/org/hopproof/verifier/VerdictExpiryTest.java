package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.IntFunction;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leak whose refresh fails stands for about 23 s, whatever else its event loop watches. */
class VerdictExpiryTest extends SimulationTestBase {
    private static final long LEAK_ID = -2;

    @ParameterizedTest
    @ValueSource(ints = {1, 500_000})
    void unaffectedRoutesDoNotShortenTheLifetimeOfALeak(int pathCount) {
        announceRoutes(500_000, route -> createPath(EAST, STUB, 100_000 + route % pathCount));
        announceLeak();

        changeAndStopWitness();

        assertLeakExpiresAfter(21_000);
    }

    @Test
    void pauseDuringAScanDoesNotShortenTheLifetimeOfALeak() {
        announceRoutes(5_000, route -> createPath(EAST, STUB, 100_000 + route));
        announceLeak();
        federation.clockReadMicros = 250;
        federation.commitPolicy(new Policy(STUB, listAsns(EAST), NONE, NONE));
        federation.advanceTime(100);
        federation.nowMillis += 10_000;
        federation.advanceTime(5_000);

        changeAndStopWitness();

        assertLeakExpiresAfter(20_000);
    }

    /** The running scan makes the two later changes wait for the same one. */
    @Test
    void unrelatedAspaChangeDoesNotShortenTheLifetimeOfALeak() {
        announceRoutes(20_000, route -> createPath(EAST, STUB, 100_000 + route));
        announceLeak();
        federation.clockReadMicros = 250;
        federation.commitPolicy(new Policy(STUB, listAsns(EAST), NONE, NONE));
        federation.advanceTime(100);
        federation.group.setAspaRecords(AspaRecords.of(Map.of(99_999, listAsns(EAST))));
        federation.advanceTime(100);

        changeAndStopWitness();

        assertLeakExpiresAfter(22_000);
    }

    /** A standby may learn its network's change 20 s late. With an interval of 0, both changes share a scan. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void epochDoesNotProlongAVerdictThatAnOwnChangeOutdates(int intervalMillis) {
        Router ownRouter = new Router(federation.createVerifier(LEAKER).createClient("own"), 0);
        ownRouter.announceRoute(1, createReceivedPath(EAST, WEST, ORIGIN));
        ownRouter.announceRoute(2, createReceivedPath(WEST, EAST, STUB));
        ownRouter.announceRoute(3, SimulatedFederation.createTaggedPath(EAST, WEST, ORIGIN));
        assertThat(ownRouter.results.values()).allMatch(result -> result.verdict == Verdict.VALID);
        federation.provers.get(WEST).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST), NONE));
        federation.advanceTime(intervalMillis);

        federation.commitPolicy(new Policy(LEAKER, listAsns(WEST), NONE, listAsns(EAST)));

        waitUntil(8_000, () -> ownRouter.results.get(1L).verdict != Verdict.VALID);
        federation.advanceTime(10_000);
        assertThat(ownRouter.results.get(2L).verdict).isEqualTo(Verdict.VALID);
        assertThat(ownRouter.results.get(3L).verdict).isEqualTo(Verdict.VALID);
    }

    /**
     * The scan takes about 15 s. The host is cut off from the log until it learns the change.
     */
    @ParameterizedTest
    @CsvSource({"0, false", "19000, true"})
    void changeOfCustomersThatAStandbyLearnsLateEndsEveryLeakBefore30Seconds(int delayMillis, boolean isAbortExpected) {
        SimulatedProver prover = federation.provers.get(LEAKER);
        federation.commitPolicy(new Policy(LEAKER, listAsns(WEST), NONE, listAsns(EAST)));
        NetworkVerifier standby = federation.createVerifier(LEAKER);
        LeakReports reports = new LeakReports(standby, "own");
        Router ownRouter = new Router(standby.createClient("own"), 0);
        federation.recordsQuestions = false;
        for (int route = 0; route < 400_000; route++) {
            ownRouter.session.announce(route, createReceivedPath(EAST, WEST, ORIGIN, 100_000 + route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
        federation.syncLog();
        federation.isLogReachable = false;
        federation.advanceTime(delayMillis);
        assertThat(reports.resultsByRouteId.size()).isEqualTo(400_000);

        prover.replaceCustomers(new Policy(LEAKER, listAsns(WEST), NONE, NONE));
        federation.isLogReachable = true;
        federation.syncLog();
        federation.clockReadMicros = 250;

        waitUntil(29_000 - delayMillis, reports.resultsByRouteId::isEmpty);
        assertThat(ownRouter.isAborted).isEqualTo(isAbortExpected);
    }

    @Test
    void longScanForAnotherChangeDoesNotDelayAnExpiry() {
        announceRoutes(150_000, route -> createPath(EAST, STUB, 100_000 + route));
        announceLeak();
        changeAndStopWitness();
        federation.advanceTime(21_000);

        federation.clockReadMicros = 250;
        federation.commitPolicy(new Policy(STUB, listAsns(EAST), NONE, NONE));

        waitUntil(7_000, () -> !router.results.get(LEAK_ID).leakProven);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 400_000})
    void manyLeaksWhoseRefreshFailsAtOnceAllStandFor23Seconds(int pathCount) {
        LeakReports reports = new LeakReports(verifier, "router");
        announceRoutes(400_000, route -> createPath(EAST, LEAKER, WEST, 100_000 + route % pathCount));

        changeAndStopWitness();

        federation.advanceTime(22_900);
        assertThat(reports.resultsByRouteId.size()).isEqualTo(400_000);
        waitUntil(2_000, reports.resultsByRouteId::isEmpty);
        assertThat(router.isAborted).isFalse();
    }

    /** The event loop needs about 11 s or 110 s for these paths, of which only 5 s can follow the expiry. */
    @ParameterizedTest
    @ValueSource(ints = {250, 2_500})
    void tableThatIsTooLargeKeepsItsLeaksFor23SecondsAndEndsBefore30(int clockReadMicros) {
        LeakReports reports = new LeakReports(verifier, "router");
        announceRoutes(300_000, route -> createPath(EAST, LEAKER, WEST, 100_000 + route));
        Router smallRouter = new Router(verifier.createClient("small"), 0);
        smallRouter.announceRoute(LEAK_ID, createPath(EAST, LEAKER, WEST, NON_MEMBER));
        // The event loop sees the sync at its next tick.
        federation.syncLog();
        federation.advanceTime(50);

        changeAndStopWitness();
        federation.clockReadMicros = clockReadMicros;

        federation.advanceTime(22_900);
        assertThat(reports.resultsByRouteId.size()).isEqualTo(300_000);
        waitUntil(6_100, reports.resultsByRouteId::isEmpty);
        assertThat(router.isAborted).isTrue();
        assertThat(smallRouter.isAborted).isFalse();
        assertThat(smallRouter.results.get(LEAK_ID).leakProven).isFalse();
    }

    /** The event loop needs about 2 s or 11 s for these paths, after the log has become stale at 25 s. */
    @ParameterizedTest
    @CsvSource({"50000, false", "300000, true"})
    void staleLogEndsEveryLeakBefore30Seconds(int pathCount, boolean isAbortExpected) {
        LeakReports reports = new LeakReports(verifier, "router");
        announceRoutes(pathCount, route -> createPath(EAST, LEAKER, WEST, 100_000 + route));
        federation.syncLog();
        federation.isLogReachable = false;
        federation.clockReadMicros = 250;

        waitUntil(29_000, reports.resultsByRouteId::isEmpty);

        assertThat(router.isAborted).isEqualTo(isAbortExpected);
    }

    /** The scan takes about 2 s, and the process is paused in it until after its deadline. */
    @ParameterizedTest
    @ValueSource(ints = {500, 24_000})
    void pauseDuringAScanAbortsNoSession(int pauseStartMillis) {
        LeakReports reports = new LeakReports(verifier, "router");
        announceRoutes(50_000, route -> createPath(EAST, LEAKER, WEST, 100_000 + route));
        federation.clockReadMicros = 250;
        changeAndStopWitness();
        federation.advanceTime(pauseStartMillis);

        federation.nowMillis += 60_000;

        waitUntil(5_000, reports.resultsByRouteId::isEmpty);
        federation.advanceTime(30_000);
        assertThat(router.isAborted).isFalse();
    }

    /** The refresh takes about 11 s, and its change may be as old as the outage. */
    @Test
    void changeDuringALogOutageAbortsNoSession() {
        announceRoutes(300_000, route -> createPath(EAST, LEAKER, WEST, 100_000 + route));
        federation.isLogReachable = false;
        federation.advanceTime(40_000);
        federation.clockReadMicros = 250;

        federation.isLogReachable = true;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(30_000);

        assertThat(router.isAborted).isFalse();
    }

    private void announceRoutes(int routeCount, IntFunction<Update> pathsByRouteId) {
        federation.recordsQuestions = false;
        for (int route = 0; route < routeCount; route++) {
            router.session.announce(route, pathsByRouteId.apply(route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
    }

    private static Update createReceivedPath(int... path) {
        Update update = SimulatedFederation.createTaggedPath(path);
        update.role = Role.UNSPECIFIED;
        return update;
    }

    private void announceLeak() {
        assertThat(router.announceRoute(LEAK_ID, createPath(EAST, LEAKER, WEST, NON_MEMBER)).leakProven)
                .isTrue();
    }

    private void changeAndStopWitness() {
        federation.provers.get(WEST).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
    }

    private void assertLeakExpiresAfter(int minLifetimeMillis) {
        federation.advanceTime(minLifetimeMillis);
        assertThat(router.results.get(LEAK_ID).leakProven).isTrue();
        waitUntil(25_000 - minLifetimeMillis, () -> !router.results.get(LEAK_ID).leakProven);
    }
}
