package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;

class RouteMemoryTest extends SimulationTestBase {
    private static final int ROUTE_COUNT = 100;
    private static final long FREE_BYTES = 1 << 20;

    /** They fit one BGP message of 4,096 bytes. */
    private static final int MAX_COMMUNITY_COUNT = 300;

    @Test
    void replacingRoutesWithOthersOfNewSizesReusesTheirMemory() {
        for (int communityCount = 2; communityCount <= MAX_COMMUNITY_COUNT; communityCount++) {
            for (int route = 0; route < ROUTE_COUNT; route++) {
                Update update = createPath(NON_MEMBER, 100_000 + route);
                for (int token = 1; token <= communityCount; token++) {
                    LinkTokens.attachToken(update, 100_000 + route, LinkTokens.EXPORT_MARKER, token);
                }
                router.announceRoute(route, update);
            }
        }

        long liveBytes = 12L * MAX_COMMUNITY_COUNT * ROUTE_COUNT;
        assertThat(federation.group.getStatistics(0).watchedRouteBytes()).isLessThan(16 * liveBytes);
    }

    @Test
    void routesAreRefusedWhileTheHostsOtherTablesFillTheHeap() {
        AtomicLong otherBytes = new AtomicLong(Runtime.getRuntime().maxMemory() * 3 / 4 - FREE_BYTES);
        federation.group.getHeapBudget().addUsage(otherBytes::get);

        int route = 0;
        while (router.announceRoute(route, createLeak(route)).leakProven) {
            assertThat(federation.group.getStatistics(0).watchedRouteBytes()).isLessThan(4 * FREE_BYTES);
            route++;
        }
        assertThat(federation.group.getStatistics(0).freeRouteBytes()).isZero();
        assertThat(federation.group.getStatistics(0).unwatchedRoutes()).isOne();
        otherBytes.set(0);

        assertThat(route).isPositive();
        assertThat(router.announceRoute(route, createLeak(route)).leakProven).isTrue();
    }

    @Test
    void withdrawnRoutesReturnTheirMemoryToOtherSessions() {
        int routeCount = fillRouteMemory();
        for (int route = 0; route < routeCount; route++) {
            if (route % 100 != 0) {
                router.session.withdraw(route);
            }
        }
        federation.advanceTime(100);

        Router other = new Router(verifier.createClient("other"), 1);
        for (int route = 0; route < routeCount / 2; route++) {
            assertThat(other.announceRoute(route, createLeak(route)).leakProven).isTrue();
        }
    }

    @Test
    void routesThatSurviveACompactionGetTheirLateAnswersRetriesAndChanges() {
        LeakReports reports = new LeakReports(verifier, "router");
        int routeCount = fillRouteMemory();
        federation.provers.get(ORIGIN).roundTripMillis = 150;
        federation.provers.get(STUB).behavior = Behavior.DOWN;
        for (int route = 0; route < routeCount; route++) {
            if (route % 10 != 0) {
                router.session.withdraw(route);
            }
        }
        router.session.announce(-1, createPath(WEST, ORIGIN));
        router.session.announce(-2, createPath(EAST, STUB));
        router.session.announce(-3, createPath(WEST, ORIGIN));
        federation.advanceTime(500);
        assertThat(federation.group.routeMemory.getFreeBytes()).isGreaterThan(FREE_BYTES / 2);
        assertThat(router.results.get(-1L).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.results.get(-3L).verdict).isEqualTo(Verdict.VALID);

        federation.provers.get(STUB).behavior = Behavior.ANSWERS;
        for (int route = 0; route < routeCount; route += 20) {
            router.session.withdraw(route);
        }
        federation.advanceTime(2_000);
        assertThat(router.results.get(-2L).verdict).isEqualTo(Verdict.VALID);
        assertThat(reports.resultsByRouteId.keySet())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, routeCount)
                        .filter(route -> route % 20 == 10)
                        .boxed()
                        .toList());

        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        federation.advanceTime(2_000);
        assertThat(reports.resultsByRouteId).isEmpty();
    }

    /** Announces leaks until one is refused, and returns the number of watched ones. */
    private int fillRouteMemory() {
        federation.group.routeMemory.addUsage(federation.group.routeMemory.getFreeBytes() - FREE_BYTES);
        int routeCount = 0;
        while (router.announceRoute(routeCount, createLeak(routeCount)).leakProven) {
            routeCount++;
        }
        assertThat(routeCount).isGreaterThan(1_000);
        return routeCount;
    }

    /** Three consecutive routes share a path. */
    private static Update createLeak(int route) {
        return createPath(EAST, LEAKER, WEST, 100_000 + route / 3);
    }
}
