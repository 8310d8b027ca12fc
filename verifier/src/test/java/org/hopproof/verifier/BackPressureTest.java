package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.core.policy.Policy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change ends all leaks of a session that reads its results slowly. */
class BackPressureTest extends SimulationTestBase {
    private static final int ROUTE_COUNT = 20_000;

    private final LeakReports reports = new LeakReports(verifier, "router");

    @BeforeEach
    void announceLeaksAndEndThem() {
        for (int route = 0; route < ROUTE_COUNT; route++) {
            router.session.announce(route, createPath(EAST, LEAKER, WEST, 100_000 + route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
        assertThat(reports.resultsByRouteId.size()).isEqualTo(ROUTE_COUNT);
        router.changeCount = 0;
        router.readableChangeCount = 0;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
    }

    @Test
    void pushesFollowTheRateOfTheReader() {
        for (int millis = 0; millis < 11_000; millis++) {
            router.readableChangeCount += 2;
            federation.advanceTime(1);
            assertThat(router.changeCount - router.readableChangeCount).isLessThan(ROUTE_COUNT / 4);
        }

        assertThat(reports.resultsByRouteId.size()).isZero();
    }

    @Test
    void readerThatStallsCannotKeepOutdatedLeaksListed() {
        waitUntil(23_000, reports.resultsByRouteId::isEmpty);
    }

    @Test
    void readerThatStallsCannotDelayTheEndOfAUsableLog() {
        federation.advanceTime(1_000);
        federation.isLogReachable = false;
        federation.nowMillis += 25_000;

        waitUntil(3_000, reports.resultsByRouteId::isEmpty);
    }
}
